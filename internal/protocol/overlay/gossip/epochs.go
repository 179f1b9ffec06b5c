package gossip

import (
	"fmt"
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/compact"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
)

const (
	// The recent deltas are kept for peers that are a few epochs behind. Other peers receive whole epochs, at about
	// 100 bytes a member. So the limit is deltaHistoryBytesPerMember for each member, and at least minDeltaHistoryBytes.
	minDeltaHistoryBytes       = 64 << 10
	deltaHistoryBytesPerMember = 48
	// maxAnswerEpochBytes limits the epochs in one answer, unless one is larger by itself.
	maxAnswerEpochBytes   = 3 << 20
	maxReplacedEpochCount = 32
)

// epochExchange encodes epochs for peers, and applies theirs.
type epochExchange struct {
	*link.Host
	// updates holds the most recent deltas of all domains, oldest first.
	updates []EpochUpdate
	// replaced holds the most recently replaced epochs, to which pushes in flight may refer.
	replaced []*epoch.Epoch
}

// findRecentEpoch returns the newest or a recently replaced epoch, or nil.
func (e *epochExchange) findRecentEpoch(name compact.Table) *epoch.Epoch {
	if newest := e.State.Epoch(name.Domain); newest != nil && newest.Number == name.Number {
		return newest
	}
	return findTable(e.replaced, name)
}

func findTable(epochs []*epoch.Epoch, name compact.Table) *epoch.Epoch {
	for _, candidate := range epochs {
		if candidate.Domain == name.Domain && candidate.Number == name.Number {
			return candidate
		}
	}
	return nil
}

// recordChange remembers the change of an epoch, and returns its encoded delta, if it has one.
func (e *epochExchange) recordChange(change replica.Change) *EpochUpdate {
	if change.Previous != nil {
		e.replaced = append(slices.Delete(e.replaced, 0, max(0, len(e.replaced)+1-maxReplacedEpochCount)), change.Previous)
	}
	delta := change.Delta
	if delta == nil {
		return nil
	}
	update := EpochUpdate{Domain: delta.Domain, Number: delta.Number, IsDelta: true, Body: codec.Encode(delta)}
	e.updates = append(e.updates, update)
	maxBytes := max(minDeltaHistoryBytes, deltaHistoryBytesPerMember*e.State.CountMembers())
	for excess := countUpdateBytes(e.updates) - maxBytes; excess > 0; {
		excess -= len(e.updates[0].Body)
		e.updates = slices.Delete(e.updates, 0, 1)
	}
	return &update
}

// findChain returns the deltas from epoch baseNumber to newest, or nil if any is missing.
func (e *epochExchange) findChain(baseNumber uint32, newest *epoch.Epoch) []EpochUpdate {
	var chain []EpochUpdate
	for _, update := range e.updates {
		if update.Domain == newest.Domain && update.Number > baseNumber {
			chain = append(chain, update)
		}
	}
	if len(chain) != int(newest.Number-baseNumber) {
		return nil
	}
	return chain
}

func countUpdateBytes(updates []EpochUpdate) int {
	byteCount := 0
	for _, update := range updates {
		byteCount += len(update.Body)
	}
	return byteCount
}

// listEpochUpdates returns the updates to tables for a peer that has the epochs peerNumbers.
func (e *epochExchange) listEpochUpdates(tables []*epoch.Epoch, peerNumbers link.EpochNumbers) []EpochUpdate {
	var updates []EpochUpdate
	byteCount := 0
	for _, newest := range tables {
		var chain []EpochUpdate
		if baseNumber, found := peerNumbers[newest.Domain]; found {
			if baseNumber >= newest.Number {
				continue
			}
			chain = e.findChain(baseNumber, newest)
		}
		if chain == nil {
			chain = []EpochUpdate{{Domain: newest.Domain, Number: newest.Number, Body: codec.Encode(newest)}}
		}
		if byteCount += countUpdateBytes(chain); byteCount > maxAnswerEpochBytes && len(updates) > 0 {
			break
		}
		updates = append(updates, chain...)
	}
	return updates
}

// applyEpochUpdate returns nil only if the replica then has the epoch that update names.
func (e *epochExchange) applyEpochUpdate(source *peerLink, update EpochUpdate) error {
	if e.HasEpoch(update.Domain, update.Number) {
		return nil
	}
	var err error
	if update.IsDelta {
		err = link.DecodeAndHandle(source, update.Body, func(l *peerLink, delta *epoch.Delta) error { return e.State.StoreDelta(delta, l.ID) })
	} else {
		err = link.DecodeAndHandle(source, update.Body, func(l *peerLink, next *epoch.Epoch) error {
			return e.State.StoreDecodedEpoch(next, update.Body, l.ID)
		})
	}
	if err == nil && !e.HasEpoch(update.Domain, update.Number) {
		return fmt.Errorf("the update for epoch %d of domain %s holds another epoch", update.Number, update.Domain)
	}
	return err
}
