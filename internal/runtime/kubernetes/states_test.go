package kubernetes

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryStateIsReachableAndLeadsToARunningDaemon(t *testing.T) {
	listReachable := func(start state, initial ...state) []state {
		reachable := append(initial, start)
		for index := 0; index < len(reachable); index++ {
			for _, next := range stateRules[reachable[index]].successors {
				if !slices.Contains(reachable, next) {
					reachable = append(reachable, next)
				}
			}
		}
		return reachable
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(stateRules)), listReachable(stateLoadingSettings, stateRemounting))
	for start := range stateRules {
		require.Contains(t, listReachable(start), stateRunning, start)
	}
}

func TestManualListsEachStateWithItsSuccessors(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/internals/kubernetes.md")
	require.NoError(t, err)
	for current, rule := range stateRules {
		row := regexp.MustCompile("(?m)^\\| `" + string(current) + "` \\|.*\\|(.*)\\|$").FindSubmatch(manual)
		require.NotNil(t, row, current)
		var documented []state
		for _, name := range regexp.MustCompile("`([a-z-]+)`").FindAllSubmatch(row[1], -1) {
			documented = append(documented, state(name[1]))
		}
		require.ElementsMatch(t, rule.successors, documented, current)
	}
}
