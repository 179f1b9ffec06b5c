// Package fencing runs the operator's fence hook for package membership, and reports its failures.
package fencing

import (
	"context"
	"fmt"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/platform/fencehook"
	"ringlet/internal/protocol/membership"
	"ringlet/internal/protocol/node"
)

// Runner belongs to the event loop.
type Runner struct {
	lifetime        context.Context
	hook            fencehook.Hook
	environment     *env.Environment
	node            *node.Node
	runInBackground func(work, done func())
	// lastErr is the result of the last run, at lastRunAt.
	lastErr   error
	lastRunAt time.Duration
}

// NewRunner gives host the hook, unless its Path is empty. runInBackground
// must run work on another goroutine, and then done on the event loop.
func NewRunner(
	lifetime context.Context, hook fencehook.Hook, environment *env.Environment, host *node.Node,
	runInBackground func(work, done func()),
) *Runner {
	r := &Runner{lifetime: lifetime, hook: hook, environment: environment, node: host, runInBackground: runInBackground}
	if hook.Path != "" {
		host.Membership.SetFenceHook(r.RunHook)
	}
	return r
}

// RunHook implements membership.FenceHook.
func (r *Runner) RunHook(query membership.HookQuery, done func(membership.HookResult)) {
	input := fencehook.Input{Hosts: r.describeHookHosts(query.Unreachable), ActiveHosts: r.describeHookHosts(query.Active)}
	r.environment.Counters.Increment("daemon.fence_hook_runs")
	var output fencehook.Output
	var err error
	r.runInBackground(func() { output, err = r.hook.Run(r.lifetime, input) }, func() {
		if len(output.Unanswered) > 0 {
			err = fmt.Errorf(`it must print "ID %s" for each of "active_hosts" whose machine is not destroyed, but printed nothing for %d of them, such as %q; `+
				"it gives no evidence about those", fencehook.ExistsWord, len(output.Unanswered), output.Unanswered[0].Name)
		}
		r.lastErr, r.lastRunAt = err, r.environment.Now()
		if err != nil {
			r.environment.Counters.Increment("daemon.fence_hook_failures")
			r.environment.Logger.Warn("the fence hook failed", "path", r.hook.Path, "error", err)
		}
		done(membership.HookResult{Destroyed: output.Destroyed, Existing: output.Existing})
	})
}

// errorRetention is how long the overview lists a failed run. Most hosts run the hook
// only once in hours, and would otherwise keep the alert for that long after a repair.
const errorRetention = 3 * time.Minute

// AddReport adds the result of the last run to overview.
func (r *Runner) AddReport(overview *api.Overview) {
	overview.FenceHook.VoidCount = len(r.node.Reclaimer.ListVoidMembers())
	if r.lastErr != nil && r.environment.Now()-r.lastRunAt < errorRetention {
		overview.FenceHook.Error = r.lastErr.Error()
		overview.Notices = append(overview.Notices, fmt.Sprintf("the last run of the fence hook %s failed: %v", r.hook.Path, r.lastErr))
	}
}

func (r *Runner) describeHookHosts(members []*epoch.Member) []fencehook.Host {
	hosts := make([]fencehook.Host, len(members))
	for index, member := range members {
		site := r.node.Replica.Epoch(member.ID.Domain).Site
		hosts[index] = fencehook.Host{ID: member.ID.String(), Name: member.Name, Site: site, MachineID: member.MachineID, Endpoint: member.Endpoint}
	}
	return hosts
}
