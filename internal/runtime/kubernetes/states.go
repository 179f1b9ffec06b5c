package kubernetes

import (
	"context"
	"fmt"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/runtime/kubernetes/nodefs"
)

// state is what the agent is doing. docs/internals/kubernetes.md has a diagram.
type state string

const (
	stateLoadingSettings state = "loading-settings"
	stateAwaitingRecord  state = "awaiting-record"
	stateAcquiringLock   state = "acquiring-lock"
	stateCheckingUpgrade state = "checking-upgrade"
	stateHalted          state = "halted"
	stateDeferring       state = "deferring"
	stateYielded         state = "yielded"
	stateRemounting      state = "remounting"
	stateAwaitingDisk    state = "awaiting-disk"
	stateRunning         state = "running"
	stateResetting       state = "resetting"
	stateDeparted        state = "departed"
	// stateHolding is transient: it selects the state of a pod that has the lock.
	stateHolding state = "holding"
)

// stateRule describes one state.
type stateRule struct {
	// run does the state's work, and returns the next state. Once ctx has ended, it returns any.
	run func(a *agent, ctx context.Context) (state, error)
	// needsLock means that the pod has the daemon's lock when it enters the state.
	needsLock bool
	// permitsFallback means that the pod may enter the state while its fallback runs.
	permitsFallback bool
	// successors lists the states that may follow, apart from outdatedStates.
	successors []state
}

// outdatedStates may follow any state, because the node's directories can change at any time.
var outdatedStates = []state{stateRemounting, stateLoadingSettings}

var stateRules = map[state]stateRule{
	stateLoadingSettings: {run: (*agent).loadSettings, successors: []state{stateAwaitingRecord}},
	stateAwaitingRecord:  {run: (*agent).waitForRecord, successors: []state{stateAcquiringLock}},
	stateAcquiringLock:   {run: (*agent).acquireLock, successors: []state{stateHolding, stateCheckingUpgrade}},
	stateCheckingUpgrade: {
		run: (*agent).attemptUpgrade, permitsFallback: true, successors: []state{stateHolding, stateHalted},
	},
	stateHalted:     {run: (*agent).serveFallback, permitsFallback: true, successors: []state{stateCheckingUpgrade}},
	stateDeferring:  {run: (*agent).deferToOtherPod, successors: []state{stateHolding, stateAcquiringLock}},
	stateYielded:    {run: (*agent).yieldToSuccessor, successors: []state{stateHolding, stateDeferring}},
	stateRemounting: {run: (*agent).renewMounts, successors: []state{stateHolding, stateAcquiringLock, stateYielded}},
	stateHolding: {
		run: (*agent).selectHolderState, needsLock: true,
		successors: []state{stateYielded, stateResetting, stateDeparted, stateAwaitingDisk, stateRunning},
	},
	stateAwaitingDisk: {run: (*agent).waitForDisk, needsLock: true, successors: []state{stateHolding}},
	stateDeparted:     {run: (*agent).stayDeparted, needsLock: true, successors: []state{stateHolding}},
	stateResetting:    {run: (*agent).resetHost, needsLock: true, successors: []state{stateHolding}},
	stateRunning: {
		run: (*agent).runDaemon, needsLock: true,
		successors: []state{stateHolding, stateResetting, stateHalted, stateDeferring},
	},
}

// runStates returns nil once ctx has ended.
func (a *agent) runStates(ctx context.Context) error {
	current, logged := stateLoadingSettings, state("")
	for {
		if current != logged && current != stateHolding {
			a.Logger.Info("the agent has a new state", "state", current)
			logged = current
		}
		next, err := stateRules[current].run(a, ctx)
		if err != nil || ctx.Err() != nil {
			return err
		}
		if !stateRules[next].permitsFallback {
			a.stopFallback()
		}
		// Without the lock, another program may replace the state.
		a.isJoining = a.isJoining && stateRules[next].needsLock
		isPermitted := slices.Contains(stateRules[current].successors, next) || slices.Contains(outdatedStates, next)
		if !isPermitted || (stateRules[next].needsLock && !a.lock.IsHeld()) {
			panic(fmt.Sprintf("invalid transition from %q to %q; the lock is held: %t", current, next, a.lock.IsHeld()))
		}
		current = next
	}
}

// findOutdatedState returns the element of outdatedStates that must precede any daemon, or "".
func (a *agent) findOutdatedState() state {
	switch {
	case a.mounts.HasStaleMount() || a.lock.IsUnlinked():
		return stateRemounting
	case a.hasReplacedSettings():
		return stateLoadingSettings
	}
	return ""
}

func (a *agent) selectHolderState(context.Context) (state, error) {
	switch outdated := a.findOutdatedState(); {
	case outdated != "":
		return outdated, nil
	case a.lock.IsRequested():
		return stateYielded, nil
	case a.hasLeft() && nodefs.HasMarker(a.options.getSiteChangePath()):
		return stateResetting, nil
	case a.hasLeft():
		return stateDeparted, nil
	case a.mounts.CheckDataDisk(a.options.getDataDiskPath()) != nil:
		return stateAwaitingDisk, nil
	}
	return stateRunning, nil
}

func (a *agent) hasLeft() bool {
	return api.HasLeft(a.options.dataDirectory, a.options.runtimeDirectory)
}
