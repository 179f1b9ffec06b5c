// Package recovery returns the space of a domain that has lost its quorum for good.
//
// The operator's command repeats one step until the recovery is complete: it polls the
// fleet (poll.go) before and after it reads an inventory of all machines, and compares
// the two (step.go). A step closes the lost domains, or releases their space once every
// machine of one inventory has acknowledged the closures (baseline.go). A command's only state (progress.go)
// can be discarded at any step, so commands may be interrupted, repeated and concurrent.
//
// Packages epoch, membership and ownership hold the rules that each host follows
// after a closure. docs/internals/closure.md describes the protocol.
package recovery

import (
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/query"
)

// Membership is the part of *membership.Membership that this package uses.
type Membership interface {
	HasLeft() bool
	StaleReason() string
	HasFailedStorage(node hostid.Node) bool
	ListFrozenDomains() []hostid.Domain
	ListDroppedExportRecipients() []hostid.ID
	ReleaseTakeoverDomain()
}

// Recovery is one host's part in recoveries.
type Recovery struct {
	environment *env.Environment
	network     messaging.Network
	// unheldNetwork also carries the messages of an unconfirmed host.
	unheldNetwork   messaging.Network
	verifier        Verifier
	replica         *replica.Replica
	member          Membership
	self            messaging.Peer
	needsInspection func() bool

	// token, unless 0, is the recoveryAnswer.Token of this process.
	token uint64

	queries *query.Client[recoveryAnswer]
	// finishedPolls holds the polls that wait for their inventory, oldest first.
	finishedPolls []*fleetPoll
	// commands holds the progress of the commands that may take another step, oldest first.
	commands []*commandProgress
}

// New returns a component that is idle until Start. needsInspection reports
// whether an interface of the host may have an address without an allocation.
func New(
	environment *env.Environment, network, unheldNetwork messaging.Network, state *replica.Replica, member Membership, verifier Verifier, needsInspection func() bool,
) *Recovery {
	r := &Recovery{
		environment: environment, network: network, unheldNetwork: unheldNetwork, replica: state, member: member, verifier: verifier, needsInspection: needsInspection,
	}
	r.queries = query.NewClient[recoveryAnswer](environment, network, messaging.KindRecoveryPoll)
	handleAnswer := func(from hostid.Node, answer *recoveryAnswer) error {
		return r.queries.HandleAnswer(answer.PollID, from, answer)
	}
	messaging.Register(unheldNetwork, messaging.KindRecoveryPoll, r.handlePoll)
	messaging.Register(network, messaging.KindRecoveryAnswer, handleAnswer)
	messaging.Register(network, messaging.KindUnconfirmedAnswer, handleAnswer)
	messaging.Register(unheldNetwork, messaging.KindInventoryProof, r.handleInventoryProof)
	return r
}

// Start begins to answer polls, as self.
func (r *Recovery) Start(self messaging.Peer) { r.self = self }
