package history

import (
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/timeline"
	"ringlet/internal/protocol/verification"
)

// stateTrust says what the allocator's state proves about the host's containers.
type stateTrust uint8

const (
	// untrusted is a state that serves no container, because it is or may be an old copy.
	untrusted stateTrust = iota
	// provisional serves containers, but no peer has confirmed that it continues the earlier state.
	provisional
	confirmed
)

// accountant tells a Recorder the addresses for which the absence of an allocation proves that no container has
// them. The ring does not show that: it names a donor until its export completes, and knows no unallocated holder.
// It runs on the event loop.
type accountant struct {
	host     *node.Node
	recorder *Recorder
	// owned and accounted are as of the latest event that the recorder has received.
	owned, accounted *block.Set
}

func startAccountant(host *node.Node, recorder *Recorder) {
	a := &accountant{host: host, recorder: recorder, accounted: block.NewSet()}
	// The adoption of these addresses precedes this process.
	a.owned, _ = host.Allocator.CopyAccounted()
	host.Allocator.WatchModeAndDeferral(a.recordChanges)
	host.Gate.SubscribeToScans(a.recordChanges)
	host.Ownership.Subscribe(a.recordChanges)
	host.Ownership.SubscribeToTransfers(a.recordTransfer)
	host.Replica.Subscribe(func(change replica.Change) {
		isLost := func(record ring.Record) bool {
			return record.Owner.Node != recorder.Source.Node && a.accounted.CountInSpan(record.Span) > 0
		}
		if change.Genesis != nil || change.Epoch != nil || slices.ContainsFunc(change.Changed, isLost) {
			a.recordChanges()
		}
	})
	a.recordChanges()
}

func (a *accountant) getTrust() stateTrust {
	switch phase := a.host.Verifier.Progress().Phase; {
	case a.host.StaleReason() != "" || !phase.AllowsAllocation():
		return untrusted
	case phase == verification.Confirmed:
		return confirmed
	default:
		return provisional
	}
}

func (a *accountant) recordChanges() {
	trust, genesis := a.getTrust(), a.host.Replica.Genesis()
	if genesis != nil {
		a.recorder.setCluster(genesis.Cluster, trust)
	}
	owned, accounted := a.host.Allocator.CopyAccounted()
	// During an import, a container of any host may have an address that it has not claimed yet.
	if genesis == nil || trust != confirmed || a.host.Replica.IsImporting() {
		accounted = block.NewSet()
	}
	a.recordSpans(timeline.Lost, a.accounted.CopyDifference(accounted), 0)
	gained := accounted.CopyDifference(a.accounted)
	a.recordSpans(timeline.Gained, gained.CopyIntersection(a.owned), 0)
	// Only an address that is accounted for from its adoption on continues the records of its donor.
	for span := range gained.CopyDifference(a.owned).Spans() {
		for record := range a.host.Replica.Ring().Ranges(span) {
			a.recordSpans(timeline.Gained, block.NewSet(record.Span), timeline.PackVersion(record.Version))
		}
	}
	a.owned, a.accounted = owned, accounted
}

func (a *accountant) recordTransfer(records ring.Records) {
	for _, record := range records {
		a.recordSpans(timeline.Lost, a.accounted.CopyIntersection(block.NewSet(record.Span)), timeline.PackVersion(record.Version))
		a.accounted.RemoveSpan(record.Span)
		a.owned.RemoveSpan(record.Span)
	}
}

func (a *accountant) recordSpans(kind timeline.EventKind, offsets *block.Set, recordVersion uint64) {
	for span := range offsets.Spans() {
		a.recorder.queueEvent(timeline.Event{Kind: kind, Offset: span.First, End: span.End, RecordVersion: recordVersion})
	}
}
