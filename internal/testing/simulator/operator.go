package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/bootstrap"
	"ringlet/internal/protocol/command"
	"ringlet/internal/protocol/membership"
	"ringlet/internal/protocol/reclaim"
)

// fenceHookLatency is the run time of the simulated fence hook.
const fenceHookLatency = 50 * time.Millisecond

// sendDurableReply replies once the log's barrier is durable, as the daemon does.
func (c *Call[Result]) sendDurableReply(result Result, err error) {
	c.host.Disk.Sync(c.host.log.Barrier(), func(syncErr error) { c.sendReply(result, errors.Join(err, syncErr)) })
}

func (h *Host) getDriverState() (state command.DriverState) {
	state.HasImported, state.Refusals = h.HasImported, h.Refusals
	state.Kernel.Restriction = h.Node.Gate.LatestScan().Restriction
	if err := h.Node.Gate.LatestScan().Err; err != nil {
		state.Kernel.ScanError = err.Error()
	}
	return state
}

func (h *Host) runInBackground(work, done func()) {
	work()
	h.loop.Post(done)
}

// CheckFleet runs `ringlet check`.
func (h *Host) CheckFleet() *Call[api.CheckResult] {
	return startCall(h, "check", func(call *Call[api.CheckResult]) { h.Commands.Auditor.Check(call.sendReply) })
}

// FinishImport runs `ringlet import --finish --force`.
func (h *Host) FinishImport() *Call[api.ImportFinishResult] {
	return startCall(h, "finish the import", func(call *Call[api.ImportFinishResult]) {
		h.Commands.FinishImport(api.ImportFinishRequest{IsForced: true}, call.sendDurableReply)
	})
}

// Init runs `ringlet init --without-token`, which leaves only the other guards against a second cluster.
func (h *Host) Init() *Call[bootstrap.InitResult] {
	return startCall(h, "init", func(call *Call[bootstrap.InitResult]) {
		request := api.InitRequest{NeedsImport: h.cluster.Options.IsMigrated, WithoutToken: true}
		h.Commands.InitCluster(command.InitRequest{InitRequest: request}, call.sendDurableReply)
	})
}

// Leave runs `ringlet leave`. After a success the machine is destroyed.
func (h *Host) Leave() *Call[struct{}] {
	return startCall(h, "leave", func(call *Call[struct{}]) {
		h.Commands.LeaveCluster(func(err error) {
			call.sendDurableReply(struct{}{}, err)
			h.Disk.Sync(h.log.Barrier(), func(syncErr error) {
				if err == nil && syncErr == nil {
					h.cluster.AfterFunc(0, h.Crash)
					h.cluster.AfterFunc(0, h.Destroy)
				}
			})
		})
	})
}

// Reclaim runs `ringlet reclaim`, with --destroyed if isDestroyed.
func (h *Host) Reclaim(isDestroyed bool, targets ...hostid.ID) *Call[[]reclaim.HostReport] {
	return h.reclaimHosts(h.cluster.formatValue(targets), api.ReclaimRequest{Hosts: formatIDs(targets), IsDestroyed: isDestroyed})
}

// ReclaimSkippingSilent runs `ringlet reclaim --destroyed --skip-silent`.
func (h *Host) ReclaimSkippingSilent(targets ...hostid.ID) *Call[[]reclaim.HostReport] {
	return h.reclaimHosts(h.cluster.formatValue(targets), api.ReclaimRequest{Hosts: formatIDs(targets), IsDestroyed: true, SkipsSilent: true})
}

// ReclaimName runs `ringlet reclaim NAME --destroyed`.
func (h *Host) ReclaimName(name string) *Call[[]reclaim.HostReport] {
	return h.reclaimHosts(name, api.ReclaimRequest{Hosts: []string{name}, IsDestroyed: true})
}

func (h *Host) reclaimHosts(description string, request api.ReclaimRequest) *Call[[]reclaim.HostReport] {
	return startCall(h, fmt.Sprintf("reclaim %s, destroyed %t", description, request.IsDestroyed), func(call *Call[[]reclaim.HostReport]) {
		h.Commands.ReclaimHosts(request, func(result command.ReclaimResult, err error) {
			call.sendDurableReply(result.Reports, err)
		})
	})
}

// HasEvidence reports whether the inventory lists the host of id as destroyed.
func (c *Cluster) HasEvidence(id hostid.ID) bool {
	host := c.byNode[id.Node]
	// A rollback to before the first start ends a node without destroying its host.
	isReplaced := host.Node != nil && host.Node.Peer().Node != id.Node
	return isReplaced || (host.IsDestroyed() && c.Now() >= host.destroyedAt+c.Options.EvidenceDelay && len(host.ListUnreportedContainers()) == 0)
}

func (h *Host) runFenceHook(query membership.HookQuery, done func(membership.HookResult)) {
	result := AnswerHookQuery(query, func(member *epoch.Member) bool {
		return h.cluster.HasEvidence(member.ID) || h.cluster.ReportedMachineIDs[member.MachineID]
	})
	h.loop.PostAfter(fenceHookLatency, func() { done(result) })
}

// AnswerHookQuery returns the result of a fence hook that answers for every host.
func AnswerHookQuery(query membership.HookQuery, isDestroyed func(*epoch.Member) bool) (result membership.HookResult) {
	for _, member := range slices.Concat(query.Unreachable, query.Active) {
		if isDestroyed(member) {
			result.Destroyed = append(result.Destroyed, member.ID)
		} else if member.State == epoch.Active {
			result.Existing = append(result.Existing, member.ID)
		}
	}
	return result
}

func formatIDs(ids []hostid.ID) []string {
	texts := make([]string, len(ids))
	for index, id := range ids {
		texts[index] = id.String()
	}
	return texts
}
