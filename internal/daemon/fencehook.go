package daemon

import (
	"fmt"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
	"ringlet/internal/daemon/metrics"
	"ringlet/internal/platform/fencehook"
	"ringlet/internal/protocol/membership"
)

var (
	_ = metrics.DefineFlag("fence_hook_failed", "1 if this host's last run of the fence hook failed, or did not answer for every active host.",
		func(o *api.Overview) bool { return o.FenceHook.Error != "" })
	_ = metrics.DefineGauge("fence_hook_void_members", "Members that the fence hook has reported as destroyed while they ran.",
		func(o *api.Overview) int { return o.FenceHook.VoidCount })
)

// runFenceHook implements membership.FenceHook.
func (i *instance) runFenceHook(query membership.HookQuery, done func(membership.HookResult)) {
	input := fencehook.Input{Hosts: i.describeHookHosts(query.Unreachable), ActiveHosts: i.describeHookHosts(query.Active)}
	i.environment.Counters.Increment("daemon.fence_hook_runs")
	i.goroutines.Go(func() {
		output, err := i.config.FenceHook.Run(i.lifetime, input)
		if len(output.Unanswered) > 0 {
			err = fmt.Errorf(`it must print "ID %s" for each of "active_hosts" whose machine is not destroyed, but printed nothing for %d of them, such as %q; `+
				"it gives no evidence about those", fencehook.ExistsWord, len(output.Unanswered), output.Unanswered[0].Name)
		}
		i.loop.Post(func() {
			if i.fenceHookErr = err; err != nil {
				i.environment.Counters.Increment("daemon.fence_hook_failures")
				i.logger.Warn("the fence hook failed", "path", i.config.FenceHook.Path, "error", err)
			}
			i.fenceHookRunAt = i.environment.Now()
			done(membership.HookResult{Destroyed: output.Destroyed, Existing: output.Existing})
		})
	})
}

// fenceHookErrorRetention is how long the overview lists a failed run. Most hosts run the hook
// only once in hours, and would otherwise keep the alert for that long after a repair.
const fenceHookErrorRetention = 3 * time.Minute

// reportFenceHook runs on the event loop.
func (i *instance) reportFenceHook(overview *api.Overview) {
	overview.FenceHook.VoidCount = len(i.node.Membership.ListVoidMembers())
	if i.fenceHookErr != nil && i.environment.Now()-i.fenceHookRunAt < fenceHookErrorRetention {
		overview.FenceHook.Error = i.fenceHookErr.Error()
		overview.Notices = append(overview.Notices, fmt.Sprintf("the last run of the fence hook %s failed: %v", i.config.FenceHook.Path, i.fenceHookErr))
	}
}

func (i *instance) describeHookHosts(members []*epoch.Member) []fencehook.Host {
	hosts := make([]fencehook.Host, len(members))
	for index, member := range members {
		site := i.node.Replica.Epoch(member.ID.Domain).Site
		hosts[index] = fencehook.Host{ID: member.ID.String(), Name: member.Name, Site: site, MachineID: member.MachineID, Endpoint: member.Endpoint}
	}
	return hosts
}
