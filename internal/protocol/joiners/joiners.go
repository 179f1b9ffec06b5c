// Package joiners remembers the daemons that may have replaced a member on its machine, and have no
// row yet. No member table names such a daemon, so only this list tells that it exists once it is silent.
package joiners

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/health"
	"ringlet/internal/protocol/hoststate"
)

// EntryJoiner holds a change as CBOR.
const EntryJoiner = env.NodeEntries + 3

const (
	// maxJoinerCount limits the joiners that one host remembers.
	maxJoinerCount = 4096
	maxFieldBytes  = 1024
	// maxUnlistedCount limits List.unlisted.
	maxUnlistedCount = 64
	// A peer floods a joiner that has no row after once to twice floodDelay, unless another peer has.
	floodDelay = 20 * time.Millisecond
)

// Joiner is a daemon without a row that has had a link, and may run on the machine of a member.
type Joiner struct {
	Node     hostid.Node `cbor:"1,keyasint"`
	Name     string      `cbor:"2,keyasint"`
	Endpoint string      `cbor:"3,keyasint"`
	// Predecessor is that member.
	Predecessor hostid.ID `cbor:"4,keyasint"`
	// LinkedEpoch is the number of the newest epoch of the predecessor's domain when the link opened.
	LinkedEpoch uint32 `cbor:"5,keyasint,omitempty"`
	MachineID   string `cbor:"6,keyasint,omitempty"`
}

// Machine holds what two daemons must share to count as running on one machine. Another machine can have any one of the values.
type Machine struct{ Name, Endpoint, ID string }

// GetMachine returns the joiner's machine.
func (j Joiner) GetMachine() Machine { return Machine{j.Name, j.Endpoint, j.MachineID} }

// change ends the entry with the predecessor and machine of Joiner, and adds Joiner unless IsRemoved.
type change struct {
	Joiner    Joiner `cbor:"1,keyasint"`
	IsRemoved bool   `cbor:"2,keyasint,omitempty"`
}

// List holds the joiners that this host or a peer has had a link to.
type List struct {
	environment *env.Environment
	network     messaging.Network
	state       *replica.Replica
	syncLog     func(sequence uint64, done func(error))
	startProbe  func(*health.Probe)
	probeTask   *env.Task
	// probeRetryDelay is the delay after the latest probes.
	probeRetryDelay time.Duration
	// joiners is in the order of their arrival. unflooded holds those that only their own peers know.
	joiners   []Joiner
	unflooded *hoststate.Publisher[Joiner, bool]
	// unlisted holds the peers without a row that have had a link. A later epoch may have their predecessors.
	unlisted []messaging.Peer
}

// New registers the list's handlers with network.
func New(
	environment *env.Environment, network messaging.Network, state *replica.Replica,
	syncLog func(sequence uint64, done func(error)), startProbe func(*health.Probe),
) *List {
	l := &List{environment: environment, network: network, state: state, syncLog: syncLog, startProbe: startProbe}
	l.unflooded = hoststate.NewPublisher(environment, 0, network.DrawFloodDelay, l.floodJoiners)
	l.probeTask = env.NewTask(environment, l.startProbes)
	messaging.Register(network, messaging.KindJoiners, l.handleFlood)
	messaging.Register(network, messaging.KindPredecessorProbe, l.answerPredecessorProbe)
	network.Subscribe(messaging.Observer{Connected: l.recordLink})
	return l
}

// Start follows the replay of the log.
func (l *List) Start() {
	l.pruneJoiners()
	for _, newest := range l.state.Epochs() {
		l.scheduleProbes(newest.Domain)
	}
	l.state.Subscribe(func(change replica.Change) {
		if change.Epoch != nil {
			l.pruneJoiners()
			l.matchNewMembers(change.Previous, change.Epoch)
			l.scheduleProbes(change.Epoch.Domain)
		}
	})
}

// ListJoiners returns a copy of the list.
func (l *List) ListJoiners() []Joiner { return slices.Clone(l.joiners) }

func (l *List) recordLink(peer messaging.Peer) {
	l.unlisted = slices.DeleteFunc(l.unlisted, func(known messaging.Peer) bool {
		return known.Node == peer.Node || Machine{known.Name, known.Endpoint, known.MachineID} == Machine{peer.Name, peer.Endpoint, peer.MachineID}
	})
	if l.state.HasMember(peer.Node) {
		return
	}
	l.unlisted = append(l.unlisted[max(0, len(l.unlisted)+1-maxUnlistedCount):], peer)
	for _, newest := range l.state.Epochs() {
		for _, predecessor := range listPredecessors(newest, peer) {
			l.recordJoiner(peer, predecessor, newest.Number)
		}
	}
}

// matchNewMembers finds the predecessors that the host's epochs lacked when a link opened. previous may be nil.
func (l *List) matchNewMembers(previous, newest *epoch.Epoch) {
	previous = cmp.Or(previous, &epoch.Epoch{})
	l.unlisted = slices.DeleteFunc(l.unlisted, func(peer messaging.Peer) bool { return l.state.HasMember(peer.Node) })
	for _, peer := range l.unlisted {
		for _, predecessor := range listPredecessors(newest, peer) {
			if previous.FindMember(predecessor) == nil {
				l.recordJoiner(peer, predecessor, previous.Number)
			}
		}
	}
}

func (l *List) recordJoiner(peer messaging.Peer, predecessor hostid.ID, linkedEpoch uint32) {
	joiner := Joiner{peer.Node, peer.Name, peer.Endpoint, predecessor, linkedEpoch, peer.MachineID}
	if l.addJoiner(joiner) {
		l.unflooded.Publish(joiner, true, floodDelay+l.environment.DrawDelay(floodDelay))
	}
}

func (l *List) floodJoiners(isUnflooded map[Joiner]bool) {
	current := slices.DeleteFunc(l.ListJoiners(), func(joiner Joiner) bool { return !isUnflooded[joiner] })
	if len(current) > 0 {
		l.network.Broadcast(messaging.Fleet, messaging.KindJoiners, current)
	}
}

func (l *List) handleFlood(_ hostid.Node, flooded *[]Joiner) error {
	isTooLong := func(joiner Joiner) bool {
		return max(len(joiner.Name), len(joiner.Endpoint), len(joiner.MachineID)) > maxFieldBytes
	}
	if len(*flooded) > maxJoinerCount || slices.ContainsFunc(*flooded, isTooLong) {
		return errors.New("joiners: a flood exceeds maxJoinerCount, or a name, endpoint or machine ID exceeds maxFieldBytes")
	}
	for _, joiner := range *flooded {
		l.addJoiner(joiner)
		delete(l.unflooded.Unsent, joiner)
	}
	return nil
}

// addJoiner reports whether joiner is new. A later process on the same machine replaces an earlier one.
func (l *List) addJoiner(joiner Joiner) bool {
	isLater := func(known Joiner) bool { return hasSameKey(known, joiner) && known.LinkedEpoch > joiner.LinkedEpoch }
	if l.isObsolete(joiner) || slices.Contains(l.joiners, joiner) || slices.ContainsFunc(l.joiners, isLater) {
		return false
	}
	l.commitChange(change{Joiner: joiner})
	l.scheduleProbes(joiner.Predecessor.Domain)
	return true
}

func hasSameKey(first, second Joiner) bool {
	return first.Predecessor == second.Predecessor && first.GetMachine() == second.GetMachine()
}

func (l *List) commitChange(next change) {
	l.applyChange(next)
	l.environment.Log.AppendDurable(EntryJoiner, codec.Encode(next))
	// The barrier alone syncs only before the next frame, which an idle host may not send.
	if !next.IsRemoved {
		l.syncLog(l.environment.Log.Barrier(), func(error) {})
	}
}

func (l *List) applyChange(next change) {
	l.joiners = slices.DeleteFunc(l.joiners, func(known Joiner) bool { return hasSameKey(known, next.Joiner) })
	if !next.IsRemoved {
		l.joiners = append(l.joiners, next.Joiner)
		l.joiners = l.joiners[max(0, len(l.joiners)-maxJoinerCount):]
	}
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

func (l *List) pruneJoiners() {
	for _, joiner := range l.ListJoiners() {
		if l.isObsolete(joiner) {
			l.commitChange(change{Joiner: joiner, IsRemoved: true})
		}
	}
}

// isObsolete reports whether joiner has a row, or its predecessor is fenced or retired.
func (l *List) isObsolete(joiner Joiner) bool {
	newest := l.state.Epoch(joiner.Predecessor.Domain)
	return l.state.HasMember(joiner.Node) || (newest != nil && newest.IsFencedOrRetired(joiner.Predecessor))
}

// Restore replays an EntryJoiner.
func (l *List) Restore(payload []byte) error {
	var saved change
	err := codec.Decode(payload, &saved)
	if err == nil {
		l.applyChange(saved)
	}
	return err
}

// EmitSnapshot emits the list.
func (l *List) EmitSnapshot(emit env.Emit) {
	for _, joiner := range l.joiners {
		emit(EntryJoiner, codec.Encode(change{Joiner: joiner}))
	}
}
