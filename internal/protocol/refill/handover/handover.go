// Package handover moves space on the donor's initiative: all of it before a
// leave, the free part of a retiring host, and fragments to shrink the ring.
package handover

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/ownership"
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
	host   *transfer.Host
	sender *transfer.Sender
	task   *env.Task

	awaitedNodes []hostid.Node
	recipients   []ownership.Recipient
	done         func([]ownership.Recipient)
}

// newConsentPoll registers the handlers for proposals and consents.
func newConsentPoll(host *transfer.Host, sender *transfer.Sender) *consentPoll {
	c := &consentPoll{host: host, sender: sender}
	c.task = env.NewTask(host, func() {
		recipients := c.recipients
		c.awaitedNodes, c.recipients = nil, nil
		c.done(recipients)
	})
	messaging.Register(host.Network, messaging.KindHandoverProposal, c.handleProposal)
	messaging.Register(host.Network, messaging.KindHandoverConsent, c.handleConsent)
	return c
}

// collectConsent calls done with those of nodes that consent. It replaces any collection in progress.
func (c *consentPoll) collectConsent(nodes []hostid.Node, done func([]ownership.Recipient)) {
	slices.Sort(nodes)
	nodes = slices.DeleteFunc(slices.Compact(nodes), func(node hostid.Node) bool { return node == c.host.Member.Self().Node })
	c.awaitedNodes, c.recipients, c.done = nodes, nil, done
	c.task.Reschedule(consentTimeout)
	for _, node := range nodes {
		c.host.Network.Send(node, messaging.KindHandoverProposal, handoverProposal{})
	}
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
	index := slices.Index(c.awaitedNodes, from)
	if index < 0 {
		return nil
	}
	if c.host.Owner.CanTransferTo(consent.Recipient) {
		c.recipients = append(c.recipients, consent.Recipient)
	}
	if c.awaitedNodes = slices.Delete(c.awaitedNodes, index, index+1); len(c.awaitedNodes) == 0 {
		c.task.Reschedule(0)
	}
	return nil
}
