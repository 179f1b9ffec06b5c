package simulator

import (
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/simulator/disk"
)

const rollbackCounter = "simulator.disk_rolled_back"

// Pause freezes the daemon, if it runs. Its machine still acknowledges packets.
func (h *Host) Pause() {
	if h.IsRunning() {
		h.Tracef("pause")
		h.pauseCount++
		h.loop.Pause()
		h.cluster.Network.UpdateLinks()
	}
}

// Resume ends a pause.
func (h *Host) Resume() {
	if h.IsPaused() {
		h.Tracef("resume")
		h.loop.Resume()
		h.cluster.Network.UpdateLinks()
	}
}

// Stall takes the processor from the daemon for duration, as a hypervisor does. Unlike Pause, it is no fault.
func (h *Host) Stall(duration time.Duration) {
	if h.IsRunning() {
		h.loop.ChargeTime(duration)
	}
}

// Crash kills the daemon, if it runs, and loses a random suffix of its unsynced
// entries. Its containers keep their addresses. Start restarts it.
func (h *Host) Crash() {
	survivorCount := 0
	if h.cluster.Random.IntN(2) == 0 {
		survivorCount = h.cluster.Random.IntN(h.Disk.CountUnsynced() + 1)
	}
	h.CrashKeeping(survivorCount)
}

// CrashKeeping is Crash in which exactly survivorCount unsynced entries survive.
func (h *Host) CrashKeeping(survivorCount int) {
	if !h.IsRunning() {
		return
	}
	h.Tracef("crash, keeping %d of %d unsynced entries", survivorCount, h.Disk.CountUnsynced())
	h.recordLastAlive()
	h.state = stopped
	h.loop.Stop()
	h.transport.Shutdown()
	h.Disk.Crash(survivorCount)
	h.commitObservations()
	h.pendingObservations = nil
}

// CutPower is Crash for the whole machine: it answers no packet until Start, and
// loses its runtime directory.
func (h *Host) CutPower() {
	if h.IsAlive() {
		h.Tracef("power off")
		h.cluster.Network.SetPower(h.Machine, false)
		h.files.hasMirror = false
		h.Crash()
	}
}

// Reboot is CutPower and Start.
func (h *Host) Reboot() {
	h.CutPower()
	h.Start()
}

// Destroy ends the identity and its containers for good, which makes evidence
// for it true. It powers the machine off, unless a Successor has it.
func (h *Host) Destroy() {
	if !h.IsDestroyed() {
		h.CutPower()
		h.Tracef("destroyed")
		h.state, h.destroyedAt = destroyed, h.cluster.Now()
		h.stopContainers()
	}
}

// Discard is Destroy that also frees the host's memory. Node becomes nil.
func (h *Host) Discard() {
	h.Destroy()
	*h = Host{Config: h.Config, Machine: h.Machine, cluster: h.cluster, state: destroyed, destroyedAt: h.destroyedAt}
}

// WipeDisk reboots the machine with an empty data directory and returns the
// Successor. The old containers keep their addresses until h.Destroy.
func (h *Host) WipeDisk() *Host {
	if h.IsAlive() {
		h.CutPower()
		h.Tracef("disk wiped")
		h.state = abandoned
		h.Successor = h.cluster.addHostOnMachine(h.Machine, h.Config)
	}
	return h.Successor
}

// RestoreDisk boots the machine, also a destroyed one, from an image of its
// disk. Only a peer can detect that. The running containers end.
func (h *Host) RestoreDisk(image disk.Image) {
	h.CutPower()
	h.Tracef("disk rolled back")
	h.Counters.Increment(rollbackCounter)
	h.stopContainers()
	h.Disk.RestoreImage(image)
	h.state, h.isRolledBack = stopped, true
	h.Start()
}

func (h *Host) wasEverRolledBack() bool { return h.Counters[rollbackCounter] > 0 }

func (h *Host) stopContainers() {
	clear(h.containers)
	clear(h.released)
	h.updateLedger(new(block.Set), new(block.Set))
}

// BreakDisk makes every write and fsync fail, as on a full disk.
func (h *Host) BreakDisk() {
	h.Tracef("disk broken")
	h.Disk.SetBroken(true)
}

// HangDisk makes every fsync block, as on a frozen file system.
func (h *Host) HangDisk() {
	h.Tracef("disk hung")
	h.Disk.SetHung(true)
}

// RepairDisk undoes BreakDisk and HangDisk.
func (h *Host) RepairDisk() {
	if h.Disk.IsHung() {
		h.Tracef("disk resumed")
		h.Disk.SetHung(false)
	}
	if h.Disk.IsBroken() {
		h.Tracef("disk repaired")
		h.Disk.SetBroken(false)
	}
}
