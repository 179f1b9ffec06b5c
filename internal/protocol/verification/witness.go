package verification

import (
	"iter"
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// witness is a neighbor whose replica the local one includes.
type witness struct {
	node hostid.Node
	site string
	// isConfirmed is false for a host that has rebooted too, and may have an equally old disk.
	isConfirmed bool
	comparedAt  time.Duration
	// hasAnswered means that its answer has shown no higher change count than the host's.
	hasAnswered bool
	// isRefused and hasJustBooted are those of its latest answer.
	isRefused, hasJustBooted bool
	queryID                  uint64
}

func (v *Verifier) isNeighbor(node hostid.Node) bool {
	return slices.ContainsFunc(v.overlay.Neighbors(), func(neighbor messaging.Peer) bool { return neighbor.Node == node })
}

func (v *Verifier) hasAnswered(node hostid.Node) bool {
	return slices.ContainsFunc(v.witnesses, func(known witness) bool { return known.node == node && known.hasAnswered })
}

// hasRunningSite reports whether the recipients of the host's grants, which belong to its site, may have kept running
// during its boot. The witnesses of other sites count only if none of that site has answered.
func (v *Verifier) hasRunningSite() bool {
	answered := slices.DeleteFunc(slices.Clone(v.witnesses), func(known witness) bool { return !known.hasAnswered })
	isLocal := func(known witness) bool { return known.site == v.self.Site }
	hasLocal := slices.ContainsFunc(answered, isLocal)
	return slices.ContainsFunc(answered, func(known witness) bool { return !known.hasJustBooted && (isLocal(known) || !hasLocal) })
}

// recordWitness counts only gossip links, because only those are checked for a clone.
func (v *Verifier) recordWitness(peer messaging.Peer) {
	if v.progress.Phase == Confirmed || !v.isNeighbor(peer.Node) {
		return
	}
	if index := slices.IndexFunc(v.witnesses, func(known witness) bool { return known.node == peer.Node }); index >= 0 {
		v.queries.Repeat(v.witnesses[index].queryID)
	} else {
		v.witnesses = append(v.witnesses, witness{
			node: peer.Node, site: peer.Site, isConfirmed: v.overlay.IsNeighborConfirmed(peer.Node), comparedAt: v.clock.Now(),
		})
		v.clock.MonitorStalls(2 * PeerTimeout)
		v.probePreviousEndpoint()
		v.askWitness(len(v.witnesses) - 1)
	}
	v.updatePhase()
}

// recordLink notes a confirmed neighbor that the disk lacks, whose link may fail before its replica has arrived.
func (v *Verifier) recordLink(node hostid.Node) {
	v.hasMetRunningHost = v.hasMetRunningHost || (v.isNeighbor(node) && v.overlay.IsNeighborConfirmed(node) && !v.state.HasPeer(node))
}

// isWitnessed reports whether enough members have shown their replicas. A host
// that is still joining may not have the whole ring yet.
func (v *Verifier) isWitnessed() bool {
	members := slices.DeleteFunc(slices.Clone(v.witnesses), func(known witness) bool {
		return !known.hasAnswered || !v.isAdmitted(known.node)
	})
	switch otherSites := v.iterateOtherMemberSites(); {
	case len(members) > 0:
		return hasEveryNode(members, otherSites) || v.hasConfirmedWitnesses(members) || v.hasEverySite(members, otherSites)
	case !v.areAllWithoutSource(otherSites) || v.state.Genesis() == nil:
		return false
	// The disk may predate the second member, which then dials this host.
	case v.hasSeeds:
		return v.hasTimedOut(v.startedAt, PeerTimeout, awaitedWithoutWitness)
	default:
		return v.hasTimedOut(v.startedAt, WitnessTimeout, awaitedWithoutWitness)
	}
}

// hasNewestCount reports whether the witnesses have had the time to learn of the host's last change before its boot. Until
// RelayTimeout has passed, only its former neighbors have its count, and only the recipient may know of a transfer.
// Without a quorum, few hosts besides its successors ever get that count. No request waits longer than WitnessTimeout
// for that if an adjacent member has answered, and the ring is not busy.
func (v *Verifier) hasNewestCount() bool {
	hasAnswer := func(nodes []hostid.Node) bool { return slices.ContainsFunc(nodes, v.hasAnswered) }
	successors, predecessors := v.overlay.ListAdjacentNodes()
	if len(successors) == 0 {
		return true
	}
	if v.hasBusyWitness && !v.hasUptime(SpreadTimeout) {
		return false
	}
	isRelayed := v.hasUptime(RelayTimeout)
	if isRelayed && hasAnswer(successors) {
		return true
	}
	return (isRelayed || hasAnswer(successors) || hasAnswer(predecessors)) && v.hasTimedOut(v.startedAt, WitnessTimeout, awaitedBesideRunningHost)
}

// isAdmitted also accepts an owner without a row, whose domain may have lost its quorum after the admission.
func (v *Verifier) isAdmitted(node hostid.Node) bool {
	return v.state.HasPeer(node) || v.state.Ring().HasOwner(func(owner hostid.ID) bool { return owner.Node == node })
}

// iterateOtherMemberSites yields the node and the site of each unfenced row of another node. updatePhase
// runs several times a second, so its callers stop at the first row that decides their result.
func (v *Verifier) iterateOtherMemberSites() iter.Seq2[hostid.Node, string] {
	return func(yield func(hostid.Node, string) bool) {
		for _, newest := range v.state.ListPeerEpochs() {
			for _, member := range newest.Members {
				if member.ID.Node != v.self.Node && member.State != epoch.Fenced && !yield(member.ID.Node, newest.Site) {
					return
				}
			}
		}
	}
}

// hasEveryNode reports whether no member is left to ask. Only a confirmed witness knows every member.
func hasEveryNode(witnesses []witness, sites iter.Seq2[hostid.Node, string]) bool {
	for node := range sites {
		if !slices.ContainsFunc(witnesses, func(known witness) bool { return known.node == node }) {
			return false
		}
	}
	return slices.ContainsFunc(witnesses, func(known witness) bool { return known.isConfirmed })
}

func (v *Verifier) hasConfirmedWitnesses(witnesses []witness) bool {
	confirmed := slices.DeleteFunc(slices.Clone(witnesses), func(known witness) bool { return !known.isConfirmed })
	if len(confirmed) == 0 || !v.hasCurrentWitnesses() {
		return false
	}
	return len(confirmed) >= witnessCount || v.hasTimedOut(confirmed[0].comparedAt, WitnessTimeout, awaitedBesideRunningHost)
}

// hasEverySite lets hosts that have rebooted together confirm each other, if most voters are among them. WitnessTimeout gives the
// site's running hosts the time to answer, and PeerTimeout ends the wait for an unreachable site.
// A seed that is no member may belong to a site that their disks lack. A running host that had a link gets time for another.
func (v *Verifier) hasEverySite(witnesses []witness, sites iter.Seq2[hostid.Node, string]) bool {
	if !v.hasVoterQuorum() || slices.ContainsFunc(witnesses, func(known witness) bool { return known.isRefused && v.isNeighbor(known.node) }) {
		return false
	}
	timeout := WitnessTimeout
	if v.overlay.HasUnlistedSeed() {
		timeout = PeerTimeout
	}
	for _, site := range sites {
		if !slices.ContainsFunc(witnesses, func(known witness) bool { return known.site == site }) {
			timeout = PeerTimeout
			break
		}
	}
	if timeout == PeerTimeout && v.hasMetRunningHost {
		timeout = 2 * PeerTimeout
	}
	// The first deadline repeats this check after the seeds' names have been resolved.
	return v.hasElapsed(witnesses[0].comparedAt+WitnessTimeout) && v.hasTimedOut(witnesses[0].comparedAt, timeout, awaitedAmongRebootedHosts)
}
