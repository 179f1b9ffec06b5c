package membership_test

import (
	"slices"
	"testing"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/testing/simulator"
)

// createCluster bootstraps sites "a", "b", ... with the given numbers of hosts.
func createCluster(t testing.TB, options simulator.Options, hostCounts ...int) (*simulator.Cluster, [][]*simulator.Host) {
	cluster := simulator.NewForTest(t, options)
	var sites [][]*simulator.Host
	for index, count := range hostCounts {
		sites = append(sites, cluster.AddHosts(string(rune('a'+index)), count))
	}
	cluster.Bootstrap()
	cluster.RunFor(10 * time.Second)
	return cluster, sites
}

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

// destroyHosts destroys hosts and returns their identities.
func destroyHosts(hosts ...*simulator.Host) []hostid.ID {
	var ids []hostid.ID
	for _, host := range hosts {
		ids = append(ids, host.ID())
		host.Destroy()
	}
	return ids
}

func countEvents(cluster *simulator.Cluster, name string) int {
	return int(cluster.SumCounters()["membership."+name])
}
