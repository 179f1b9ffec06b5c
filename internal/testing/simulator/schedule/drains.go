package schedule

import (
	"math/rand/v2"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/simulator"
)

const (
	// One in drainPeriod schedules without slow hosts has drains.
	drainPeriod = 6
	// drainTimeout is how long `ringlet drain` waits for the votes.
	drainTimeout = 30 * time.Second
)

// A drain outlasts the faults, so the liveness phase also covers drained hosts.
var drainActions = []action{
	{"schedule.drain", 3, func(r *run) { r.drawHost().RequestDrain(api.DrainRequest{}) }},
	{"schedule.cancel_drain", 2, func(r *run) { r.drawHost().RequestDrain(api.DrainRequest{Cancels: true}) }},
	{"schedule.terminate_drained", 1, func(r *run) { r.terminateDrainedHosts(r.drawDuration(time.Second, drainTimeout/3)) }},
	{"schedule.leave_during_split", 2, (*run).leaveAsBorrowedVoter},
}

// drawDrainActions has its own generator, so that the other schedules do not depend on it.
func (p *profile) drawDrainActions() {
	p.hasDrains = !p.hasSlowHosts && rand.New(rand.NewPCG(p.options.Seed, 531)).IntN(drainPeriod) == 0
	if !p.hasDrains {
		return
	}
	for _, candidate := range drainActions {
		p.actions = append(p.actions, slices.Repeat([]action{candidate}, candidate.weight*(1+len(p.actions)/32))...)
	}
}

// terminateDrainedHosts drains about half or all of the removable hosts, and destroys each at the instant at which its command succeeds.
func (r *run) terminateDrainedHosts(timeout time.Duration) (hosts []*simulator.Host) {
	takesAll := r.Random.IntN(2) == 0
	hosts = r.FilterHosts(func(host *simulator.Host) bool {
		return host.IsServing() && r.isRemovable(host) && (takesAll || r.Random.IntN(2) == 0)
	})
	r.DrainHosts(timeout, hosts, func(host *simulator.Host) {
		r.survivor.Counters.Increment("schedule.drained_host_terminated")
		r.destroyHost(host)
	})
	return hosts
}

// leaveAsBorrowedVoter cuts off a site of two hosts, often during a round, and makes its borrowed voter leave. One of the two may then fail.
func (r *run) leaveAsBorrowedVoter() {
	r.survivor.RaiseVersion()
	r.RunFor(time.Second)
	for _, member := range r.FilterHosts(func(host *simulator.Host) bool { return host.IsServing() && !host.ID().IsZero() }) {
		newest := member.Node.Replica.Epoch(member.ID().Domain)
		borrowed := slices.DeleteFunc(slices.Clone(newest.Voters), func(voter hostid.ID) bool { return voter.Domain == newest.Domain })
		if len(borrowed) != 1 || !r.isRemovable(r.FindHost(borrowed[0].Node)) {
			continue
		}
		if r.Random.IntN(2) == 0 {
			member.RunOnLoop("request a round", func() { member.Node.Membership.RequestDomainRound(newest.Domain) })
			r.RunFor(r.drawDuration(20*time.Millisecond, time.Second))
		}
		r.IsolateSite(newest.Site)
		leaver := r.FindHost(borrowed[0].Node)
		leaver.ReleaseAll()
		r.RunFor(100 * time.Millisecond)
		leave := leaver.Leave()
		r.RunUntil(r.drawDuration(5*time.Second, time.Minute), func() bool { return !leave.IsRunning() })
		r.focus = member
		drawChoice(r.Random, func() {}, func() { r.destroyHost(member) }, r.rebootAll, func() { r.interruptHost((*simulator.Host).Pause, (*simulator.Host).Resume) })()
		return
	}
}

// requireQuorumAfterDrains terminates drained hosts of the idle cluster. No domain may lose its quorum, and each other drain must have moved its votes.
// The survivors then often lose power before the reclaim.
func (r *run) requireQuorumAfterDrains() {
	if !r.survivor.Node.Replica.Supports(replica.FeatureDrainedVotes) {
		r.survivor.RaiseVersion().Wait()
	}
	r.survivor.RequestDrain(api.DrainRequest{Cancels: true}).Wait()
	hosts := r.terminateDrainedHosts(drainTimeout)
	for _, host := range hosts {
		if host.IsRunning() && host.Node.Membership.ExplainRemainingVote() != "" {
			r.ReportViolation(simulator.Liveness, "the drained host %s keeps a vote: %s", host, host.Node.Membership.ExplainRemainingVote())
		}
	}
	r.RequireWithin(convergenceTimeout, r.ExplainReplicaDifference)
	if r.hasLostQuorum(r.survivor) {
		r.ReportViolation(simulator.Liveness, "the termination of drained hosts has ended a quorum")
	}
	if r.Random.IntN(2) == 0 {
		r.survivor.Counters.Increment("schedule.reboot_after_drains")
		isLong := r.Random.IntN(2) == 0
		for _, host := range r.FilterHosts((*simulator.Host).IsRunning) {
			if host.CutPower(); isLong {
				host.AgeDisk()
			}
			host.Start()
		}
		r.RunFor(operatorInterval)
	}
	r.requireIdleCluster()
}
