package pools

import (
	"context"
	"fmt"
	"net/netip"
	"reflect"
	"strings"
	"sync"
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

// A reply that is outdated on arrival is equivalent to a pause after the read.
func TestPausedAgentAddsNoWithdrawnPool(t *testing.T) {
	n := startNode(t, objects{declarations: formatDeclaration("withdrawn")})
	// The second read stays unanswered, so that it cannot precede the request to the daemon.
	n.editObjects(func(o *objects) {
		o.afterConfigMapRead = func(o *objects) { o.declarations, o.isHung = "[]", true }
	})
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		defer cancel()
		_ = n.addDeclaredPools(ctx) // Only its requests matter.
	})
	require.Eventually(t, func() bool { return ctx.Err() != nil || len(n.getObjects().additions) > 0 }, waitTimeout, pollInterval)
	unconditional := api.PoolAddition{Name: "withdrawn", CIDR: netip.MustParsePrefix("10.32.1.0/24"), Masquerades: new(false)}
	var violation error
	if reflect.DeepEqual(n.getObjects().additions, []api.PoolAddition{unconditional}) {
		violation = fmt.Errorf("the agent requested the pool %q without a precondition", unconditional.Name)
	}
	knownbug.ExpectFailure(t, "N501", violation, "without a precondition")
}
