package audit

import (
	"maps"

	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/view"
)

// maxFollowUpCount limits the polls for the hosts that an earlier poll has revealed.
const maxFollowUpCount = 8

// fleetView is what a reporting host knows of the hosts that the asking one may not list.
type fleetView struct {
	// Incarnation is that of the reporting daemon.
	Incarnation  uint64                   `cbor:"1,keyasint,omitempty"`
	EpochNumbers map[hostid.Domain]uint32 `cbor:"2,keyasint,omitempty"`
	// UnrecordedOwners have space, but no row in a member table yet.
	UnrecordedOwners []hostid.ID `cbor:"3,keyasint,omitempty"`
	Neighbors        []neighbor  `cbor:"4,keyasint,omitempty"`
}

// neighbor is the process at the other end of a gossip link. Name and Site are empty for a member.
type neighbor struct {
	Node        hostid.Node `cbor:"1,keyasint"`
	Incarnation uint64      `cbor:"2,keyasint,omitempty"`
	Name        string      `cbor:"3,keyasint,omitempty"`
	Site        string      `cbor:"4,keyasint,omitempty"`
}

func (a *Auditor) buildFleetView(self Self) fleetView {
	result := fleetView{Incarnation: self.Incarnation, EpochNumbers: map[hostid.Domain]uint32{}, UnrecordedOwners: a.listUnrecordedOwners()}
	for _, newest := range a.state.Epochs() {
		result.EpochNumbers[newest.Domain] = newest.Number
	}
	for _, peer := range a.network.Neighbors() {
		if a.state.HasMember(peer.Node) {
			peer.Name, peer.Site = "", ""
		}
		result.Neighbors = append(result.Neighbors, neighbor{peer.Node, peer.Incarnation, peer.Name, peer.Site})
	}
	return result
}

// fleetPoll is a poll of every host. The local member tables may be outdated, and omit the hosts that
// have not joined. So it ends only once it has asked each host that the local host knows at that
// time, or that any report names, and the local host has the epochs of every report. Each connected
// host is a neighbor of another one, so by induction it has reported, or some host is unanswered.
type fleetPoll struct {
	auditor *Auditor
	poll    poll
	// asked holds the earlier targets, and the other hosts that have reported.
	asked             map[hostid.Node]bool
	named, unanswered hostSet
	// newerViews holds the reports whose epochs the local host lacks.
	newerViews    map[hostid.Node]newerView
	followUpCount int
}

type newerView struct {
	host         api.Host
	epochNumbers map[hostid.Domain]uint32
}

// startFleetPoll runs p, whose targets it sets, on every host.
func (a *Auditor) startFleetPoll(p poll) {
	p.request.NeedsFleetView = true
	f := &fleetPoll{auditor: a, poll: p, asked: map[hostid.Node]bool{}, named: hostSet{}, unanswered: hostSet{}, newerViews: map[hostid.Node]newerView{}}
	f.askHosts(a.listTargets())
}

func (f *fleetPoll) askHosts(targets hostSet) {
	p := f.poll
	p.targets, p.isBroadcast, p.receive = targets, len(f.asked) == 0, f.receiveReport
	p.done = func(unanswered hostSet) {
		maps.Copy(f.unanswered, unanswered)
		f.askRemainingHosts()
	}
	for node := range targets {
		f.asked[node] = true
	}
	f.auditor.startPoll(p)
}

func (f *fleetPoll) receiveReport(from hostid.Node, answer *report) {
	a := f.auditor
	f.asked[from] = true
	for _, peer := range answer.Fleet.Neighbors {
		if _, isNamed := f.named[peer.Node]; !isNamed && peer.Name != "" {
			f.named[peer.Node] = api.Host{Name: peer.Name, Site: peer.Site}
		}
	}
	for _, owner := range answer.Fleet.UnrecordedOwners {
		if _, isNamed := f.named[owner.Node]; !isNamed && a.isUnrecorded(owner) {
			f.named[owner.Node] = view.DescribeHost(a.state, owner)
		}
	}
	if !a.hasEpochs(answer.Fleet.EpochNumbers) {
		f.newerViews[from] = newerView{answer.describeHost(), answer.Fleet.EpochNumbers}
	}
	f.poll.receive(from, answer)
}

func (f *fleetPoll) askRemainingHosts() {
	a := f.auditor
	remaining := a.listTargets()
	for node, host := range f.named {
		if !a.state.HasMember(node) {
			remaining[node] = host
		}
	}
	maps.DeleteFunc(remaining, func(node hostid.Node, _ api.Host) bool { return f.hasAsked(node) })
	maps.DeleteFunc(f.newerViews, func(_ hostid.Node, newer newerView) bool { return a.hasEpochs(newer.epochNumbers) })
	switch f.followUpCount++; {
	case f.followUpCount > maxFollowUpCount || len(remaining)+len(f.newerViews) == 0:
		maps.Copy(f.unanswered, remaining)
		for node, newer := range f.newerViews {
			f.unanswered[node] = newer.host
		}
		if f.poll.survey == nil {
			f.addClosedMembers()
		}
		f.poll.done(f.unanswered)
	case len(remaining) > 0:
		f.askHosts(remaining)
	default:
		a.environment.AfterFunc(propagationDelay, f.askRemainingHosts)
	}
}

// addClosedMembers counts the members of a closed domain as unanswered unless they have reported, because they
// allocate until the recovery ends. A poll with a survey serves a guard, which has its own rule for them.
func (f *fleetPoll) addClosedMembers() {
	state := f.auditor.state
	for _, newest := range state.ListPeerEpochs() {
		for _, member := range newest.Members {
			if state.IsClosed(newest.Domain) && member.State != epoch.Fenced && !f.asked[member.ID.Node] {
				f.unanswered[member.ID.Node] = api.Host{ID: member.ID.String(), Name: member.Name, Site: newest.Site}
			}
		}
	}
}

// hasAsked also covers a host that was no target, and has answered only a probe.
func (f *fleetPoll) hasAsked(node hostid.Node) bool {
	return f.asked[node] || f.unanswered.hasNode(node) || (f.poll.survey != nil && f.poll.survey.unreached.hasNode(node))
}

func (a *Auditor) hasEpochs(numbers map[hostid.Domain]uint32) bool {
	for domain, number := range numbers {
		if newest := a.state.Epoch(domain); !a.state.IsClosed(domain) && (newest == nil || newest.Number < number) {
			return false
		}
	}
	return true
}

// listTargets returns the local host and every host that may be allocating:
// the unfenced members, and the owners whose admission no epoch records yet.
func (a *Auditor) listTargets() hostSet {
	targets := hostSet{}
	for _, newest := range a.state.Epochs() {
		for _, member := range newest.Members {
			if member.State != epoch.Fenced {
				targets[member.ID.Node] = view.DescribeHost(a.state, member.ID)
			}
		}
	}
	for _, owner := range a.listUnrecordedOwners() {
		targets[owner.Node] = view.DescribeHost(a.state, owner)
	}
	self := a.host.DescribeSelf()
	targets[self.Node] = self.Host
	return targets
}

func (a *Auditor) listUnrecordedOwners() (owners []hostid.ID) {
	for _, owner := range a.state.Ring().ListOwners() {
		if a.isUnrecorded(owner) {
			owners = append(owners, owner)
		}
	}
	return owners
}

func (a *Auditor) isUnrecorded(owner hostid.ID) bool {
	newest := a.state.Epoch(owner.Domain)
	return !owner.IsPool() && (newest == nil || (newest.FindMember(owner) == nil && !newest.IsRetired(owner)))
}
