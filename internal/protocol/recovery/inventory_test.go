package recovery

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/hostid"
)

func TestEachAnswerNeedsALineOfItsOwn(t *testing.T) {
	answers := map[hostid.Node]*recoveryAnswer{1: {Name: "Web"}, 2: {Name: "web"}, 3: {Name: "former", HasLeft: true}}
	for name, test := range map[string]struct {
		lines                 []string
		expectedNodes         []hostid.Node
		expectedUnlistedCount int
	}{
		"no line":                {nil, nil, 2},
		"one line for two hosts": {[]string{"web"}, []hostid.Node{1}, 1},
		"a line for each host":   {[]string{"\ufeffweb", "", " WEB\r"}, []hostid.Node{1, 2}, 0},
		"a silent third host":    {[]string{"web", "web", "web"}, []hostid.Node{1, 2, 0}, 0},
		"a name and an identity": {[]string{"web", hostid.ID{Domain: 1, Node: 1}.String()}, []hostid.Node{2, 1}, 0},
		"a host that has left":   {[]string{"former"}, []hostid.Node{0}, 2},
		"a silent identity":      {[]string{hostid.ID{Domain: 1, Node: 4}.String()}, []hostid.Node{4}, 2},
	} {
		machines, unlisted := pairInventory(test.lines, answers)
		var nodes []hostid.Node
		for _, listed := range slices.Concat(slices.Collect(maps.Values(machines))...) {
			nodes = append(nodes, listed.node)
			require.Same(t, answers[listed.node], listed.answer, name)
		}
		require.ElementsMatch(t, test.expectedNodes, nodes, name)
		require.Len(t, unlisted, test.expectedUnlistedCount, name)
	}
}
