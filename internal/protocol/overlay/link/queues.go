package link

import "ringlet/internal/core/env"

const (
	// MaxQueuedBytes limits the messages in all queues together.
	MaxQueuedBytes       = 8 << 20
	messageOverheadBytes = 128
)

// MessageQueue holds messages that wait for a dial or a pull.
type MessageQueue []*Message

// MessageQueues limits the total size of a host's queues.
type MessageQueues struct {
	counters  env.Counters
	ByteCount int
}

// NewMessageQueues returns an empty budget that reports overflows to counters.
func NewMessageQueues(counters env.Counters) *MessageQueues {
	return &MessageQueues{counters: counters}
}

func (m *Message) countBytes() int { return messageOverheadBytes + len(m.Payload) + 8*len(m.Targets) }

// QueueMessage appends m to queue, or drops it if the queues would exceed MaxQueuedBytes.
func (q *MessageQueues) QueueMessage(queue *MessageQueue, m *Message) {
	if q.ByteCount+m.countBytes() > MaxQueuedBytes {
		q.counters.Increment("overlay.queue_overflows")
		return
	}
	q.ByteCount += m.countBytes()
	*queue = append(*queue, m)
}

// TakeMessages empties queue and returns its messages.
func (q *MessageQueues) TakeMessages(queue *MessageQueue) []*Message {
	messages := *queue
	*queue = nil
	for _, m := range messages {
		q.ByteCount -= m.countBytes()
	}
	return messages
}
