package membership

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// An epoch forgets its oldest former machines, but a report about one may arrive at any time. So the voters
// of the hubs, the archivers, keep all of them. An archiver that finds a member's machine ID among them runs a
// round that returns that entry to its domain's history, from which every host learns that the ID is shared.

const (
	// archiveAnswerTimeout is the time after which an archiver asks its next peer.
	archiveAnswerTimeout = 5 * time.Second
	// archivePullInterval separates the comparisons after the first one with each peer.
	archivePullInterval = time.Minute
	archiveEntryBytes   = 8
)

type archiveRequest struct {
	First  epoch.FormerMachine  `cbor:"1,keyasint,omitempty"`
	Ranges []epoch.ArchiveRange `cbor:"2,keyasint"`
}

// archiveAnswer holds the result of epoch.MachineArchive.FindDifference.
type archiveAnswer struct {
	Entries []epoch.FormerMachine `cbor:"1,keyasint,omitempty"`
	Next    epoch.FormerMachine   `cbor:"2,keyasint,omitempty"`
}

// machineArchiver sets no timer and stores nothing until the history of some domain is half full.
type machineArchiver struct {
	*process
	domains    *domainTable
	machineIDs *machineIDIndex

	archive epoch.MachineArchive
	// archivedEpochs holds the epochs whose histories archive includes. It is nil unless this host is an archiver.
	archivedEpochs []*epoch.Epoch
	// earlierHolders holds the entries that the next round of this host returns to its domain's history.
	earlierHolders []epoch.FormerMachine
	// pendingPeers holds the archivers that remain to be compared with. The first has been asked.
	pendingPeers []hostid.Node
	task         *env.Task
}

// listArchivers returns the voters of the hubs, with their predecessors if includesPrevious.
func (a *machineArchiver) listArchivers(includesPrevious bool) (nodes []hostid.Node) {
	layout := a.getLayout()
	for _, newest := range a.replica.Epochs() {
		if layout.IsHub(newest.Site) {
			nodes = append(nodes, newest.Voters.ListNodes()...)
			if includesPrevious {
				nodes = append(nodes, newest.PreviousVoters.ListNodes()...)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// listPeers returns the other archivers in a random order.
func (a *machineArchiver) listPeers() []hostid.Node {
	peers := slices.DeleteFunc(a.listArchivers(true), func(node hostid.Node) bool { return node == a.self.Node })
	a.environment.Random.Shuffle(len(peers), func(first, second int) { peers[first], peers[second] = peers[second], peers[first] })
	return peers
}

// updateArchive runs after the first link, and after each new epoch.
func (a *machineArchiver) updateArchive() {
	epochs := a.replica.AllEpochs()
	isNeeded := a.isRunning() && len(a.domains.voting) > 0 && a.replica.Supports(replica.FeatureMachineArchive) &&
		slices.ContainsFunc(epochs, (*epoch.Epoch).HasManyFormerMachines)
	if !isNeeded || !slices.Contains(a.listArchivers(false), a.self.Node) {
		a.archivedEpochs, a.earlierHolders, a.pendingPeers = nil, nil, nil
		a.task.Cancel()
		return
	}
	if a.archivedEpochs == nil {
		a.pendingPeers = a.listPeers()
		a.requestEntries(0)
	}
	var entries []epoch.FormerMachine
	for _, newest := range epochs {
		if !slices.Contains(a.archivedEpochs, newest) {
			entries = append(entries, newest.ListFormerMachines()...)
		}
	}
	a.archivedEpochs = epochs
	a.addEntries(entries)
}

func (a *machineArchiver) addEntries(entries []epoch.FormerMachine) {
	emitArchiveEntries(a.archive.AddEntries(entries), a.environment.Log.Append)
	a.earlierHolders = a.archive.ListEarlierHolders(a.replica.Epochs(), a.machineIDs.getShared())
	if len(a.earlierHolders) > 0 {
		for _, id := range a.domains.voting {
			a.domains.getDomain(id).scheduler.scheduleRound()
		}
	}
}

func emitArchiveEntries(entries []epoch.FormerMachine, emit env.Emit) {
	for page := range slices.Chunk(entries, epoch.ArchivePageSize) {
		payload := make([]byte, 0, archiveEntryBytes*len(page))
		for _, entry := range page {
			payload = binary.LittleEndian.AppendUint64(payload, uint64(entry))
		}
		emit(EntryFormerMachines, payload)
	}
}

func (a *machineArchiver) restoreEntries(payload []byte) error {
	entries := make([]epoch.FormerMachine, (len(payload)+archiveEntryBytes-1)/archiveEntryBytes)
	if _, err := binary.Decode(payload, binary.LittleEndian, entries); err != nil {
		return fmt.Errorf("membership: former machines of %d bytes: %w", len(payload), err)
	}
	a.archive.AddEntries(entries)
	return nil
}

func (a *machineArchiver) requestEntries(first epoch.FormerMachine) {
	if len(a.pendingPeers) == 0 {
		a.task.Reschedule(a.environment.AddJitter(archivePullInterval))
		return
	}
	a.network.Send(a.pendingPeers[0], messaging.KindArchiveRequest, archiveRequest{first, a.archive.DescribeRanges(first)})
	a.task.Reschedule(archiveAnswerTimeout)
}

func (a *machineArchiver) askNextPeer() {
	if len(a.pendingPeers) > 0 {
		a.pendingPeers = a.pendingPeers[1:]
	} else if peers := a.listPeers(); len(peers) > 0 {
		a.pendingPeers = peers[:1]
	}
	a.requestEntries(0)
}

func (a *machineArchiver) handleRequest(from hostid.Node, request *archiveRequest) error {
	entries, next := a.archive.FindDifference(request.First, request.Ranges)
	a.network.Send(from, messaging.KindArchiveAnswer, archiveAnswer{slices.Clone(entries), next})
	return nil
}

func (a *machineArchiver) handleAnswer(from hostid.Node, answer *archiveAnswer) error {
	if a.archivedEpochs == nil {
		return nil
	}
	a.addEntries(answer.Entries)
	switch {
	case len(a.pendingPeers) == 0 || a.pendingPeers[0] != from:
	case answer.Next != 0:
		a.requestEntries(answer.Next)
	default:
		a.askNextPeer()
	}
	return nil
}
