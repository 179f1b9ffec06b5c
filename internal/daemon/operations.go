package daemon

import (
	"net"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/platform/wakeup"
	"ringlet/internal/protocol/command"
	"ringlet/internal/protocol/view"
)

const leaveRetryDelay = time.Second

// runCommand is runOperation for a method of command.Runner.
func runCommand[Request, Result any](i *instance, run func(Request, func(Result, error)), request Request) (Result, error) {
	return runOperation(i, func(done func(Result, error)) { run(request, done) })
}

func (i *instance) initCluster(request api.InitRequest) (api.InitResult, error) {
	listener, _ := i.transport.Address().(*net.TCPAddr)
	lacksSeeds := len(i.config.Seeds) == 0 && i.config.ClusterID == 0 && !listener.IP.IsLoopback()
	result, err := runCommand(i, i.commands.InitCluster, command.InitRequest{InitRequest: request, LacksSeeds: lacksSeeds})
	return api.InitResult{ClusterID: result.Cluster.String(), IsNew: result.IsNew, IsImporting: result.IsImporting, MemberCount: result.MemberCount}, err
}

func (i *instance) changePlan(request api.PlanChange) (api.PlanChangeResult, error) {
	change, err := view.ConvertPlanChange(request)
	if err != nil {
		return api.PlanChangeResult{}, api.NewError(api.InvalidRequest, "%v", err)
	}
	return runCommand(i, i.commands.ChangePlan, command.PlanRequest{Cancellation: request.Cancellation, Change: change, AllowsRouted: request.AllowsRouted, SkipsSilent: request.SkipsSilent})
}

func (i *instance) finishImport(request api.ImportFinishRequest) (api.ImportFinishResult, error) {
	return runCommand(i, i.commands.FinishImport, request)
}

func (i *instance) serveClusterVersion(request api.ClusterVersionRequest) (api.ClusterVersion, error) {
	return runCommand(i, i.commands.ServeClusterVersion, request)
}

func (i *instance) reclaimHosts(request api.ReclaimRequest) (api.ReclaimResult, error) {
	result, err := runCommand(i, i.commands.ReclaimHosts, request)
	return api.ReclaimResult{Hosts: view.ConvertHostReports(result.Reports), Unchecked: result.Unchecked}, err
}

func (i *instance) pollForRecovery(api.Empty) (api.RecoverPoll, error) {
	return runOperation(i, i.commands.PollForRecovery)
}

func (i *instance) takeRecoveryStep(request api.RecoverRequest) (api.RecoverResult, error) {
	return runCommand(i, i.commands.TakeRecoveryStep, request)
}

func (i *instance) drainHost(request api.DrainRequest) (api.DrainResult, error) {
	return runCommand(i, i.commands.DrainHost, request)
}

func (i *instance) leaveCluster(api.Empty) (api.Empty, error) {
	return runOperation(i, func(done func(api.Empty, error)) {
		i.leaveWithHistory(func(err error) {
			done(api.Empty{}, err)
			i.handleLeaveResult(err)
		})
	})
}

// leaveWithHistory succeeds only after the handover of the history, because the machine may then be destroyed.
func (i *instance) leaveWithHistory(done func(error)) {
	i.commands.LeaveCluster(func(err error) {
		if err != nil {
			done(err)
		} else {
			i.history.HandOver(done)
		}
	})
}

// resumeLeave completes a leave that can no longer be undone, after a restart or a failure.
func (i *instance) resumeLeave() {
	if i.node.Membership.HasLeft() {
		i.leaveWithHistory(i.handleLeaveResult)
	}
}

func (i *instance) handleLeaveResult(err error) {
	switch {
	case wakeup.IsClosed(i.left):
	case err == nil:
		close(i.left)
	default:
		i.loop.AfterFunc(leaveRetryDelay, i.resumeLeave)
	}
}
