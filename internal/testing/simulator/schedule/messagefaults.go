package schedule

import (
	"slices"
	"time"

	"ringlet/internal/testing/simulator"
)

// messageTrap holds back the messages of one type between two sets of hosts.
type messageTrap struct {
	messageType string
	// Nil senders or receivers match every host.
	senders, receivers []*simulator.Host
	held               []*simulator.Message
}

func (t *messageTrap) matchesMessage(message *simulator.Message) bool {
	return message.Type == t.messageType &&
		(t.senders == nil || slices.Contains(t.senders, message.From)) &&
		(t.receivers == nil || slices.Contains(t.receivers, message.To))
}

// trapMessages stretches one step of a protocol for seconds, so that other
// actions happen inside it. The messages then arrive late or never.
func (r *run) trapMessages() {
	trap := &messageTrap{messageType: drawChoice(r.Random,
		"poll", "answer", "answerBatch",
		"proposal", "acceptance", "writeRequest", "writeAcknowledgement", "result", "livenessRequest", "release", "recoveryAnswer", "initProposal")}
	switch r.Random.IntN(3) {
	case 0:
		trap.senders = r.drawGroup()
	case 1:
		trap.receivers = r.drawGroup()
	}
	r.Tracef("hold %s messages from %v to %v", trap.messageType, trap.senders, trap.receivers)
	r.traps, r.InterceptMessage = append(r.traps, trap), r.disturbMessage
	r.AfterFunc(r.drawDuration(200*time.Millisecond, maxMessageDelay), func() {
		r.traps = slices.DeleteFunc(r.traps, func(other *messageTrap) bool { return other == trap })
		if r.Random.IntN(3) > 0 {
			for _, message := range trap.held {
				message.Deliver()
			}
		}
	})
}

// disturbMessage loses, duplicates or delays a message, as package messaging permits.
func (r *run) disturbMessage(message *simulator.Message) {
	for _, trap := range r.traps {
		if trap.matchesMessage(message) {
			r.survivor.Counters.Increment("schedule.trapped_" + message.Type)
			trap.held = append(trap.held, message)
			return
		}
	}
	if r.Random.Float64() >= r.messageFaultRate {
		message.Deliver()
		return
	}
	r.survivor.Counters.Increment("schedule.disturb_message")
	if r.Random.IntN(3) == 0 {
		message.Deliver()
	}
	if r.Random.IntN(3) > 0 {
		r.AfterFunc(r.drawDuration(time.Millisecond, maxMessageDelay), message.Deliver)
	}
}
