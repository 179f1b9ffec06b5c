package pools

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/testing/knownbug"
)

// The agent of commit 6a547762 runs this release's daemon and leaves its plugin, but serves no policy.
func TestPodStartsWhileAnAgentOfThePreviousReleaseRunsTheDaemon(t *testing.T) {
	n := startNode(t, objects{
		annotations: map[string]string{"shop": "red"}, declarations: formatDeclaration("red", "shop"), status: api.Status{Pools: plannedPools},
	})
	require.Equal(t, redPool, n.startPod("shop", "1", ""))
	n.stop()
	var violation error
	if result := n.startPod("shop", "1", ""); result != redPool {
		violation = fmt.Errorf("the restart of a served pod failed: %s", result)
	}
	knownbug.ExpectFailure(t, "N612", violation, "the pod's pool is unknown, because the Kubernetes agent")
}

func TestAnnotationDuringAnOutageYieldsNoDefaultAddress(t *testing.T) {
	n := startNode(t, objects{annotations: map[string]string{"shop": ""}, declarations: "[]"})
	n.stopServer(func(o *objects) { o.isDown, o.annotations = true, map[string]string{"shop": "red"} })
	var violation error
	if result := n.startPod("shop", "1", ""); !strings.Contains(result, refusal) && !strings.Contains(result, unknown) {
		violation = fmt.Errorf("a pod of an annotated namespace got %q", result)
	}
	knownbug.ExpectFailure(t, "N500", violation, fmt.Sprintf("got %q", defaultPool))
}
