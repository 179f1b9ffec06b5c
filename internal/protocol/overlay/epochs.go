package overlay

import (
	"fmt"
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

const (
	// maxDeltaHistoryBytes limits the recent deltas that are kept for peers that
	// are a few epochs behind. Other peers receive whole epochs.
	maxDeltaHistoryBytes = 64 << 10
	// maxAnswerEpochBytes limits the epochs in one answer, unless one is larger by itself.
	maxAnswerEpochBytes = 3 << 20
)

// deltaHistory holds the most recent deltas of all domains, oldest first.
type deltaHistory struct{ updates []epochUpdate }

func (h *deltaHistory) add(delta *epoch.Delta) *epochUpdate {
	update := epochUpdate{Domain: delta.Domain, Number: delta.Number, IsDelta: true, Body: codec.Encode(delta)}
	h.updates = append(h.updates, update)
	for excess := countUpdateBytes(h.updates) - maxDeltaHistoryBytes; excess > 0; {
		excess -= len(h.updates[0].Body)
		h.updates = slices.Delete(h.updates, 0, 1)
	}
	return &update
}

// findChain returns the deltas from epoch baseNumber to newest, or nil if any is missing.
func (h *deltaHistory) findChain(baseNumber uint32, newest *epoch.Epoch) []epochUpdate {
	var chain []epochUpdate
	for _, update := range h.updates {
		if update.Domain == newest.Domain && update.Number > baseNumber {
			chain = append(chain, update)
		}
	}
	if len(chain) != int(newest.Number-baseNumber) {
		return nil
	}
	return chain
}

func countUpdateBytes(updates []epochUpdate) int {
	byteCount := 0
	for _, update := range updates {
		byteCount += len(update.Body)
	}
	return byteCount
}

func (o *Overlay) listEpochNumbers() epochNumbers {
	numbers := make(epochNumbers, len(o.state.Epochs()))
	for _, newest := range o.state.Epochs() {
		numbers[newest.Domain] = newest.Number
	}
	return numbers
}

// hasEpoch reports whether the replica has the given epoch or a later one.
func (o *Overlay) hasEpoch(domain hostid.Domain, number uint32) bool {
	newest := o.state.Epoch(domain)
	return newest != nil && newest.Number >= number
}

func (o *Overlay) hasEpochs(numbers epochNumbers) bool {
	for domain, number := range numbers {
		if !o.hasEpoch(domain, number) {
			return false
		}
	}
	return true
}

// listEpochUpdates returns updates for a peer that has the epochs peerNumbers.
func (o *Overlay) listEpochUpdates(peerNumbers epochNumbers) []epochUpdate {
	var updates []epochUpdate
	byteCount := 0
	for _, newest := range o.state.Epochs() {
		var chain []epochUpdate
		if baseNumber, found := peerNumbers[newest.Domain]; found {
			if baseNumber >= newest.Number {
				continue
			}
			chain = o.deltas.findChain(baseNumber, newest)
		}
		if chain == nil {
			chain = []epochUpdate{{Domain: newest.Domain, Number: newest.Number, Body: codec.Encode(newest)}}
		}
		if byteCount += countUpdateBytes(chain); byteCount > maxAnswerEpochBytes && len(updates) > 0 {
			break
		}
		updates = append(updates, chain...)
	}
	return updates
}

// applyEpochUpdate returns nil only if the replica then has the epoch that update names.
func (o *Overlay) applyEpochUpdate(source *link, update epochUpdate) error {
	if o.hasEpoch(update.Domain, update.Number) {
		return nil
	}
	var err error
	if update.IsDelta {
		err = decodeAndHandle(source, update.Body, func(l *link, delta *epoch.Delta) error { return o.state.StoreDelta(delta, l.id) })
	} else {
		err = decodeAndHandle(source, update.Body, func(l *link, next *epoch.Epoch) error { return o.state.StoreEpoch(next, l.id) })
	}
	if err == nil && !o.hasEpoch(update.Domain, update.Number) {
		return fmt.Errorf("the update for epoch %d of domain %s holds another epoch", update.Number, update.Domain)
	}
	return err
}
