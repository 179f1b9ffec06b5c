// Package recovery gives new voters to a domain that has lost a majority of them for good.
//
// A coordinator runs `ringlet recover`: every running host freezes the domain and
// reports its ring, and the coordinator commits an epoch with new voters. That epoch
// lists the hosts that did not answer. Each of them reports when it returns, and only
// then are the destroyed hosts' ranges taken over. Package membership keeps each
// host's promise. docs/internals/membership.md describes the protocol.
package recovery

import (
	"cmp"
	"errors"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/membership"
)

// Result is the outcome of Recover.
type Result struct {
	// Epochs holds the recovered epoch of each domain that had lost its quorum.
	Epochs []*epoch.Epoch
	// Absent lists the members that neither answered nor were declared destroyed.
	Absent []*epoch.Member
}

// Recovery is one host's part in recoveries.
type Recovery struct {
	environment *env.Environment
	replica     *replica.Replica
	member      membership.RecoveryPort
	reporter    *reporter
	isRunning   bool
}

// New returns a component that is idle until Start.
func New(environment *env.Environment, network messaging.Network, state *replica.Replica, member membership.RecoveryPort) *Recovery {
	r := &Recovery{environment: environment, replica: state, member: member}
	r.reporter = &reporter{environment, network, state, member, make(map[hostid.Domain]*pendingReport)}
	messaging.Register(network, messaging.KindAbsenceReport, r.reporter.handleReport)
	state.SubscribeAt(replica.StageMembership, func(change replica.Change) {
		if change.Epoch != nil {
			r.reporter.scheduleReport(state.Epoch(change.Epoch.Domain))
		}
	})
	return r
}

// Start resumes the reports that the restored epochs wait for. It follows the start of the membership.
func (r *Recovery) Start() {
	for _, newest := range r.replica.Epochs() {
		r.reporter.scheduleReport(newest)
	}
}

// Recover gives new voters to every domain that has lost its quorum, and calls done
// once. destroyed lists, by identity or unambiguous name, the hosts that are gone for
// good. The caller must have the operator's confirmation that no daemon runs out of reach.
func (r *Recovery) Recover(destroyed []string, done func(Result, error)) {
	members, err := r.member.ResolveTargets(destroyed)
	if r.isRunning {
		err = errors.New("another recovery is in progress on this host")
	}
	if err = cmp.Or(r.member.CheckCommand(), err); err != nil {
		done(Result{}, err)
		return
	}
	r.isRunning = true
	run := &coordinator{environment: r.environment, replica: r.replica, member: r.member, isDestroyed: make(map[hostid.ID]bool)}
	run.done = func(result Result, err error) {
		r.isRunning = false
		done(result, err)
	}
	for _, member := range members {
		run.isDestroyed[member.ID] = true
		run.request.Destroyed = append(run.request.Destroyed, member.ID)
	}
	run.startAttempt()
}
