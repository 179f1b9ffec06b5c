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

// SetFenceHook sets the fence hook, before Start. The host calls it, one call at
// a time, for the suspended members of its own domain.
func (m *Membership) SetFenceHook(hook FenceHook) { m.fenceHook = hook }

type hookState struct {
	task      *env.Task
	isCalling bool
	// suspended holds the rows that the hook is asked about, for the callCount-th time.
	suspended []*epoch.Member
	callCount int
}

// scheduleFenceHook restarts the back-off if a new epoch has changed the suspended members.
func (d *domain) scheduleFenceHook() {
	var suspended []*epoch.Member
	if newest := d.getNewestEpoch(); d.fenceHook != nil && (d.isVoter() || newest.HasState(d.Self(), epoch.Active)) {
		// A row that a recovery has inferred names no machine, which an inventory could report as deleted.
		suspended = slices.DeleteFunc(listMembersInState(newest, epoch.Suspended), func(member *epoch.Member) bool { return member.Name == "" })
	}
	if !slices.Equal(suspended, d.hook.suspended) {
		d.hook.suspended, d.hook.callCount = suspended, 0
	}
	d.scheduleHookCall()
}

func (d *domain) scheduleHookCall() {
	if len(d.hook.suspended) == 0 || d.hook.isCalling {
		d.hook.task.Cancel()
		return
	}
	newest := d.getNewestEpoch()
	switch rank := newest.Voters.Index(d.self.Node); {
	case rank < 0 || rank >= primaryCallerCount:
		if !d.hook.task.IsScheduled() {
			d.hook.task.Reschedule(initialHookDelay + d.drawDelay(hookDelayPerMember*time.Duration(len(newest.Members))))
		}
	case d.hook.callCount == 0:
		d.hook.task.ScheduleWithin(initialHookDelay * time.Duration(rank))
	default:
		d.hook.task.ScheduleWithin(d.environment.AddJitter(computeBackoff(initialHookDelay, d.hook.callCount-1, maxHookDelay)))
	}
}

func (d *domain) runFenceHook() {
	asked := d.hook.suspended
	d.hook.isCalling = true
	d.hook.callCount++
	d.countEvent("fence_hook_called")
	d.fenceHook(slices.Clone(asked), func(destroyed []hostid.ID) {
		d.hook.isCalling = false
		for _, member := range asked {
			if slices.Contains(destroyed, member.ID) {
				d.countEvent("fence_hook_evidence")
				d.declareDestroyed(member.ID)
			}
		}
		d.scheduleHookCall()
	})
}
