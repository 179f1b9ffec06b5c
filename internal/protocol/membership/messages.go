package membership

import (
	"errors"
	"fmt"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/ring"
)

// validator is implemented by the messages that can be malformed after decoding.
type validator interface {
	checkFields(from hostid.Node, blockSize uint32) error
}

func registerHandler[Body any](m *Membership, kind messaging.Kind, handle func(hostid.Node, *Body) error) {
	messaging.Register(m.network, kind, func(from hostid.Node, body *Body) error {
		if !m.isRunning() {
			return nil
		}
		if message, ok := any(body).(validator); ok {
			if err := message.checkFields(from, m.replica.Plan().Size()); err != nil {
				return fmt.Errorf("%T from node %s: %w", body, from, err)
			}
		}
		return handle(from, body)
	})
}

// header names the epoch under which a message was sent.
type header struct {
	_      struct{} `cbor:",toarray"`
	Domain hostid.Domain
	Epoch  uint32
}

func createHeader(newest *epoch.Epoch) header {
	return header{Domain: newest.Domain, Epoch: newest.Number}
}

// quorumWrite is one admission or one batch of exports.
type quorumWrite struct {
	// Token is random and identifies the write in acknowledgements.
	Token     uint64        `cbor:"1,keyasint"`
	Admission *epoch.Member `cbor:"2,keyasint,omitempty"`
	Exports   ring.Records  `cbor:"3,keyasint,omitzero"`
	// ChangeCount is that of the author of Exports, after it has given their addresses up.
	ChangeCount uint64 `cbor:"4,keyasint,omitempty"`
}

// storedWrite is a quorumWrite that a voter holds.
type storedWrite struct {
	Header header      `cbor:"1,keyasint"`
	Write  quorumWrite `cbor:"2,keyasint"`
}

func (w storedWrite) getAdmission() epoch.Admission {
	return epoch.Admission{Member: w.Write.Admission, Epoch: w.Header.Epoch}
}

func validateWrites(writes []storedWrite, blockSize uint32) error {
	for _, stored := range writes {
		if stored.Write.Admission != nil {
			if err := stored.getAdmission().Validate(); err != nil {
				return err
			}
		}
		if err := stored.Write.Exports.Validate(blockSize); err != nil {
			return err
		}
	}
	return nil
}

// writeRequest asks a voter to store writes. Key 4, here and in poll and notice, is that of an earlier release.
type writeRequest struct {
	Header header        `cbor:"1,keyasint"`
	Sender hostid.ID     `cbor:"2,keyasint"`
	Writes []quorumWrite `cbor:"3,keyasint"`
	// NeedsRelay asks the receiving voter to pass the request on to the others.
	NeedsRelay bool `cbor:"5,keyasint,omitempty"`
	// NeedsOnlyMajority lets that voter omit some. It is set in the first attempt of an export.
	NeedsOnlyMajority bool `cbor:"6,keyasint,omitempty"`
}

func (r *writeRequest) checkFields(_ hostid.Node, blockSize uint32) error {
	if r.Sender.Node == 0 || r.Sender.Domain != r.Header.Domain {
		return fmt.Errorf("sender %s is not a host of domain %s", r.Sender, r.Header.Domain)
	}
	for _, write := range r.Writes {
		if err := validateWrites([]storedWrite{{r.Header, write}}, blockSize); err != nil {
			return err
		}
		if write.Admission != nil && write.Admission.ID != r.Sender {
			return fmt.Errorf("sender %s requests the admission of %s", r.Sender, write.Admission.ID)
		}
		for index, record := range write.Exports {
			if record.Author != r.Sender || record.Kind() != ring.Export {
				return fmt.Errorf("record %d is not an export by sender %s", index, r.Sender)
			}
		}
	}
	return nil
}

// writeAcknowledgement has no tokens if it only delivers a newer epoch.
type writeAcknowledgement struct {
	Header header   `cbor:"1,keyasint"`
	Tokens []uint64 `cbor:"2,keyasint,omitempty"`
	// Voter has stored the writes of Sender. Another voter may relay the message.
	Voter  hostid.Node `cbor:"3,keyasint"`
	Sender hostid.Node `cbor:"4,keyasint"`
	// Others holds further acknowledgements under Header, which a voter relays with this one.
	Others []writeAcknowledgement `cbor:"5,keyasint,omitempty"`
	// BootToken, here and in other replies, tells whether the voter has rebooted. See epoch.VoterBoot.
	BootToken uint64 `cbor:"20,keyasint,omitempty"`
}

// poll starts a round. It is also the prepare request of Paxos.
type poll struct {
	Header header       `cbor:"1,keyasint"`
	Ballot paxos.Ballot `cbor:"2,keyasint"`
	// IsDirect asks every receiver, of any domain, to answer to the sender, which is the coordinator.
	IsDirect bool `cbor:"3,keyasint,omitempty"`
	// WaveNumber counts the waves of a ballot from 1. It is 0 in a poll that the receiver does not pass on.
	WaveNumber uint8 `cbor:"5,keyasint,omitempty"`
}

// heartbeat tells the voters that a round is still running.
type heartbeat struct {
	Header header       `cbor:"1,keyasint"`
	Ballot paxos.Ballot `cbor:"2,keyasint"`
}

// introduction is what a host says about itself. ID is zero if it has no identity.
type introduction struct {
	ID        hostid.ID       `cbor:"1,keyasint,omitzero"`
	Responder epoch.Responder `cbor:"2,keyasint,omitzero"`
}

func (i introduction) checkFields(from hostid.Node) error {
	if !i.ID.IsZero() && (i.ID.Node != from || i.ID.Domain == 0) {
		return fmt.Errorf("%s is not an identity of that node", i.ID)
	}
	description := i.Responder.Description
	if description == nil {
		return nil
	}
	if description.ID != i.ID {
		return fmt.Errorf("host %s describes host %s", i.ID, description.ID)
	}
	return description.Validate()
}

type answer struct {
	Header header        `cbor:"1,keyasint"`
	Ballot paxos.Ballot  `cbor:"2,keyasint"`
	Host   introduction  `cbor:"3,keyasint"`
	Writes []storedWrite `cbor:"4,keyasint,omitempty"`
	// Vote is set by the voters of the polled epoch.
	Vote *paxos.Acceptor `cbor:"5,keyasint,omitempty"`
	// Abandoned is the host's evidence against its own earlier identities.
	Abandoned []hostid.ID `cbor:"6,keyasint,omitempty"`
	// Records replaces the sender's ring in a message of messaging.KindMemberAnswer.
	Records ring.Records `cbor:"12,keyasint,omitzero"`
	// Suspects lists the active members that the sender has failed to dial.
	Suspects []hostid.Node `cbor:"13,keyasint,omitempty"`
	// ExportTokens identifies the sender's pending exports. A daemon of commit 4c224661 ignores it without HasExportTokens.
	ExportTokens    []uint64 `cbor:"14,keyasint,omitempty"`
	HasExportTokens bool     `cbor:"15,keyasint,omitempty"`
	BootToken       uint64   `cbor:"20,keyasint,omitempty"`
	// ChangeCounts holds the counts of suspended members that exceed those in their rows.
	ChangeCounts map[hostid.Node]uint64 `cbor:"21,keyasint,omitempty"`
	// ProxiedVoter, here and in acceptance, is the voter in whose name a proxy replies.
	ProxiedVoter hostid.Node `cbor:"22,keyasint,omitempty"`
}

func (a *answer) checkFields(from hostid.Node, blockSize uint32) error {
	for _, id := range a.Abandoned {
		if id.Node != from {
			return fmt.Errorf("abandoned %s is not an identity of that node", id)
		}
	}
	return errors.Join(a.Host.checkFields(from), validateWrites(a.Writes, blockSize), a.Records.Validate(blockSize))
}

// proposal is the accept request of Paxos. Value is an encoded epoch.Delta.
type proposal struct {
	Header header       `cbor:"1,keyasint,omitzero"`
	Ballot paxos.Ballot `cbor:"2,keyasint"`
	Value  []byte       `cbor:"3,keyasint"`
}

// acceptance answers a proposal, which was accepted if Promised equals Ballot.
type acceptance struct {
	Header       header       `cbor:"1,keyasint,omitzero"`
	Ballot       paxos.Ballot `cbor:"2,keyasint"`
	Promised     paxos.Ballot `cbor:"3,keyasint"`
	BootToken    uint64       `cbor:"20,keyasint,omitempty"`
	ProxiedVoter hostid.Node  `cbor:"22,keyasint,omitempty"`
}

// notice gives the voters a reason for a round.
type notice struct {
	Header     header      `cbor:"1,keyasint"`
	NeedsRound bool        `cbor:"2,keyasint,omitempty"`
	Evidence   []hostid.ID `cbor:"3,keyasint,omitempty"`
	// HookAnswers is sent once. The sender calls the hook again if no epoch records them.
	HookAnswers []epoch.HookAnswer `cbor:"5,keyasint,omitempty"`
	// Abandoned passes to the voters the evidence that a host which has left still owes other domains.
	Abandoned []hostid.ID `cbor:"6,keyasint,omitempty"`
	// HasRebooted requests a round only from the voters that have not rebooted themselves. It is sent once.
	HasRebooted bool `cbor:"7,keyasint,omitempty"`
	// NeedsRelay asks the receiving voter to pass the notice on to the others. It then sets Origin to the first sender.
	NeedsRelay bool        `cbor:"8,keyasint,omitempty"`
	Origin     hostid.Node `cbor:"9,keyasint,omitempty"`
	// ProxiedVoters lists the voters whose proxy the first sender is.
	ProxiedVoters []hostid.Node `cbor:"10,keyasint,omitempty"`
}

// domainRequest asks a member to found a domain for Site.
type domainRequest struct {
	Site string `cbor:"1,keyasint"`
	// IsDirect is false in the flood of a daemon of commit 4c224661.
	IsDirect bool `cbor:"4,keyasint,omitempty"`
	// StalledEpochs lists the epochs of the site under which the sender's admission has timed out.
	StalledEpochs []header `cbor:"3,keyasint,omitempty"`
}

func (r *domainRequest) checkFields(hostid.Node, uint32) error { return validateSite(r.Site) }

func validateSite(site string) error {
	if len(site) > epoch.MaxFieldBytes {
		return fmt.Errorf("a site of %d bytes exceeds the limit of %d", len(site), epoch.MaxFieldBytes)
	}
	return nil
}
