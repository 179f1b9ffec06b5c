// Package handover moves space on the donor's initiative: all of it before a
// leave, the free part of a retiring host, and fragments to shrink the ring.
package handover

import (
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/query"
	"ringlet/internal/protocol/refill/transfer"
)

// consentTimeout is how long a handover waits for the last consent.
const consentTimeout = 400 * time.Millisecond

// handoverProposal asks a host whether it takes space that it has not requested.
type handoverProposal struct{}

type handoverConsent struct {
	Recipient ownership.Recipient `cbor:"1,keyasint"`
}

// consentPoll asks hosts whether they take space. A consent shows that the recipient
// is reachable and not leaving, so the space stays usable.
type consentPoll struct {
	host    *transfer.Host
	sender  *transfer.Sender
	queries *query.Client[handoverConsent]
	// queryID is that of the latest query. A consent names none, because any recent one suffices.
	queryID uint64
}

// newConsentPoll registers the handlers for proposals and consents.
func newConsentPoll(host *transfer.Host, sender *transfer.Sender) *consentPoll {
	c := &consentPoll{host: host, sender: sender}
	c.queries = query.NewClient[handoverConsent](host.Environment, host.Network, messaging.KindHandoverProposal)
	messaging.Register(host.Network, messaging.KindHandoverProposal, c.handleProposal)
	messaging.Register(host.Network, messaging.KindHandoverConsent, c.handleConsent)
	return c
}

// collectConsent calls done with those of nodes that consent. It replaces any collection in progress.
func (c *consentPoll) collectConsent(nodes []hostid.Node, done func([]ownership.Recipient)) {
	slices.Sort(nodes)
	nodes = slices.DeleteFunc(slices.Compact(nodes), func(node hostid.Node) bool { return node == c.host.Member.Self().Node })
	var recipients []ownership.Recipient
	c.queries.Cancel(c.queryID)
	c.queryID = c.queries.Start(query.Query[handoverConsent]{
		Targets: nodes, Timeout: consentTimeout, Interval: consentTimeout,
		BuildRequest: func(uint64, time.Duration) any { return handoverProposal{} },
		Send: func(pending []hostid.Node, _ bool, request any) {
			for _, node := range pending {
				c.host.Network.Send(node, messaging.KindHandoverProposal, request)
			}
		},
		HandleAnswer: func(from hostid.Node, consent *handoverConsent) (isAccepted bool, err error) {
			isAccepted = slices.Contains(nodes, from)
			if isAccepted && c.host.Owner.CanTransferTo(consent.Recipient) {
				recipients = append(recipients, consent.Recipient)
			}
			return isAccepted, nil
		},
		Done: func(query.Result) { done(recipients) },
	})
}

func (c *consentPoll) handleProposal(from hostid.Node, _ *handoverProposal) error {
	if self, isEligible := c.host.Owner.DescribeSelf(); isEligible && !c.sender.IsDraining && !c.sender.IsRetiring {
		c.host.Network.Send(from, messaging.KindHandoverConsent, handoverConsent{self})
	} else {
		c.host.Counters.Increment("refill.handovers_declined")
	}
	return nil
}

func (c *consentPoll) handleConsent(from hostid.Node, consent *handoverConsent) error {
	if err := transfer.CheckSender(from, consent.Recipient.ID.Node); err != nil {
		return err
	}
	return c.queries.HandleAnswer(c.queryID, from, consent)
}
