package claims

import (
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// withdrawalCheckInterval is also the least time that a round gets to update the epoch, which needs no flood.
	withdrawalCheckInterval = 5 * time.Second
	// withdrawalRepeatInterval lets a withdrawal outlast the loss of one repetition.
	withdrawalRepeatInterval = ownership.WithdrawalLifetime / 3
)

// withdrawer tells the fleet which of the host's listed unowned addresses it no longer has, while no round
// records that. It floods, because the addresses can move to any host.
type withdrawer struct {
	host *transfer.Host
	task *env.Task
	// previous is the result of the latest check, and sent the withdrawal that left at sentAt.
	previous, sent ownership.Withdrawal
	sentAt         time.Duration
}

func startWithdrawer(host *transfer.Host) {
	w := &withdrawer{host: host, sentAt: env.DistantPast}
	w.task = env.NewTask(host, w.checkEntry)
	host.State.Subscribe(func(change replica.Change) {
		if change.Epoch != nil {
			w.scheduleCheck()
		}
	})
	host.Member.Subscribe(w.scheduleCheck)
	w.scheduleCheck()
}

// collectListed returns the host's entry in its domain's newest epoch, and that epoch's number.
func (w *withdrawer) collectListed() (listed *block.Set, epochNumber uint32) {
	self := w.host.Member.Self()
	if newest := w.host.State.Epoch(self.Domain); newest != nil {
		return newest.CollectUnowned(self), newest.Number
	}
	return block.NewSet(), 0
}

func (w *withdrawer) scheduleCheck() {
	if listed, _ := w.collectListed(); !listed.IsEmpty() {
		w.task.ScheduleWithin(withdrawalCheckInterval)
	}
}

func (w *withdrawer) checkEntry() {
	defer w.scheduleCheck()
	listed, epochNumber := w.collectListed()
	// An address that the host owns may have a container, which its entry protects from a takeover.
	unused := listed.CopyDifference(w.host.Allocator.CollectUnowned(listed)).CopyDifference(w.host.Allocator.CopySpace().Owned)
	current := ownership.Withdrawal{Holder: w.host.Member.Self(), EpochNumber: epochNumber, Offsets: unused.ToArray()}
	isOverdue := w.previous.EpochNumber == epochNumber && len(w.previous.Offsets) > 0
	w.previous = current
	if w.sent.EpochNumber == 0 {
		// An earlier process may have withdrawn any of them.
		w.sent.EpochNumber, w.sent.Offsets = epochNumber, listed.ToArray()
	} else if w.sent.EpochNumber != epochNumber {
		w.sent.Offsets = nil
	}
	isRepetitionDue := len(current.Offsets) > 0 && w.host.Now()-w.sentAt >= withdrawalRepeatInterval
	needsCorrection := slices.ContainsFunc(w.sent.Offsets, func(offset block.Offset) bool { return !unused.Contains(offset) })
	isDue := needsCorrection || (isOverdue && (isRepetitionDue || !slices.Equal(current.Offsets, w.sent.Offsets)))
	if isDue && w.host.IsEligible() && w.host.Network.DrawFloodDelay() == 0 {
		w.sent, w.sentAt = current, w.host.Now()
		w.host.Counters.Increment("claims.withdrawals_sent")
		w.host.Network.Broadcast(messaging.Fleet, messaging.KindClaimReply, claimReply{Withdrawal: &current})
	}
}
