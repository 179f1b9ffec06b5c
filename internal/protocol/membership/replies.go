package membership

import (
	"time"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
)

// maxWaitingReplyCount limits the replies that wait for a stalled disk. Their requests are repeated.
const maxWaitingReplyCount = 4096

// SyncLog calls done on the event loop once the log is durable up to sequence, or cannot become so.
type SyncLog = func(sequence uint64, done func(error))

// replyQueue holds each answer, acceptance and acknowledgement until the log is durable. Only that reply
// reveals its entries. The log's barrier would also hold every other frame, such as an order for space.
type replyQueue struct {
	*process
	syncLog SyncLog

	waiting   []func()
	isSyncing bool
}

// appendPromise logs an entry that only a reply of sendAfterSync reveals.
func (p *process) appendPromise(kind env.EntryKind, value any) {
	p.environment.Log.Append(kind, codec.Encode(value))
}

// sendAfterSync calls send once all earlier entries are durable, among them the replica's epochs and records.
func (q *replyQueue) sendAfterSync(send func()) {
	if len(q.waiting) < maxWaitingReplyCount {
		q.waiting = append(q.waiting, send)
	}
	q.startSync()
}

func (q *replyQueue) startSync() {
	if q.isSyncing || len(q.waiting) == 0 {
		return
	}
	covered := q.waiting
	q.waiting, q.isSyncing = nil, true
	q.syncReplies(covered, q.environment.Log.GetLastSequence(), q.environment.Now()+env.IdleTimeout)
}

// syncReplies repeats a failed sync until deadline, as a link does. The sync of a slow disk times out before it completes.
func (q *replyQueue) syncReplies(covered []func(), sequence uint64, deadline time.Duration) {
	q.syncLog(sequence, func(err error) {
		if err != nil && q.environment.Now() < deadline {
			q.environment.AfterFunc(env.StallRetryDelay, func() { q.syncReplies(covered, sequence, deadline) })
			return
		}
		q.isSyncing = false
		for _, send := range covered {
			if err == nil && q.isRunning() {
				send()
			}
		}
		q.startSync()
	})
}
