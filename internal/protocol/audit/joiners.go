package audit

import (
	"slices"
	"strings"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// maxJoinerCount limits the joiners that one host remembers.
const maxJoinerCount = 4096

// Joiner is a daemon without a row that has had a link, and may run on the machine of a member.
// No replicated state names it, so only its peers can tell that it exists once it is silent.
type Joiner struct {
	Node     hostid.Node `cbor:"1,keyasint"`
	Name     string      `cbor:"2,keyasint"`
	Endpoint string      `cbor:"3,keyasint"`
	// Predecessor is that member.
	Predecessor hostid.ID `cbor:"4,keyasint"`

	// linkedEpoch is the number of the newest epoch of the predecessor's domain when the link opened.
	linkedEpoch uint32
}

// recordJoiner runs for each new link. A later process with the same endpoint replaces an earlier one.
func (a *Auditor) recordJoiner(peer messaging.Peer) {
	if a.state.HasMember(peer.Node) {
		return
	}
	for _, newest := range a.state.Epochs() {
		for _, predecessor := range listPredecessors(newest, peer) {
			a.joiners = slices.DeleteFunc(a.joiners, func(known Joiner) bool { return known.Predecessor == predecessor && known.Endpoint == peer.Endpoint })
			a.joiners = append(a.joiners, Joiner{peer.Node, peer.Name, peer.Endpoint, predecessor, newest.Number})
		}
	}
	a.joiners = a.joiners[max(0, len(a.joiners)-maxJoinerCount):]
}

// listPredecessors returns the members with the name, endpoint or machine ID of peer. A machine ID
// of members with different names was copied with an image, and identifies none.
func listPredecessors(newest *epoch.Epoch, peer messaging.Peer) (predecessors []hostid.ID) {
	var onMachine []hostid.ID
	namesOnMachine := map[string]bool{}
	for _, member := range newest.Members {
		if strings.EqualFold(member.Name, peer.Name) || member.Endpoint == peer.Endpoint {
			predecessors = append(predecessors, member.ID)
		}
		if newest.Site == peer.Site && peer.MachineID != "" && member.MachineID == peer.MachineID {
			onMachine, namesOnMachine[member.Name] = append(onMachine, member.ID), true
		}
	}
	if len(namesOnMachine) == 1 {
		predecessors = append(predecessors, onMachine...)
	}
	return predecessors
}

// pruneJoiners forgets a joiner that has a row, or whose predecessor is fenced or has run after the link opened.
func (a *Auditor) pruneJoiners(change replica.Change) {
	if change.Epoch == nil {
		return
	}
	a.joiners = slices.DeleteFunc(a.joiners, func(joiner Joiner) bool {
		newest := a.state.Epoch(joiner.Predecessor.Domain)
		if a.state.HasMember(joiner.Node) || newest == nil {
			return true
		}
		member := newest.FindMember(joiner.Predecessor)
		return member == nil || member.State == epoch.Fenced || newest.GetInterval(member).LastAnswered > joiner.linkedEpoch+1
	})
}
