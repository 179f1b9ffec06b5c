package schedule

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/paxos"
	"ringlet/internal/testing/simulator"
)

func (r *run) collectAliveNodes() paxos.NodeSet {
	alive := make(paxos.NodeSet)
	for _, other := range r.Hosts {
		if other.IsAlive() && other.Node != nil {
			alive[other.Node.Peer().Node] = true
		}
	}
	return alive
}

// hasLostQuorum reports whether the hosts that are alive cannot poll some epoch of host.
func (r *run) hasLostQuorum(host *simulator.Host) bool {
	alive := r.collectAliveNodes()
	return slices.ContainsFunc(host.Node.Replica.Epochs(), func(newest *epoch.Epoch) bool { return !newest.IsPollQuorum(alive) })
}

// hasLostSiteQuorum reports whether the hosts that are alive are too few to confirm each other in the site of host.
// It does not ask the verifier, because the operator would then excuse one that is too strict.
func (r *run) hasLostSiteQuorum(host *simulator.Host) bool {
	alive, margin := r.collectAliveNodes(), 0
	for _, newest := range host.Node.Replica.ListSiteEpochs(host.Config.Site) {
		unfenced := slices.DeleteFunc(slices.Clone(newest.Members), func(member *epoch.Member) bool { return member.State == epoch.Fenced })
		if weight := max(1, len(unfenced)); newest.IsNominalMajority(alive) {
			margin += weight
		} else {
			margin -= weight
		}
	}
	return margin <= 0
}

// isStalledByGap reports whether an epoch of host has a gap that no host can close, and has
// retired every fenced member that the gap does not block.
func (r *run) isStalledByGap(host *simulator.Host) bool {
	alive := r.collectAliveNodes()
	return slices.ContainsFunc(host.Node.Replica.Epochs(), func(newest *epoch.Epoch) bool {
		isBlocked := newest.FindMembersBlockedByGap()
		return !newest.CanCloseGaps(alive) && !slices.ContainsFunc(newest.Members, func(member *epoch.Member) bool {
			return member.State == epoch.Fenced && !isBlocked[member.ID]
		})
	})
}

// needsRecovery reports whether the operator of host runs recover. Orderly departures
// must keep every quorum, so a lost one counts only after hosts have vanished.
func (r *run) needsRecovery(host *simulator.Host) bool {
	return host.Node.Replica.HasUnreleasedClosure() || (r.hasLostHosts && (r.hasLostQuorum(host) || (r.hasStalledAtGap && r.isStalledByGap(host))))
}

// startRecovery runs recover with a true inventory, which is safe at any time and on any host.
func (r *run) startRecovery(host *simulator.Host, timeout time.Duration) {
	listMachines := drawChoice(r.Random, r.ListMachines, r.ListMachinesWithIdentities)
	host.RecoverWith(simulator.RecoverOptions{ListMachines: listMachines, IsForced: r.Random.IntN(2) == 0, Timeout: timeout})
}

func (r *run) recoverAmongFaults() {
	r.startRecovery(r.drawHost(), r.drawDuration(time.Second, 4*operatorInterval))
}

// closeByMistake closes the domains across a cut, which keep their quorums and go on deciding.
func (r *run) closeByMistake() {
	if r.Random.IntN(2) == 0 {
		r.IsolateSite(r.drawHost().Config.Site)
	}
	// A founded domain has one voter, which may leave or vanish before a second joins.
	r.hasLostHosts = true
	r.drawHost().CloseUnreachableDomains()
}

// loseSiteUnderChurn cuts a site off, lets it go on alone, and destroys its quorum or all of it. It then
// recovers, while hosts of all sites allocate, join, leave, restart and vanish.
func (r *run) loseSiteUnderChurn() {
	member := r.drawHost()
	if r.focus = nil; member.ID().IsZero() {
		return
	}
	initial := member.Node.Replica.Epoch(member.ID().Domain)
	if r.Random.IntN(2) == 0 {
		r.IsolateSite(member.Config.Site)
	}
	r.applyChurn(r.Random.IntN(4))
	r.destroyVoters(cmp.Or(member.Node.Replica.Epoch(initial.Domain), initial))
	if r.Random.IntN(3) == 0 {
		for _, host := range r.FilterHosts(func(host *simulator.Host) bool { return host.Config.Site == member.Config.Site }) {
			r.destroyHost(host)
		}
	}
	r.scheduleUndo(r.Heal)
	for range 1 + r.Random.IntN(3) {
		r.recoverAmongFaults()
		r.applyChurn(2 + r.Random.IntN(6))
	}
}

// joinNamesake is joinHost, but the new host takes the name of a stopped one, if there is any.
func (r *run) joinNamesake() {
	stopped := r.FilterHosts(func(host *simulator.Host) bool { return host.IsAlive() && !host.IsRunning() })
	hostCount := len(r.Hosts)
	if r.joinHost(); len(r.Hosts) > hostCount && len(stopped) > 0 {
		r.Hosts[hostCount].Config.Name = stopped[0].Config.Name
	}
}

func (r *run) applyChurn(actionCount int) {
	for range actionCount {
		drawChoice(r.Random, r.allocateBurst, r.allocateBurst, r.allocateBurst, r.releaseContainers, r.joinHost, r.joinNamesake, r.leaveHost,
			func() { r.interruptHost((*simulator.Host).CutPower, (*simulator.Host).Start) },
			func() { r.destroyHost(r.drawHost()) })()
		r.RunFor(r.drawDuration(20*time.Millisecond, 5*time.Second))
	}
}
