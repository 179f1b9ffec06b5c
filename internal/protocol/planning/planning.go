// Package planning changes the address plan. Exactly one domain decides every
// change, in its epochs: any host sends the change to a voter of that domain,
// whose next round proposes it. The decided plan then spreads with the replica.
package planning

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/overlap"
	"ringlet/internal/core/replica"
)

const (
	// ChangeTimeout limits one call of RequestChange.
	ChangeTimeout = 15 * time.Second
	retryInterval = time.Second
	// proposalLifetime is how long a voter keeps a proposal that is not repeated.
	proposalLifetime = 5 * time.Second
	maxRequestCount  = 64
	// maxTokenCount limits the RequestTokens of one revision. The other requests wait for the next.
	maxTokenCount = 1024
)

// ErrDecidingDomainClosed means that the plan cannot change until the takeover domain has republished it.
var ErrDecidingDomainClosed = api.NewRefusal(api.OperationFailed, advice.CauseRecoveryUnfinished,
	"the domain that decided the address plan is closed, and the recovery has not finished")

// proposal applies only to the plan of BaseRevision, so that a delayed message
// cannot undo a later change.
type proposal struct {
	BaseRevision uint32       `cbor:"1,keyasint,omitempty"`
	Change       block.Change `cbor:"2,keyasint"`
	// Token, if not 0, asks for a revision that lists it, even if Change is empty or in effect.
	Token uint64 `cbor:"3,keyasint,omitempty"`
}

// Options modifies one call of RequestChange.
type Options struct {
	// NeedsRevision makes the request wait for a revision of its own.
	// No request that had ended before the call can then take effect after its success.
	NeedsRevision bool
	// CheckCanceled, if not nil, precedes each proposal. Its error ends the request.
	CheckCanceled func() error
}

// request is one call of RequestChange.
type request struct {
	change block.Change
	// token is 0 once a revision has listed it. That revision is newer than
	// the BaseRevision of every proposal that was sent before the request began.
	token         uint64
	checkCanceled func() error
	deadline      time.Duration
	attemptCount  int
	retry         *env.Task
	done          func(error)
}

// Planner sends the local host's changes, and holds those that it receives as a voter.
type Planner struct {
	environment   *env.Environment
	network       messaging.Network
	state         *replica.Replica
	scheduleRound func(hostid.Domain)

	requests []*request
	// received is the change that the next round proposes, with receivedTokens, until receivedUntil.
	received       proposal
	receivedTokens []uint64
	receivedUntil  time.Duration
}

// New registers the planner with network and state. It calls scheduleRound when
// GetProposal has a plan for that domain.
func New(environment *env.Environment, network messaging.Network, state *replica.Replica, scheduleRound func(hostid.Domain)) *Planner {
	p := &Planner{environment: environment, network: network, state: state, scheduleRound: scheduleRound}
	messaging.Register(network, messaging.KindPlanProposal, p.handleProposal)
	state.Subscribe(p.handleChange)
	return p
}

// handleChange continues the local requests under a new plan.
func (p *Planner) handleChange(change replica.Change) {
	if change.Plan != nil {
		p.receivedTokens = nil
		for _, waiting := range p.requests {
			if slices.Contains(change.Plan.RequestTokens, waiting.token) {
				waiting.token = 0
			}
			waiting.attemptCount = 0
			waiting.retry.Reschedule(0)
		}
	}
}

// RequestChange calls done once the local plan includes change, or with the reason why it does not.
// Every plan includes an empty change.
func (p *Planner) RequestChange(change block.Change, options Options, done func(error)) {
	if len(p.requests) == maxRequestCount {
		done(fmt.Errorf("this host already waits for %d changes of the address plan; retry shortly", maxRequestCount))
		return
	}
	added := &request{change: change, checkCanceled: options.CheckCanceled, deadline: p.environment.Now() + ChangeTimeout, done: done}
	if options.NeedsRevision {
		added.token = p.environment.Random.Uint64() | 1
	}
	added.retry = env.NewTask(p.environment, func() { p.continueRequest(added) })
	p.requests = append(p.requests, added)
	p.continueRequest(added)
}

func (p *Planner) continueRequest(waiting *request) {
	plan := p.state.Plan()
	next, err := p.ApplyChange(waiting.change)
	deciding := p.state.Epoch(plan.Domain)
	isComplete := next == plan && waiting.token == 0
	switch {
	case err != nil || isComplete:
	case p.state.IsClosed(plan.Domain):
		err = ErrDecidingDomainClosed
	case deciding != nil && deciding.AwaitsAbsentHosts():
		err = api.NewRefusal(api.OperationFailed, advice.CauseRecoveryUnfinished,
			"site %q decides the address plan, but %d hosts were absent from its recovery, and one may hold a newer plan; recover the site again", deciding.Site, len(deciding.Absence.Nodes))
	case p.environment.Now() >= waiting.deadline:
		err = p.explainTimeout()
	case waiting.checkCanceled != nil:
		err = waiting.checkCanceled()
	}
	if err != nil || isComplete {
		p.requests = slices.DeleteFunc(p.requests, func(other *request) bool { return other == waiting })
		waiting.done(err)
		return
	}
	if deciding != nil && len(deciding.Voters) > 0 {
		p.sendProposal(deciding.Voters, waiting.attemptCount, &proposal{plan.Revision, waiting.change, waiting.token})
	}
	waiting.attemptCount++
	waiting.retry.Reschedule(retryInterval)
}

// sendProposal floods only a retry, within the flood budget, since every host may request the same change at once.
func (p *Planner) sendProposal(voters []hostid.ID, attemptCount int, message *proposal) {
	if attemptCount == 0 || p.network.DrawFloodDelay() > 0 {
		p.network.Send(voters[attemptCount%len(voters)].Node, messaging.KindPlanProposal, message)
		return
	}
	nodes := make([]hostid.Node, len(voters))
	for index, voter := range voters {
		nodes[index] = voter.Node
	}
	p.network.Multicast(messaging.Fleet, nodes, messaging.KindPlanProposal, message)
}

// ApplyChange returns the plan after change, which is the current plan itself if that includes it.
func (p *Planner) ApplyChange(change block.Change) (*block.Plan, error) {
	if p.state.Genesis() == nil {
		return nil, api.NewRefusal(api.NotReady, advice.CauseNotJoined, "this host belongs to no cluster yet; retry once it has joined")
	}
	if change == (block.Change{}) {
		return p.state.Plan(), nil
	}
	if change.Pool != nil && !p.state.Supports(replica.FeaturePools) {
		return nil, api.NewError(api.InvalidRequest, "%s", advice.CauseVersionNotRaised.Explainf(
			"pools need cluster version %d, and the cluster has version %d", replica.FeaturePools, p.state.Version()))
	}
	next, err := p.state.Plan().Apply(change)
	if err == nil && next != p.state.Plan() {
		err = p.checkEndpoints(next)
	}
	if err != nil {
		return nil, api.NewRefusal(api.InvalidRequest, cmp.Or(api.ConvertError(err).Cause, advice.CauseInvalidPlanChange), "the address plan is unchanged: %v", err)
	}
	return next, nil
}

// checkEndpoints is the overlap check for what is known of every member, also of one that does not answer.
func (p *Planner) checkEndpoints(next *block.Plan) error {
	addition := overlap.ComputeAddition(p.state.Plan(), next)
	for _, newest := range p.state.Epochs() {
		for _, member := range newest.Members {
			if err := addition.FindOverlaps(overlap.Network{Endpoint: member.Endpoint}).CheckTolerated(member.Name, 0); err != nil {
				return api.NewRefusal(api.InvalidRequest, advice.CauseOverlap, "%v; choose other addresses, or exclude those", err)
			}
		}
	}
	return nil
}

func (p *Planner) explainTimeout() error {
	const consequence = "the change may still take effect, and the command is safe to repeat"
	if deciding := p.state.Epoch(p.state.Plan().Domain); deciding != nil {
		return api.NewRefusal(api.OperationFailed, advice.CauseNoQuorum, "site %q decides the address plan, and has not done so within %s: this host cannot reach it, "+
			"or it has no quorum; %s", deciding.Site, ChangeTimeout, consequence)
	}
	return api.NewRefusal(api.OperationFailed, advice.CausePlanUndecided, "no site decides the address plan yet: the owner of %s selects one "+
		"once it has learned of the raised cluster version; retry once that host is reachable", p.state.Block().Prefix.Addr())
}

func (p *Planner) handleProposal(_ hostid.Node, message *proposal) error {
	plan := p.state.Plan()
	if message.BaseRevision != plan.Revision {
		return nil // The sender repeats it once it has the newer plan.
	}
	if p.applyReceivedChange() == plan {
		p.received = *message
	}
	if message.Token != 0 && len(p.receivedTokens) < maxTokenCount && !slices.Contains(p.receivedTokens, message.Token) {
		p.receivedTokens = append(p.receivedTokens, message.Token)
	}
	p.receivedUntil = p.environment.Now() + proposalLifetime
	p.scheduleRound(plan.Domain)
	return nil
}

// GetProposal returns the plan that a round of domain should decide, or nil.
func (p *Planner) GetProposal(domain hostid.Domain) *block.Plan {
	plan := p.state.Plan()
	if domain != plan.Domain || p.environment.Now() >= p.receivedUntil {
		return nil
	}
	next := p.applyReceivedChange()
	if next == plan && len(p.receivedTokens) == 0 {
		return nil
	}
	proposed := *next
	proposed.RequestTokens = slices.Clone(p.receivedTokens)
	return &proposed
}

// applyReceivedChange returns the current plan itself unless the received proposal is valid and changes it.
func (p *Planner) applyReceivedChange() *block.Plan {
	plan := p.state.Plan()
	if p.received.BaseRevision != plan.Revision || p.environment.Now() >= p.receivedUntil {
		return plan
	}
	next, _ := p.ApplyChange(p.received.Change) // The sender gets the same error from its own plan.
	return cmp.Or(next, plan)
}
