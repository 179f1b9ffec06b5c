package overlay

import (
	"cmp"
	"math"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/hubs"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// localHost is what every component knows about its own host.
type localHost struct {
	environment *env.Environment
	state       *replica.Replica
	// self is zero until Start.
	self messaging.Peer
	boot messaging.Boot
	// unconfirmedPeers holds, while boot is not confirmed, the neighbors that were not confirmed at their last hello.
	unconfirmedPeers map[hostid.Node]bool
	// expectedCluster is the only cluster that the host may join, or 0.
	expectedCluster replica.ClusterID
	// layout is nil after the epochs have changed.
	layout *hubs.Layout
	// resumeEnd is resumeDuration after the last pause of this process.
	resumeEnd time.Duration
}

// getCluster returns the ID of the host's cluster, or 0.
func (h *localHost) getCluster() replica.ClusterID {
	if genesis := h.state.Genesis(); genesis != nil {
		return genesis.Cluster
	}
	return 0
}

func (h *localHost) recordPeerBoot(remote *hello) {
	if h.boot.IsConfirmed() || remote.Boot.IsConfirmed() {
		delete(h.unconfirmedPeers, remote.Peer.Node)
		return
	}
	if h.unconfirmedPeers == nil {
		h.unconfirmedPeers = make(map[hostid.Node]bool)
	}
	h.unconfirmedPeers[remote.Peer.Node] = true
}

// needsEverySite reports whether the host and a neighbor may both have booted from old disks.
func (h *localHost) needsEverySite() bool {
	return !h.boot.IsConfirmed() && len(h.unconfirmedPeers) > 0
}

func (h *localHost) countEvent(name string) { h.environment.Counters.Increment(name) }

func (h *localHost) listEpochNumbers() epochNumbers {
	numbers := make(epochNumbers, len(h.state.AllEpochs()))
	for _, newest := range h.state.AllEpochs() {
		numbers[newest.Domain] = newest.Number
	}
	return numbers
}

// hasEpoch reports whether the replica has the given epoch or a later one.
func (h *localHost) hasEpoch(domain hostid.Domain, number uint32) bool {
	newest := h.state.Epoch(domain)
	return newest != nil && newest.Number >= number
}

func (h *localHost) hasEpochs(numbers epochNumbers) bool {
	for domain, number := range numbers {
		if !h.hasEpoch(domain, number) {
			return false
		}
	}
	return true
}

func (h *localHost) buildHello() hello {
	return hello{MinVersion: h.state.Version(), MaxVersion: h.self.MaxVersion, Peer: h.self, Block: h.state.Block(), Cluster: h.getCluster(), Boot: h.boot,
		CoveringPrefix: h.computeCoveringPrefix(), MemberCount: uint16(min(h.state.CountMembers(), math.MaxUint16))}
}

func (h *localHost) checkCluster(peerName string, peerCluster replica.ClusterID) error {
	if cluster := cmp.Or(h.getCluster(), h.expectedCluster); cluster != 0 && peerCluster != 0 && cluster != peerCluster {
		return advice.CausePeerOfOtherCluster.Errorf("host %q belongs to cluster %s, but host %q to cluster %s",
			h.self.Name, cluster, peerName, peerCluster)
	}
	return nil
}
