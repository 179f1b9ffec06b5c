package replica

import "slices"

// Stage is an observer's position in the order of dispatch.
type Stage uint8

// The stages, in order.
const (
	// StageMembership evaluates an epoch, and detects stale state, before the host acts on it.
	StageMembership Stage = iota
	// StageOwnership adopts and relinquishes ranges under the identity that results.
	StageOwnership
	// StageDefault is for observers that do not depend on each other.
	StageDefault
	stageCount
)

// dispatcher passes each change through all stages before the next change.
type dispatcher struct {
	record        func(Change)
	observers     [stageCount][]func(Change)
	pending       []Change
	isDispatching bool
}

// SetRecorder sets the function that queues changes for gossip. Like the log, it
// receives each change at once, so before any message that depends on it. It must
// not update the replica.
func (r *Replica) SetRecorder(record func(Change)) { r.dispatcher.record = record }

// SubscribeAt registers an observer. Every observer sees every change in the order
// of the log, and is never re-entered. An update returns after its dispatch,
// unless an observer made it: that change waits until the current one has passed
// the last stage. The replica can therefore be ahead of the change that an observer sees.
func (r *Replica) SubscribeAt(stage Stage, observer func(Change)) {
	r.dispatcher.observers[stage] = append(r.dispatcher.observers[stage], observer)
}

// Subscribe is SubscribeAt with StageDefault.
func (r *Replica) Subscribe(observer func(Change)) { r.SubscribeAt(StageDefault, observer) }

func (r *Replica) notifyObservers(change Change) {
	d := &r.dispatcher
	if d.record != nil {
		d.record(change)
	}
	if d.pending = append(d.pending, change); d.isDispatching {
		return
	}
	d.isDispatching = true
	for ; len(d.pending) > 0; d.pending = slices.Delete(d.pending, 0, 1) {
		for _, observers := range d.observers {
			for _, observer := range observers {
				observer(d.pending[0])
			}
		}
	}
	d.isDispatching = false
}
