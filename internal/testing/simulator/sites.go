package simulator

import (
	"testing"
	"time"

	"ringlet/internal/core/hostid"
)

// NewBootstrapped returns an idle cluster of sites "a", "b", ... with the given numbers of hosts.
func NewBootstrapped(t testing.TB, options Options, hostCounts ...int) (*Cluster, [][]*Host) {
	cluster := NewForTest(t, options)
	var sites [][]*Host
	for index, count := range hostCounts {
		sites = append(sites, cluster.AddHosts(string(rune('a'+index)), count))
	}
	cluster.Bootstrap()
	cluster.RunFor(10 * time.Second)
	return cluster, sites
}

// DestroyHosts destroys hosts and returns their identities.
func DestroyHosts(hosts ...*Host) []hostid.ID {
	var ids []hostid.ID
	for _, host := range hosts {
		ids = append(ids, host.ID())
		host.Destroy()
	}
	return ids
}
