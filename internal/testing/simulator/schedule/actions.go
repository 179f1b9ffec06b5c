package schedule

import (
	"time"

	"ringlet/internal/core/messaging"
	"ringlet/internal/testing/simulator"
)

// action is one kind of request or fault. Its name is also its counter.
type action struct {
	name   string
	weight int
	apply  func(*run)
}

const (
	burstAction = "schedule.burst"
	initAction  = "schedule.init"
)

var allActions = []action{
	{burstAction, 6, (*run).allocateBurst},
	{"schedule.release", 5, (*run).releaseContainers},
	{"schedule.repeat_allocation", 1, (*run).repeatAllocation},
	{"schedule.claim", 2, (*run).claimAddress},

	{"schedule.crash", 3, func(r *run) { r.interruptHost((*simulator.Host).Crash, (*simulator.Host).Start) }},
	{"schedule.power_loss", 2, func(r *run) { r.interruptHost((*simulator.Host).CutPower, (*simulator.Host).Start) }},
	{"schedule.long_power_loss", 1, (*run).cutPowerForLong},
	{"schedule.pause", 3, func(r *run) { r.interruptHost((*simulator.Host).Pause, (*simulator.Host).Resume) }},
	{"schedule.reboot_all", 1, (*run).rebootAll},
	{"schedule.clock_rate", 1, (*run).changeClockRate},
	{"schedule.destroy", 2, func(r *run) { r.destroyHost(r.drawHost()) }},
	{"schedule.hide_grant", 2, (*run).hideGrant},
	{"schedule.interrupt_transfer", 2, (*run).interruptTransfer},

	{"schedule.isolate", 3, func(r *run) { r.ReplaceCuts(func() { r.Isolate(r.drawHost()) }) }},
	{"schedule.partition", 2, func(r *run) { r.ReplaceCuts(func() { r.Isolate(r.drawGroup()...) }) }},
	{"schedule.site_split", 2, func(r *run) { r.IsolateSite(r.drawHost().Config.Site) }},
	{"schedule.one_way_cut", 1, func(r *run) { r.CutOneWay(r.drawGroup(), r.drawGroup()) }},
	{"schedule.partial_cut", 1, func(r *run) { r.Partition(r.drawGroup(), r.drawGroup()) }},
	{"schedule.flapping_cut", 1, (*run).startFlapping},
	{"schedule.delay", 1, (*run).delayPackets},
	{"schedule.trap_messages", 3, (*run).trapMessages},
	{"schedule.heal", 4, func(r *run) { r.Heal() }},

	{"schedule.failed_fsync", 1, (*run).breakDisk},
	{"schedule.hung_fsync", 1, func(r *run) { r.interruptHost((*simulator.Host).HangDisk, (*simulator.Host).RepairDisk) }},
	{"schedule.snapshot", 2, func(r *run) { r.drawHost().Disk.RequestSnapshot() }},
	{"schedule.empty_disk", 1, (*run).wipeDisk},
	{"schedule.copy_disk", 1, (*run).copyDisk},

	{"schedule.raise_version", 1, func(r *run) { r.drawHost().RaiseVersion() }},
	{"schedule.add_block", 1, (*run).addBlock},
	{"schedule.reserve", 1, (*run).changeReservation},
	{"schedule.enable_ipv6", 1, (*run).enableIPv6},

	{"schedule.join", 2, (*run).joinHost},
	{"schedule.leave", 1, (*run).leaveHost},
	{"schedule.reinstall", 2, (*run).reinstallMachine},
	{"schedule.evidence", 3, func(r *run) { r.declareEvidence(r.drawHost()) }},
	{initAction, 1, func(r *run) { r.drawHost().Init() }},
	{"schedule.recover", 3, (*run).recoverAmongFaults},
	{"schedule.close_by_mistake", 1, (*run).closeByMistake},
	{"schedule.lose_site", 1, (*run).loseSiteUnderChurn},
	{"schedule.lose_quorum", 1, (*run).loseQuorumDuringRepair},
	{"schedule.empty_site", 1, (*run).emptySite},
}

// allocateBurst asks for more than the host has, so that space must move.
func (r *run) allocateBurst() {
	host := r.drawHost()
	if !host.IsRunning() {
		return
	}
	for range min(host.Node.Allocator.Counts().Free, 12) + r.Random.IntN(3) {
		host.AllocateNext()
	}
	if r.Random.IntN(3) > 0 {
		r.scheduleUndo(func() { host.ReleaseAll() })
	}
}

func (r *run) releaseContainers() {
	host := r.drawHost()
	for _, id := range host.ListContainers() {
		if r.Random.IntN(3) > 0 {
			host.Release(id)
		}
	}
}

func (r *run) claimAddress() { r.drawHost().Claim(r.Random.Uint32N(r.Block.Size())) }

func (r *run) repeatAllocation() {
	if host := r.drawHost(); host.CountContainers() > 0 {
		host.Allocate(drawElement(r, host.ListContainers()))
	}
}

// scheduleUndo runs undo after a random time, unless the faults have ended by then.
func (r *run) scheduleUndo(undo func()) {
	r.AfterFunc(r.drawDuration(r.maxGap/30, 4*r.maxGap), func() {
		if !r.isHealed {
			undo()
		}
	})
}

func (r *run) interruptHost(interrupt, restore func(*simulator.Host)) {
	host := r.drawHost()
	interrupt(host)
	if r.Random.IntN(4) == 0 {
		restore(host)
	} else {
		r.scheduleUndo(func() { restore(host) })
	}
}

func (r *run) rebootAll() {
	for _, host := range r.Hosts {
		host.Reboot()
	}
}

func (r *run) changeClockRate() {
	host := r.drawHost()
	host.ClockRate = drawChoice(r.Random, 0.05, 0.5, 0.9, 1.1, 2, 10)
	host.Crash()
	host.Start()
}

// isRemovable reports whether host may disappear. Until the cluster is founded
// every machine must stay, because init needs all seeds.
func (r *run) isRemovable(host *simulator.Host) bool {
	return host != r.survivor && !r.isFirstSeed(host) && r.isFounded
}

func (r *run) destroyHost(host *simulator.Host) {
	if r.isRemovable(host) {
		host.Destroy()
		r.hasLostHosts = true
		r.scheduleUndo(func() { r.declareEvidence(r.drawHost()) })
	}
}

func (r *run) drawGroup() []*simulator.Host {
	return r.FilterHosts(func(host *simulator.Host) bool { return host.IsAlive() && r.Random.IntN(2) == 0 })
}

func (r *run) startFlapping() {
	group, period := r.drawGroup(), r.drawDuration(50*time.Millisecond, 4*time.Second)
	for index := range 6 {
		r.AfterFunc(time.Duration(index)*period, func() {
			if index%2 == 0 && !r.isHealed {
				r.Isolate(group...)
			} else {
				r.Heal()
			}
		})
	}
}

func (r *run) delayPackets() {
	host := r.drawHost()
	host.Machine.ExtraDelay = r.drawDuration(5*time.Millisecond, time.Second)
	host.Tracef("delay packets by %v", host.Machine.ExtraDelay)
	r.scheduleUndo(func() { host.Machine.ExtraDelay = 0 })
}

func (r *run) breakDisk() {
	r.interruptHost((*simulator.Host).BreakDisk, (*simulator.Host).RepairDisk)
}

func (r *run) wipeDisk() {
	if host := r.drawHost(); host != r.survivor {
		if r.isFirstSeed(host) {
			// Only --cluster-id keeps init on seeds that are empty and cut off from founding again.
			host.Config.ClusterID = r.survivor.Node.Replica.Genesis().Cluster
		}
		host.WipeDisk()
		r.hasLostHosts = true
		r.scheduleUndo(host.Destroy)
	}
}

func (r *run) copyDisk() {
	host := r.drawHost()
	host.Tracef("copy the disk image")
	r.images[host] = host.Disk.CopyImage()
}

func (r *run) joinHost() { r.joinSite(drawElement(r, r.sites)) }

func (r *run) joinSite(site string) {
	if len(r.FilterHosts((*simulator.Host).IsAlive)) < maxHostCount {
		host := r.AddHost(site)
		r.configureHost(host)
		r.AfterFunc(0, func() { host.AllocateNext() })
	}
}

func (r *run) leaveHost() {
	if host := r.drawHost(); r.isRemovable(host) {
		if r.Random.IntN(8) > 0 {
			host.ReleaseAll()
		}
		if leave := host.Leave(); r.Random.IntN(8) == 0 {
			r.dropHandoverProposals(host, leave.IsRunning)
		}
	}
}

// dropHandoverProposals keeps every peer from consenting to take the space of host, so that its drain fails.
func (r *run) dropHandoverProposals(host *simulator.Host, isLeaving func() bool) {
	previous := r.InterceptMessage
	r.InterceptMessage = func(message *simulator.Message) {
		if message.From != host || message.Kind != messaging.KindHandoverProposal {
			message.Deliver()
		}
	}
	r.RunUntil(time.Minute, func() bool { return !isLeaving() })
	r.InterceptMessage = previous
}
