package daemon

import (
	"errors"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/platform/fencehook"
	"ringlet/internal/protocol/bootstrap"
	"ringlet/internal/protocol/membership"
	"ringlet/internal/protocol/recovery"
	"ringlet/internal/protocol/view"
)

const leaveRetryDelay = time.Second

func (i *instance) initCluster(request api.InitRequest) (api.InitResult, error) {
	return runOperation(i, func(done func(api.InitResult, error)) {
		if err := i.checkSeeds(request); err != nil {
			done(api.InitResult{}, err)
			return
		}
		i.node.Founder.Init(bootstrap.InitOptions{NeedsImport: request.NeedsImport}, func(result bootstrap.InitResult, err error) {
			if err == nil && request.NeedsImport && !i.node.Replica.Genesis().NeedsImport {
				err = errors.New("the cluster was founded without --import and already hands out addresses; `ringlet import` still works, and reports any that are taken")
			}
			done(api.InitResult{
				ClusterID: result.Cluster.String(), IsNew: result.IsNew, IsImporting: i.node.Replica.IsImporting(), MemberCount: result.MemberCount,
			}, err)
		})
	})
}

// checkDeclaration returns an error unless this host may declare hosts destroyed.
func (i *instance) checkDeclaration(hosts []string) error {
	_, err := runOperation(i, func(done func(api.Empty, error)) {
		if err := i.node.CheckConfirmed(); err != nil {
			done(api.Empty{}, api.NewError(api.NotReady, "%v", err))
			return
		}
		i.auditor.CheckDestroyed(hosts, func(err error) { done(api.Empty{}, err) })
	})
	return err
}

func (i *instance) reclaimHosts(request api.ReclaimRequest) (api.ReclaimResult, error) {
	if len(request.Hosts) == 0 {
		return api.ReclaimResult{}, api.NewError(api.InvalidRequest, "\"hosts\" is empty; list at least one identity or name")
	}
	if request.IsDestroyed {
		if err := i.checkDeclaration(request.Hosts); err != nil {
			return api.ReclaimResult{}, err
		}
	}
	return runOperation(i, func(done func(api.ReclaimResult, error)) {
		i.node.Membership.Reclaim(request.Hosts, request.IsDestroyed, func(reports []membership.HostReport, err error) {
			done(api.ReclaimResult{Hosts: view.ConvertHostReports(reports)}, err)
		})
	})
}

func (i *instance) recoverQuorum(request api.RecoverRequest) (api.RecoverResult, error) {
	if !request.HasNoUnknownDaemons {
		return api.RecoverResult{}, api.NewError(api.InvalidRequest,
			"recovery is safe only if each host that does not answer is down rather than cut off, and every machine that `ringlet members` lacks will never run again; confirm that with --no-unknown-daemons")
	}
	if err := i.checkDeclaration(request.Destroyed); err != nil {
		return api.RecoverResult{}, err
	}
	return runOperation(i, func(done func(api.RecoverResult, error)) {
		i.node.Recovery.Recover(request.Destroyed, func(result recovery.Result, err error) {
			sites := make([]string, len(result.Epochs))
			for index, recovered := range result.Epochs {
				sites[index] = recovered.Site
			}
			absent := make([]api.Host, len(result.Absent))
			for index, member := range result.Absent {
				absent[index] = view.DescribeHost(i.node.Replica, member.ID)
			}
			done(api.RecoverResult{Sites: sites, Absent: absent}, err)
		})
	})
}

func (i *instance) leaveCluster(api.Empty) (api.Empty, error) {
	return runOperation(i, func(done func(api.Empty, error)) {
		i.node.Leave(func(err error) {
			done(api.Empty{}, err)
			i.handleLeaveResult(err)
		})
	})
}

// resumeLeave completes a leave that can no longer be undone, after a restart or a failure.
func (i *instance) resumeLeave() {
	if i.node.Membership.HasLeft() {
		i.node.Leave(i.handleLeaveResult)
	}
}

func (i *instance) handleLeaveResult(err error) {
	switch {
	case isClosed(i.left):
	case err == nil:
		close(i.left)
	default:
		i.loop.AfterFunc(leaveRetryDelay, i.resumeLeave)
	}
}

// runFenceHook implements membership.FenceHook.
func (i *instance) runFenceHook(members []*epoch.Member, done func(destroyed []hostid.ID)) {
	hosts := make([]fencehook.Host, len(members))
	for index, member := range members {
		site := view.DescribeHost(i.node.Replica, member.ID).Site
		hosts[index] = fencehook.Host{ID: member.ID.String(), Name: member.Name, Site: site, MachineID: member.MachineID, Endpoint: member.Endpoint}
	}
	i.environment.Counters.Increment("daemon.fence_hook_runs")
	i.goroutines.Go(func() {
		destroyed, err := i.config.FenceHook.FindDestroyed(i.lifetime, hosts)
		i.loop.Post(func() {
			if i.fenceHookErr = err; err != nil {
				i.environment.Counters.Increment("daemon.fence_hook_failures")
				i.logger.Warn("the fence hook failed, which is no evidence", "path", i.config.FenceHook.Path, "error", err)
			}
			done(destroyed)
		})
	})
}
