package schedule

import (
	"math/rand/v2"
	"slices"
	"time"

	"ringlet/internal/core/replica"
	"ringlet/internal/testing/simulator"
)

// One in slowHostPeriod schedules at the current cluster version has slow hosts.
const slowHostPeriod = 3

// slowHostActions last until their undo, or the end of the faults.
var slowHostActions = []action{
	{"schedule.slow_disk", 2, func(r *run) { r.scheduleUndo(r.slowDownDisk(r.drawHost())) }},
	{"schedule.slow_site", 2, func(r *run) { r.scheduleUndo(r.slowDownSite(r.drawHost().Config.Site)) }},
}

// drawSlowHostActions has its own generator, so that the other schedules do not depend on it.
func (p *profile) drawSlowHostActions() {
	p.hasSlowHosts = p.options.FoundingVersion == replica.MaxVersion && rand.New(rand.NewPCG(p.options.Seed, 475)).IntN(slowHostPeriod) == 0
	if !p.hasSlowHosts {
		return
	}
	for _, candidate := range slowHostActions {
		p.actions = append(p.actions, slices.Repeat([]action{candidate}, candidate.weight*(1+len(p.actions)/32))...)
	}
}

// drawLatency returns limit itself in half of the calls.
func (r *run) drawLatency(limit time.Duration) time.Duration {
	return drawChoice(r.Random, limit, r.drawDuration(limit/10, limit))
}

func (r *run) slowDownDisk(host *simulator.Host) (undo func()) {
	disk, normal := host.Disk, min(host.Disk.SyncLatency, time.Millisecond)
	disk.SyncLatency = r.drawLatency(simulator.MaxSyncLatency)
	host.Tracef("each sync takes %v", disk.SyncLatency)
	return r.addLatencyUndo(func() { disk.SyncLatency = normal })
}

func (r *run) slowDownSite(site string) (undo func()) {
	others := slices.DeleteFunc(slices.Clone(r.sites), func(other string) bool { return other == site })
	roundTrip := r.drawLatency(simulator.MaxRoundTrip)
	r.SetRoundTrip(site, roundTrip, others...)
	r.Tracef("the round trip to site %s takes %v", site, roundTrip)
	return r.addLatencyUndo(func() { r.SetRoundTrip(site, 2*r.options.InterSiteDelay, others...) })
}

func (r *run) addLatencyUndo(undo func()) func() {
	r.latencyUndos = append(r.latencyUndos, undo)
	return undo
}

func (r *run) restoreLatencies() {
	for _, undo := range r.latencyUndos {
		undo()
	}
	r.latencyUndos = nil
}

// requireSlowHostSurvives makes a host of the idle cluster slow, and declares it destroyed. While it stays
// slow, it must keep its identity, become active, and let the space of a host that is destroyed return.
func (r *run) requireSlowHostSurvives() {
	slow := r.drawHost()
	id, kind := slow.ID(), r.Random.IntN(3)
	r.survivor.Counters.Increment("schedule.slow_host_declared")
	if kind != 0 {
		r.slowDownDisk(slow)
	}
	if kind != 1 {
		r.slowDownSite(slow.Config.Site)
	}
	if operator := r.drawHost(); r.Random.IntN(2) == 0 {
		operator.Reclaim(true, id).Wait()
	} else {
		// Like a report of the fence hook, this skips the guards of the command.
		operator.RunOnLoop("declare by mistake", func() { operator.Node.Membership.DeclareDestroyed(id) })
		r.RunFor(time.Minute)
	}
	if other := r.drawHost(); other != slow {
		r.destroyHost(other)
	}
	r.requireIdleCluster()
	if slow.ID() != id && slow.Counters["membership.fenced_while_running"] > 0 {
		r.ReportViolation(simulator.Uniqueness, "%s was fenced although it was only slow", slow)
	}
	r.restoreLatencies()
}
