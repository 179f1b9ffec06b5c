package overlay

import "ringlet/internal/core/env"

const (
	// maxQueuedBytes limits the messages in all queues together.
	maxQueuedBytes       = 8 << 20
	messageOverheadBytes = 128
)

// messageQueue holds messages that wait for a dial or a pull.
type messageQueue []*message

// messageQueues limits the total size of a host's queues.
type messageQueues struct {
	counters  env.Counters
	byteCount int
}

func (m *message) countBytes() int { return messageOverheadBytes + len(m.Payload) + 8*len(m.Targets) }

func (q *messageQueues) queueMessage(queue *messageQueue, m *message) {
	if q.byteCount+m.countBytes() > maxQueuedBytes {
		q.counters.Increment("overlay.queue_overflows")
		return
	}
	q.byteCount += m.countBytes()
	*queue = append(*queue, m)
}

// takeMessages empties queue and returns its messages.
func (q *messageQueues) takeMessages(queue *messageQueue) []*message {
	messages := *queue
	*queue = nil
	for _, m := range messages {
		q.byteCount -= m.countBytes()
	}
	return messages
}
