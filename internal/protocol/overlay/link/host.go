package link

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"ringlet/internal/advice"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/hubs"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// Host is what every component knows about its own host.
type Host struct {
	Environment *env.Environment
	State       *replica.Replica
	// Self is zero until Start.
	Self messaging.Peer
	Boot messaging.Boot
	// UnconfirmedPeers holds, while boot is not confirmed, the neighbors that were not confirmed at their last hello.
	UnconfirmedPeers map[hostid.Node]bool
	// ExpectedCluster is the only cluster that the host may join, or 0.
	ExpectedCluster replica.ClusterID
	// layout is nil after the epochs have changed.
	layout *hubs.Layout
	// ResumeEnd is ResumeDuration after the last pause of this process.
	ResumeEnd time.Duration
}

// GetCluster returns the ID of the host's cluster, or 0.
func (h *Host) GetCluster() replica.ClusterID {
	if genesis := h.State.Genesis(); genesis != nil {
		return genesis.Cluster
	}
	return 0
}

func (h *Host) recordPeerBoot(remote *Hello) {
	if h.Boot.IsConfirmed() || remote.Boot.IsConfirmed() {
		delete(h.UnconfirmedPeers, remote.Peer.Node)
		return
	}
	if h.UnconfirmedPeers == nil {
		h.UnconfirmedPeers = make(map[hostid.Node]bool)
	}
	h.UnconfirmedPeers[remote.Peer.Node] = true
}

// NeedsEverySite reports whether the host and a neighbor may both have booted from old disks.
func (h *Host) NeedsEverySite() bool {
	return !h.Boot.IsConfirmed() && len(h.UnconfirmedPeers) > 0
}

// CountEvent increments the counter name.
func (h *Host) CountEvent(name string) { h.Environment.Counters.Increment(name) }

// ListEpochNumbers returns the number of each domain's newest epoch.
func (h *Host) ListEpochNumbers() EpochNumbers {
	numbers := make(EpochNumbers, len(h.State.AllEpochs()))
	for _, newest := range h.State.AllEpochs() {
		numbers[newest.Domain] = newest.Number
	}
	return numbers
}

// HasEpoch reports whether the replica has the given epoch or a later one.
func (h *Host) HasEpoch(domain hostid.Domain, number uint32) bool {
	newest := h.State.Epoch(domain)
	return newest != nil && newest.Number >= number
}

// HasEpochs reports whether the replica has each of numbers or a later epoch.
func (h *Host) HasEpochs(numbers EpochNumbers) bool {
	for domain, number := range numbers {
		if !h.HasEpoch(domain, number) {
			return false
		}
	}
	return true
}

func (h *Host) buildHello() Hello {
	return Hello{MinVersion: h.State.Version(), MaxVersion: h.Self.MaxVersion, Peer: h.Self, Block: h.State.Block(), Cluster: h.GetCluster(), Boot: h.Boot,
		CoveringPrefix: h.computeCoveringPrefix(), MemberCount: uint16(min(h.State.CountMembers(), math.MaxUint16))}
}

// CheckCluster returns an error if peerCluster is another cluster than the one that the host has or expects.
func (h *Host) CheckCluster(peerName string, peerCluster replica.ClusterID) error {
	if cluster := cmp.Or(h.GetCluster(), h.ExpectedCluster); cluster != 0 && peerCluster != 0 && cluster != peerCluster {
		return advice.CausePeerOfOtherCluster.Errorf("host %q belongs to cluster %s, but host %q to cluster %s",
			h.Self.Name, cluster, peerName, peerCluster)
	}
	return nil
}

// GetLayout returns the hubs and spokes of the current epochs.
func (h *Host) GetLayout() *hubs.Layout {
	if h.layout == nil {
		h.layout = hubs.ComputeLayout(h.State.ListPeerEpochs())
	}
	return h.layout
}

// InvalidateLayout runs after the epochs have changed.
func (h *Host) InvalidateLayout() { h.layout = nil }

// ExpectsPath is false for a member of another spoke, about which a failed dial says nothing.
func (h *Host) ExpectsPath(member *epoch.Member) bool {
	return h.GetLayout().ExpectsPath(h.Self.Site, h.State.Epoch(member.ID.Domain).Site)
}

// FindMember returns the row of node, or nil. If node has had several
// identities, it prefers one that is not fenced, and then the latest.
func FindMember(epochs []*epoch.Epoch, node hostid.Node) *epoch.Member {
	var result *epoch.Member
	for _, newest := range epochs {
		for _, member := range newest.ListNodeMembers(node) {
			if result == nil || result.State == epoch.Fenced || member.State != epoch.Fenced {
				result = member
			}
		}
	}
	return result
}

// HashNode returns a hash of node that is the same on every host.
func HashNode(node hostid.Node, seed int) uint64 {
	var buffer [8]byte
	binary.LittleEndian.PutUint64(buffer[:], uint64(node))
	return xxh3.HashSeed(buffer[:], uint64(seed))
}
