package simulator

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/simulator/disk"
)

// bootState is what the daemon keeps in files beside the log.
type bootState struct {
	// progress is in the runtime directory. It is nil until the host allocates in this boot.
	progress     *verification.Progress
	lastAlive    time.Time
	lastEndpoint string
	// bootedAt is a time of the simulation.
	bootedAt, clockOffset time.Duration
}

func (c *Cluster) getWallTime() time.Time { return time.Unix(1_000_000_000, 0).Add(c.Now()) }

func (h *Host) loadProgress() verification.Progress {
	if h.boot.progress != nil {
		progress := *h.boot.progress
		_, progress.Uptime = h.readClocks()
		return progress
	}
	h.boot.bootedAt = h.cluster.Now()
	if !h.cluster.Options.HasFastBoot {
		h.boot.bootedAt -= verification.MaxSpreadDuration
	}
	now, uptime := h.readClocks()
	return verification.BeginBoot(now, h.boot.lastAlive, h.boot.lastEndpoint, uptime)
}

func (h *Host) readClocks() (now time.Time, uptime time.Duration) {
	return h.cluster.getWallTime().Add(h.boot.clockOffset), h.cluster.Now() - h.boot.bootedAt
}

// SetClockOffset makes the wall clock by which the host measures its downtime wrong by offset.
func (h *Host) SetClockOffset(offset time.Duration) { h.boot.clockOffset = offset }

func (h *Host) saveProgress(progress verification.Progress) {
	if progress.Phase.AllowsAllocation() {
		h.boot.progress = &progress
	} else if !progress.IsRecent {
		// The daemon's file long-downtime has this effect.
		if h.boot.lastAlive = (time.Time{}); h.boot.progress != nil {
			h.boot.progress.IsRecent = false
		}
	}
}

func (h *Host) recordLastAlive() {
	if h.IsRunning() && h.Node.Verifier.Progress().Phase.AllowsAllocation() {
		h.boot.lastAlive, h.boot.lastEndpoint = h.cluster.getWallTime(), h.Node.Peer().Endpoint
	}
}

// ConfirmState runs `ringlet confirm-state`.
func (h *Host) ConfirmState() *Call[struct{}] {
	return startCall(h, "confirm-state", func(call *Call[struct{}]) { call.sendDurableReply(struct{}{}, h.Node.ConfirmState()) })
}

// AgeDisk makes the next boot of a stopped host follow a long downtime.
func (h *Host) AgeDisk() {
	h.Tracef("the disk's last use is long ago")
	h.boot.lastAlive = h.cluster.getWallTime().Add(-verification.MaxDowntime)
}

// RestoreOldDisk is RestoreDisk for an image that is older than verification.MaxDowntime.
func (h *Host) RestoreOldDisk(image disk.Image) {
	h.CutPower()
	h.AgeDisk()
	h.RestoreDisk(image)
}

// Clone boots a new machine of the same site and machine ID from a recent image of
// the host's disk. Its daemon starts when the simulation next runs.
func (h *Host) Clone(image disk.Image) *Host {
	clone := h.cluster.AddHost(h.Config.Site)
	clone.Tracef("cloned from %s", h)
	clone.Config.MachineID, clone.Config.Seeds = h.Config.MachineID, h.Config.Seeds
	clone.Counters.Increment(rollbackCounter)
	// New containers have new IDs. An ID of the image is a repeated request, which is answered after verification.PeerTimeout.
	clone.requestCount = h.requestCount
	clone.Disk.RestoreImage(image)
	clone.isRolledBack, clone.boot = true, bootState{lastAlive: h.cluster.getWallTime(), lastEndpoint: h.Config.Endpoint}
	return clone
}

// CloneWithoutReboot is Clone for a copy of the running machine, which has its runtime directory too.
func (h *Host) CloneWithoutReboot() *Host {
	clone := h.Clone(h.Disk.CopyImage())
	clone.boot.progress, clone.boot.bootedAt, clone.files.hasMirror = h.boot.progress, h.boot.bootedAt, h.files.hasMirror
	return clone
}

// Reinstall destroys the host, and boots its machine with an empty disk.
func (h *Host) Reinstall() *Host {
	h.Destroy()
	h.Successor = h.cluster.addHostOnMachine(h.Machine, h.Config)
	return h.Successor
}

// ReadReplica returns the replica that image holds.
func (c *Cluster) ReadReplica(image disk.Image) *replica.Replica {
	var copied disk.Disk
	copied.RestoreImage(image)
	state := replica.New(c.Block, env.NewLog(&copied))
	err := copied.Open(disk.Process{}, func(kind env.EntryKind, payload []byte) error {
		if kind&env.ComponentMask != env.ReplicaEntries {
			return nil
		}
		return state.Restore(kind, payload)
	})
	if err != nil {
		c.ReportViolation(Durability, "an image cannot be replayed: %v", err)
	}
	return state
}
