package epoch

import (
	"slices"

	"ringlet/internal/core/hostid"
)

// Absence lists the hosts that must still report their rings after a recovery. One
// of them may hold the only copy of a destroyed host's transfer, so the takeover of
// that host's ranges waits for all of them.
type Absence struct {
	// Since is the number of the epoch that began to wait. A report counts only for it.
	Since uint32 `cbor:"1,keyasint"`
	// Nodes is sorted. Its hosts belong to any domain.
	Nodes []hostid.Node `cbor:"2,keyasint"`
}

// Contains reports whether node must still report.
func (a Absence) Contains(node hostid.Node) bool {
	_, found := slices.BinarySearch(a.Nodes, node)
	return found
}

// AwaitsAbsentHosts reports whether a recovery of the domain still lacks the ring of some host.
func (e *Epoch) AwaitsAbsentHosts() bool { return len(e.Absence.Nodes) > 0 }

// IsTakeoverDeferred reports whether the ranges of owner wait for absent hosts. An
// identity that joined after the recovery has made every transfer under the new voters.
func (e *Epoch) IsTakeoverDeferred(owner hostid.ID) bool {
	return e.AwaitsAbsentHosts() && (owner.IsPool() || owner.Epoch < e.Recovery.Number)
}

// HaveAllEnded reports whether the absence waits only for hosts that will never report.
func (a Absence) HaveAllEnded(epochs []*Epoch) bool {
	return len(a.Nodes) > 0 && !slices.ContainsFunc(a.Nodes, func(node hostid.Node) bool {
		return hasNodeRow(epochs, node, func(member *Member) bool { return member.State != Fenced })
	})
}

// computeAbsence returns the absence of e, the successor of polled. A host that was
// fenced before it reported may have passed its records to any host that had already
// reported. So once only such hosts remain, every host reports again.
func (e *Epoch) computeAbsence(polled *Epoch, poll *PollResult) Absence {
	remaining := Absence{polled.Absence.Since, slices.DeleteFunc(slices.Clone(polled.Absence.Nodes), func(node hostid.Node) bool { return poll.Reported[node] })}
	switch epochs := e.replaceIn(poll.Epochs); {
	case len(remaining.Nodes) == 0:
		return Absence{}
	case remaining.HaveAllEnded(epochs):
		return Absence{e.Number, listUnfencedNodes(epochs)}
	default:
		return remaining
	}
}

// replaceIn returns epochs with e as the epoch of its domain.
func (e *Epoch) replaceIn(epochs []*Epoch) []*Epoch {
	return append(slices.DeleteFunc(slices.Clone(epochs), func(other *Epoch) bool { return other.Domain == e.Domain }), e)
}

func hasNodeRow(epochs []*Epoch, node hostid.Node, matches func(*Member) bool) bool {
	return slices.ContainsFunc(epochs, func(newest *Epoch) bool { return slices.ContainsFunc(newest.ListNodeMembers(node), matches) })
}

func listUnfencedNodes(epochs []*Epoch) []hostid.Node {
	var nodes []hostid.Node
	for _, newest := range epochs {
		for _, member := range newest.Members {
			if member.State != Fenced {
				nodes = append(nodes, member.ID.Node)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
