package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// maxBatchBytes is the size of the bodies from which a batch is sent without waiting for more.
	maxBatchBytes = 64 << 10
	// ackTimeout limits how long the messages to a peer wait for its answer to an earlier batch.
	ackTimeout = 250 * time.Millisecond
	// These are about how long an inventory waits for other messages to its peer. No start waits for totals.
	reportDelay  = 5 * time.Millisecond
	siteSumDelay = 250 * time.Millisecond
	totalsDelay  = time.Second
	// overloadDelay replaces them if one of the host's timers has run late within that time.
	overloadDelay = time.Second
)

// poolMessage is one message of a named pool's market.
type poolMessage struct {
	_    struct{} `cbor:",toarray"`
	Pool string
	Kind messaging.Kind
	Body codec.Raw
}

// poolBatch is the body of messaging.KindPoolMessage.
type poolBatch struct {
	Messages []poolMessage `cbor:"1,keyasint,omitempty"`
	// NeedsAck asks for a batch in return, even an empty one.
	NeedsAck bool `cbor:"2,keyasint,omitempty"`
}

// inventoryKey identifies the reports or totals of which only the newest matters.
type inventoryKey struct {
	pool  string
	kind  messaging.Kind
	scope scope
}

// peerQueue holds the unsent messages to one peer.
type peerQueue struct {
	node  hostid.Node
	batch poolBatch
	// keys has an entry for each message of batch, which is zero unless that is an inventory.
	keys      []inventoryKey
	byteCount int
	// dueAt is the earliest send time of a message, or env.DistantFuture without one.
	dueAt time.Duration
	// blockedUntil is when the wait for an acknowledgment ends.
	blockedUntil time.Duration
	// hasAnswer means that batch does not wait for that. The peer's orders limit the number of such batches.
	hasAnswer bool
	// isPostponed means that batch has waited for overloadDelay because it was overdue.
	isPostponed bool
}

func (q *peerQueue) computeSendTime() time.Duration {
	if q.hasAnswer {
		return env.DistantPast
	}
	return max(q.dueAt, q.blockedUntil)
}

// appendMessage replaces any inventory with the same key.
func (q *peerQueue) appendMessage(added poolMessage, key inventoryKey) {
	if index := slices.Index(q.keys, key); index >= 0 && key != (inventoryKey{}) {
		q.byteCount -= len(q.batch.Messages[index].Body)
		q.batch.Messages, q.keys = slices.Delete(q.batch.Messages, index, index+1), slices.Delete(q.keys, index, index+1)
	}
	q.batch.Messages, q.keys = append(q.batch.Messages, added), append(q.keys, key)
	q.byteCount += len(added.Body)
}

// poolOutbox sends the messages of all named pools to one peer in one frame, and one frame with orders at a time.
// So the busier a matchmaker is, the fewer frames it handles, however many pools it has.
type poolOutbox struct {
	host     *transfer.Host
	self     hostid.Node
	timeouts *Timeouts
	// handleBatch takes the host's messages to itself.
	handleBatch func(hostid.Node, *poolBatch) error
	task        *env.Task
	queues      []*peerQueue
}

func (r *Refill) newPoolOutbox(self hostid.Node) *poolOutbox {
	o := &poolOutbox{host: r.host, self: self, timeouts: r.Timeouts, handleBatch: r.handlePoolBatch}
	o.task = env.NewTask(r.host, func() {
		if o.task.MeasureLateness() > maxTimerDelay {
			o.timeouts.delayedAt = o.host.Now()
		}
		o.sendDueBatches()
	})
	return o
}

// queueMessage sends all but an inventory after the events that are already queued.
func (o *poolOutbox) queueMessage(to hostid.Node, pool string, kind messaging.Kind, body any) {
	queue, key, delay := o.getQueue(to), inventoryKey{}, time.Duration(0)
	switch typed := body.(type) {
	case report:
		key, delay = inventoryKey{pool, kind, typed.Scope}, reportDelay
		if typed.Scope == scopeSite {
			delay = siteSumDelay
		}
		queue.batch.NeedsAck = queue.batch.NeedsAck || typed.NeedsTotals
	case encodedSiteTotals:
		key, delay = inventoryKey{pool: pool, kind: kind}, totalsDelay
	case order:
		queue.batch.NeedsAck = true
	default:
		queue.hasAnswer = true
	}
	if delay > 0 && o.host.Now()-o.timeouts.delayedAt < overloadDelay {
		delay = overloadDelay
	}
	queue.appendMessage(poolMessage{Pool: pool, Kind: kind, Body: codec.Encode(body)}, key)
	queue.dueAt = min(queue.dueAt, o.host.Now()+o.host.AddJitter(delay))
	if to == o.self {
		queue.batch.NeedsAck, queue.hasAnswer = false, true
	} else if queue.byteCount >= maxBatchBytes {
		o.sendBatch(queue)
	}
	o.scheduleBatch(queue)
}

// recordBatch precedes the handling of each batch.
func (o *poolOutbox) recordBatch(from hostid.Node, received *poolBatch) {
	queue := o.getQueue(from)
	queue.blockedUntil, queue.hasAnswer = env.DistantPast, queue.hasAnswer || received.NeedsAck
	o.scheduleBatch(queue)
}

func (o *poolOutbox) getQueue(node hostid.Node) *peerQueue {
	index := slices.IndexFunc(o.queues, func(queue *peerQueue) bool { return queue.node == node })
	if index >= 0 {
		return o.queues[index]
	}
	o.queues = append(o.queues, &peerQueue{node: node, dueAt: env.DistantFuture, blockedUntil: env.DistantPast})
	return o.queues[len(o.queues)-1]
}

func (o *poolOutbox) scheduleBatch(queue *peerQueue) {
	if sendAt := queue.computeSendTime(); sendAt < env.DistantFuture {
		o.task.ScheduleWithin(max(0, sendAt-o.host.Now()))
	}
}

func (o *poolOutbox) sendDueBatches() {
	// A matchmaker's grants of its own stock then leave with its acknowledgments.
	for own := o.getQueue(o.self); own.hasAnswer; {
		o.sendBatch(own)
	}
	now := o.host.Now()
	for _, queue := range o.queues {
		sendAt := queue.computeSendTime()
		hasOnlyInventories := !queue.hasAnswer && !slices.Contains(queue.keys, inventoryKey{})
		switch {
		case sendAt > now:
		case now-sendAt > maxTimerDelay && hasOnlyInventories && !queue.isPostponed:
			queue.dueAt, queue.isPostponed = now+o.host.AddJitter(overloadDelay), true
		default:
			o.sendBatch(queue)
		}
	}
	o.task.Cancel()
	o.queues = slices.DeleteFunc(o.queues, func(queue *peerQueue) bool {
		return queue.dueAt == env.DistantFuture && now >= queue.blockedUntil
	})
	for _, queue := range o.queues {
		o.scheduleBatch(queue)
	}
}

func (o *poolOutbox) sendBatch(queue *peerQueue) {
	batch := queue.batch
	*queue = peerQueue{node: queue.node, dueAt: env.DistantFuture, blockedUntil: queue.blockedUntil}
	if queue.node == o.self {
		if err := o.handleBatch(o.self, &batch); err != nil {
			o.host.Logger.Warn("malformed message dropped", "origin", o.self, "reason", err)
		}
		return
	}
	if batch.NeedsAck {
		queue.blockedUntil = o.host.Now() + ackTimeout
	}
	o.host.Counters.Increment("refill.pool_batches_sent")
	o.host.Network.Send(queue.node, messaging.KindPoolMessage, batch)
}
