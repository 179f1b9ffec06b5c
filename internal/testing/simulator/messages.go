package simulator

import (
	"encoding/binary"
	"reflect"
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

// Message is a protocol message that the overlay has brought to its destination.
type Message struct {
	From, To *Host
	Kind     messaging.Kind
	// Type is the name of the body's Go type, without its package.
	Type string
	// Payload is the encoded body.
	Payload []byte
	// Deliver runs the destination's handler in a new event of the process that
	// received the message.
	Deliver func()
}

type sentMessage struct {
	from     *Host
	bodyType reflect.Type
	isFlood  bool
	// state is nil for a kind that is not causal.
	state *replicaState
	// ringAnswers holds the answers of a batch that travels with its sender's ring.
	ringAnswers []relayedAnswer
}

// CountFloods returns the number of broadcasts and multicasts so far whose Message.Type is messageType.
// It is always 0 with Options.IsLarge, which records no messages.
func (c *Cluster) CountFloods(messageType string) (count int) {
	for _, sent := range c.messages {
		if sent.isFlood && sent.bodyType.Name() == messageType {
			count++
		}
	}
	return count
}

// replicaState is an immutable copy of a replica.
type replicaState struct {
	hasGenesis bool
	flags      replica.Flags
	epochs     []*epoch.Epoch
	digest     uint64
	records    ring.Records
}

// interceptor sits between the overlay and the protocols. It appends to each
// body an index into Cluster.messages.
type interceptor struct {
	messaging.Network
	host *Host
}

const messageIndexBytes = 4

func (h *Host) wrapNetwork(overlay messaging.Network) messaging.Network {
	return &interceptor{overlay, h}
}

func (i *interceptor) Send(to hostid.Node, kind messaging.Kind, body any) {
	i.Network.Send(to, kind, i.recordMessage(to, kind, body))
}

func (i *interceptor) SendThroughRelay(relay, to hostid.Node, kind messaging.Kind, body any) {
	i.Network.SendThroughRelay(relay, to, kind, i.recordMessage(to, kind, body))
}

func (i *interceptor) SendUnsynced(to hostid.Node, kind messaging.Kind, body any) {
	i.Network.SendUnsynced(to, kind, i.recordMessage(to, kind, body))
}

func (i *interceptor) Multicast(scope messaging.Scope, to []hostid.Node, kind messaging.Kind, body any) {
	i.Network.Multicast(scope, to, kind, i.recordMessage(to, kind, body))
}

func (i *interceptor) Broadcast(scope messaging.Scope, kind messaging.Kind, body any) {
	i.Network.Broadcast(scope, kind, i.recordMessage("all", kind, body))
}

func (i *interceptor) recordMessage(destination any, kind messaging.Kind, body any) []byte {
	c := i.host.cluster
	index := len(c.messages)
	_, isUnicast := destination.(hostid.Node)
	value := reflect.Indirect(reflect.ValueOf(body))
	sent := sentMessage{
		from: i.host, bodyType: value.Type(), isFlood: !isUnicast,
		state: i.host.captureRequiredState(kind, value), ringAnswers: i.host.checkAnswerBatch(kind, value),
	}
	c.messages = append(c.messages, sent)
	if c.isTracing() {
		i.host.Tracef("send #%d to %s: %s%s", index, c.formatValue(destination), sent.bodyType.Name(), c.formatValue(body))
	}
	return binary.LittleEndian.AppendUint32(codec.Encode(body), uint32(index))
}

func (i *interceptor) SetHandler(kind messaging.Kind, handler messaging.Handler) {
	h, c := i.host, i.host.cluster
	i.Network.SetHandler(kind, func(from hostid.Node, payload []byte) error {
		var envelope []byte
		if err := codec.Decode(payload, &envelope); err != nil {
			c.ReportViolation(Causality, "%s received a corrupt message of kind %#x: %v", h, kind, err)
		}
		bodyLength := len(envelope) - messageIndexBytes
		index := binary.LittleEndian.Uint32(envelope[bodyLength:])
		sent := c.messages[index]
		if missing := h.findMissingState(sent.state); missing != "" {
			c.ReportViolation(Causality, "%s received message #%d (%s) without %s, which its sender %s had", h, index, sent.bodyType, missing, sent.from)
		}
		for _, answer := range sent.ringAnswers {
			answer.relay = h
			c.history.ringAnswers[answer] = true
		}
		runHandler := func() {
			if c.isTracing() {
				h.Tracef("receive #%d from %s: %s", index, sent.from, sent.bodyType.Name())
			}
			if err := handler(from, envelope[:bodyLength]); err != nil {
				c.ReportViolation(Liveness, "%s rejected message #%d (%s) of %s as malformed: %v", h, index, sent.bodyType, sent.from, err)
			}
		}
		if loop := h.loop; c.InterceptMessage != nil {
			c.InterceptMessage(&Message{sent.from, h, kind, sent.bodyType.Name(), envelope[:bodyLength], func() { loop.Post(runHandler) }})
		} else {
			runHandler()
		}
		return nil
	})
}

func (h *Host) captureState() *replicaState {
	local := h.Node.Replica
	state := &replicaState{hasGenesis: local.Genesis() != nil, flags: local.Flags(), epochs: local.AllEpochs(), digest: local.Ring().Digest()}
	if previous := h.capturedState; previous != nil && previous.digest == state.digest {
		state.records = previous.records
	} else {
		state.records = slices.AppendSeq(make(ring.Records, 0, local.Ring().CountRanges()), local.Ring().Ranges(local.Ring().Span()))
	}
	h.capturedState = state
	return state
}

// findMissingState describes a part of expected that the host's replica lacks, or returns "".
func (h *Host) findMissingState(expected *replicaState) string {
	local := h.Node.Replica
	switch {
	case expected == nil:
		return ""
	case expected.hasGenesis && local.Genesis() == nil:
		return "the genesis"
	case expected.flags&^local.Flags() != 0:
		return "a cluster flag"
	}
	for _, sent := range expected.epochs {
		if actual := local.Epoch(sent.Domain); actual == nil || actual.Number < sent.Number {
			return "epoch " + h.cluster.formatValue(sent)
		}
	}
	if expected.digest == local.Ring().Digest() {
		return ""
	}
	for _, sent := range expected.records {
		if !h.includesRecord(sent) {
			return "record " + h.cluster.formatValue(sent)
		}
	}
	return ""
}

// includesRecord reports whether the host's ring has expected, or later records for all its addresses.
func (h *Host) includesRecord(expected ring.Record) bool {
	coveredCount := 0
	for actual := range h.Node.Replica.Ring().Ranges(expected.Span) {
		if actual.Version.Compare(expected.Version) >= 0 {
			coveredCount += actual.Count()
		}
	}
	return coveredCount == expected.Count()
}
