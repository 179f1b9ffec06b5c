package schedule

import (
	"math/rand/v2"
	"slices"
	"time"

	"ringlet/internal/core/messaging"
	"ringlet/internal/testing/simulator"
)

// One in quorumActionPeriod schedules has the quorumActions.
const quorumActionPeriod = 6

// quorumActions order the messages of rounds and quorum writes in ways that random delays rarely do.
var quorumActions = []action{
	{"schedule.duel_proposers", 2, (*run).duelProposers},
	{"schedule.forget_export", 2, (*run).forgetCompletedExport},
}

// drawQuorumActions has its own generator, so that the other schedules do not depend on it.
func (p *profile) drawQuorumActions() {
	if rand.New(rand.NewPCG(p.options.Seed, 3)).IntN(quorumActionPeriod) > 0 {
		return
	}
	for _, candidate := range quorumActions {
		p.actions = append(p.actions, slices.Repeat([]action{candidate}, candidate.weight*(1+len(p.actions)/32))...)
	}
}

// holdMessages runs steps while it withholds each message for which isHeld is true.
func (r *run) holdMessages(isHeld func(*simulator.Message) bool, steps func(held *[]*simulator.Message)) {
	var held []*simulator.Message
	previous := r.InterceptMessage
	r.InterceptMessage = func(message *simulator.Message) {
		if isHeld(message) {
			held = append(held, message)
		} else {
			message.Deliver()
		}
	}
	steps(&held)
	r.InterceptMessage = previous
}

func deliverMessages(messages []*simulator.Message, isDelivered func(*simulator.Message) bool) {
	for _, message := range messages {
		if isDelivered(message) {
			message.Deliver()
		}
	}
}

// duelProposers makes two voters poll for a joiner without hearing each other, so that each proposes to suspend the other.
// The voters get one proposal after the other, and both proposers get their replies at the same instant.
func (r *run) duelProposers() {
	member := r.drawHost()
	if !member.IsServing() || member.ID().IsZero() {
		return
	}
	voters := member.Node.Replica.Epoch(member.ID().Domain).Voters
	if len(voters) < 3 {
		return
	}
	proposers := []*simulator.Host{r.FindHost(voters[0].Node), r.FindHost(voters[1].Node)}
	if !proposers[0].IsServing() || !proposers[1].IsServing() {
		return
	}
	isHeld := func(message *simulator.Message) bool {
		switch message.Kind {
		case messaging.KindPoll, messaging.KindHeartbeat:
			return message.From != message.To && slices.Contains(proposers, message.To)
		default:
			return message.Kind == messaging.KindProposal || message.Kind == messaging.KindAcceptance
		}
	}
	r.holdMessages(isHeld, func(held *[]*simulator.Message) {
		r.joinSite(member.Config.Site)
		isProposalOf := func(proposer *simulator.Host) func(*simulator.Message) bool {
			return func(message *simulator.Message) bool {
				return message.Kind == messaging.KindProposal && message.From == proposer
			}
		}
		r.PollUntil(6*time.Second, func() bool { return slices.ContainsFunc(*held, isProposalOf(proposers[1])) })
		r.RunFor(2 * r.options.InterSiteDelay)
		for _, proposer := range proposers {
			deliverMessages(*held, isProposalOf(proposer))
		}
		r.RunFor(4 * r.options.InterSiteDelay)
		deliverMessages(*held, func(message *simulator.Message) bool { return message.Kind == messaging.KindAcceptance })
	})
}

// forgetCompletedExport makes a donor crash after it has delivered an export to a host that is cut off. The export may
// then be pending again. The donor answers polls but cannot repeat it, and is then reclaimed.
func (r *run) forgetCompletedExport() {
	donor := r.drawHost()
	recipients := r.FilterHosts(func(host *simulator.Host) bool {
		return host.IsServing() && host != r.survivor && host.ID().Domain != donor.ID().Domain
	})
	if !donor.IsServing() || !r.isRemovable(donor) || len(recipients) == 0 {
		return
	}
	recipient, ready := drawElement(r, recipients), donor.Node.Allocator.CopySpace().Ready
	if ready.IsEmpty() || ready.Maximum() >= recipient.Node.Replica.Plan().Size() {
		return
	}
	claim := recipient.Claim(ready.Maximum())
	isAcknowledgement := func(message *simulator.Message) bool {
		return message.To == donor && message.Kind == messaging.KindWriteAcknowledgement
	}
	r.holdMessages(isAcknowledgement, func(held *[]*simulator.Message) {
		r.RunFor(100*time.Millisecond + 8*r.options.InterSiteDelay)
		r.ReplaceCuts(func() { r.Isolate(donor, recipient) })
		deliverMessages(*held, isAcknowledgement)
	})
	r.RunUntil(time.Second, func() bool { return claim.IsDone })
	donor.CrashKeeping(0)
	r.ReplaceCuts(func() { r.Isolate(recipient) })
	isRepeat := func(message *simulator.Message) bool {
		return message.From == donor && message.Kind == messaging.KindWriteRequest
	}
	r.holdMessages(isRepeat, func(*[]*simulator.Message) {
		donor.Start()
		r.RunFor(r.drawDuration(3*time.Second, 12*time.Second))
		r.destroyHost(donor)
	})
	r.declareEvidence(r.survivor)
	r.RunFor(r.drawDuration(5*time.Second, 15*time.Second))
}
