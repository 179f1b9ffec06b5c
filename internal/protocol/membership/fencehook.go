package membership

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

const (
	// primaryCallerCount is the number of a domain's voters that call the hook at once.
	primaryCallerCount = 2
	// A primary caller backs off from initialHookDelay to maxHookDelay.
	initialHookDelay = time.Second
	maxHookDelay     = 8 * time.Second
	// hookDelayPerMember sets the interval of every other member, so that together
	// they call at a constant rate. They matter if only some hosts have a working hook.
	hookDelayPerMember = 5 * time.Second
)

// FenceHook asks the inventory which of hosts are destroyed. It must call done
// exactly once, on the event loop, with no identities after a failure.
type FenceHook = func(hosts []*epoch.Member, done func(destroyed []hostid.ID))

type hookCaller struct {
	domainScope
	identity   *identityKeeper
	storage    *storageWatch
	machineIDs *machineIDIndex
	domains    *domainTable

	fenceHook *FenceHook
	task      *env.Task
	isCalling bool
	// suspended holds the rows that the hook is asked about, for the callCount-th time.
	suspended []*epoch.Member
	callCount int
}

// scheduleFenceHook restarts the back-off if a new epoch has changed the suspended members.
func (h *hookCaller) scheduleFenceHook() {
	var suspended []*epoch.Member
	if newest := h.getNewestEpoch(); *h.fenceHook != nil && (h.isVoter() || newest.HasState(h.identity.getAdmittedID(), epoch.Active)) {
		suspended = slices.DeleteFunc(listMembersInState(newest, epoch.Suspended), func(member *epoch.Member) bool { return !h.machineIDs.isIdentifiable(member) })
	}
	if !slices.Equal(suspended, h.suspended) {
		h.suspended, h.callCount = suspended, 0
	}
	h.scheduleHookCall()
}

func (h *hookCaller) scheduleHookCall() {
	if len(h.suspended) == 0 || h.isCalling {
		h.task.Cancel()
		return
	}
	newest := h.getNewestEpoch()
	switch rank := newest.Voters.Index(h.self.Node); {
	case rank < 0 || rank >= primaryCallerCount:
		if !h.task.IsScheduled() {
			h.task.Reschedule(initialHookDelay + h.drawDelay(hookDelayPerMember*time.Duration(len(newest.Members))))
		}
	case h.callCount == 0:
		h.task.ScheduleWithin(initialHookDelay * time.Duration(rank))
	default:
		h.task.ScheduleWithin(h.environment.AddJitter(computeBackoff(initialHookDelay, h.callCount-1, maxHookDelay)))
	}
}

func (h *hookCaller) runFenceHook() {
	asked := h.suspended
	h.isCalling = true
	h.callCount++
	h.countEvent("fence_hook_called")
	(*h.fenceHook)(slices.Clone(asked), func(destroyed []hostid.ID) {
		h.isCalling = false
		for _, member := range asked {
			if slices.Contains(destroyed, member.ID) && h.machineIDs.isIdentifiable(member) && !h.storage.hasFailedStorage(member.ID.Node) {
				h.countEvent("fence_hook_evidence")
				h.domains.declareDestroyed(member.ID)
			}
		}
		h.scheduleHookCall()
	})
}
