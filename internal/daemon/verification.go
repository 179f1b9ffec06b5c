package daemon

import (
	"time"

	"ringlet/internal/api"
	"ringlet/internal/platform/wakeup"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/protocol/view"
	"ringlet/internal/runtime/cni/spool"
	"ringlet/internal/runtime/savedstate"
)

// maxPhaseChangeCount bounds the calls of saveProgress in one process: two for the phase Blocked, and one for each other.
const maxPhaseChangeCount = 4

func readClocks() (now time.Time, uptime time.Duration) { return time.Now(), spool.ReadUptime() }

// saveProgress runs on the event loop.
func (i *instance) saveProgress(progress verification.Progress) {
	if progress.Phase.AllowsAllocation() {
		i.store.SaveProgress(progress)
	}
	if progress.Phase.AllowsAllocation() || !progress.IsRecent {
		i.allocationUpdates <- progress.Phase.AllowsAllocation()
		i.startLastAlive.Do(func() { i.goroutines.Go(i.recordLastAlive) })
	}
	if progress.Phase != verification.Confirmed {
		i.logger.Warn("no peer has confirmed the state since the reboot", "phase", progress.Phase)
	}
	if !wakeup.IsClosed(i.verified) {
		close(i.verified)
	}
}

func (i *instance) recordLastAlive() {
	i.store.RecordLastAlive(i.lifetime, i.advertised.Endpoint, i.advertised.LacksAddress, i.allocationUpdates)
}

// awaitVerification delays a query whose answer a stale state would falsify.
func (i *instance) awaitVerification() error {
	_, err := awaitLoop(i, queryTimeout, func(done func(api.Empty, error)) {
		i.node.AwaitVerification(i.loop.Now()+refill.RequestTimeout, func(err error) { done(api.Empty{}, err) })
	})
	if i.node.IsStale() {
		return savedstate.ErrClosed
	}
	return view.ConvertRequestError(err)
}

func (i *instance) confirmState(api.Empty) (api.Empty, error) {
	return runOperation(i, func(done func(api.Empty, error)) {
		i.logger.Warn("the operator confirms the state", "phase", i.node.Verifier.Progress().Phase)
		done(api.Empty{}, i.node.ConfirmState())
	})
}
