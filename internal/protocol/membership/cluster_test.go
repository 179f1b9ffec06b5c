package membership_test

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/testing/simulator"
)

// getEpoch returns the newest epoch of the host's own domain.
func getEpoch(host *simulator.Host) *epoch.Epoch { return host.Node.Replica.Epoch(host.ID().Domain) }

// listVoters returns the voters of the host's domain, in the order of their rank.
func listVoters(cluster *simulator.Cluster, host *simulator.Host) []*simulator.Host {
	var voters []*simulator.Host
	for _, id := range getEpoch(host).Voters {
		voters = append(voters, cluster.FindHost(id.Node))
	}
	return voters
}

func listNonVoters(cluster *simulator.Cluster, site []*simulator.Host) []*simulator.Host {
	voters := listVoters(cluster, site[0])
	return slices.DeleteFunc(slices.Clone(site), func(host *simulator.Host) bool { return slices.Contains(voters, host) })
}

func countEvents(cluster *simulator.Cluster, name string) int {
	return int(cluster.SumCounters()["membership."+name])
}
