package audit

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
)

func TestEveryContainerProbesAndIsProbedByABoundedNumberOfOthers(t *testing.T) {
	for containerCount := 1; containerCount <= 320; containerCount++ {
		containers := make([]ProbeContainer, containerCount)
		for index := range containers {
			containers[index].Node = hostid.Node(index)
		}
		expectedCount, senders := min(containerCount-1, MaxProbeTargetCount), map[hostid.Node]map[int]bool{}
		for index := range containers {
			targets := selectTargets(containers, index)
			require.Len(t, targets, expectedCount)
			for _, target := range targets {
				if senders[target.Node] == nil {
					senders[target.Node] = map[int]bool{}
				}
				senders[target.Node][index] = true
			}
		}
		for index, container := range containers {
			require.Len(t, senders[container.Node], expectedCount, "%d containers", containerCount)
			require.False(t, senders[container.Node][index])
		}
	}
}

func TestSampleIsBoundedAndCoversEverySite(t *testing.T) {
	const self = hostid.Node(4321)
	auditor := &Auditor{
		environment: &env.Environment{Random: rand.New(rand.NewPCG(1, 2))},
		host:        Host{DescribeSelf: func() Self { return Self{Node: self} }},
	}
	for siteCount, expectedSize := range map[int]int{1: 4, 8: 32, 100: 200, 303: 303} {
		reachable, sites := hostSet{}, map[string]bool{}
		for node := range hostid.Node(16000) {
			reachable[node] = api.Host{ID: fmt.Sprint(node), Site: fmt.Sprint(int(node) % siteCount)}
		}
		sample := auditor.drawSample(reachable)
		for _, host := range sample {
			sites[host.Site] = true
		}
		require.Len(t, sample, expectedSize)
		require.Len(t, sites, siteCount)
		require.Contains(t, sample, self)
	}
}
