package simulator

import (
	"errors"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/recovery"
)

const (
	// RecoverTimeout is the --timeout of Recover.
	RecoverTimeout = time.Minute
	// inventoryLatency is the run time of the simulated inventory program.
	inventoryLatency     = 100 * time.Millisecond
	recoveryStepInterval = 500 * time.Millisecond
)

// ErrRecoveryIncomplete is the result of a Recover that has timed out.
var ErrRecoveryIncomplete = errors.New("the recovery did not finish")

// RecoverOptions are the flags of `ringlet recover`.
type RecoverOptions struct {
	ListMachines               func() []string
	IsForced, IgnoresSandboxes bool
	Timeout                    time.Duration
}

// ListMachines is a true inventory. It lists the identity of each installation whose containers
// outlive its data directory, and the name of every other host that is not destroyed.
func (c *Cluster) ListMachines() []string { return c.listMachines((*Host).IsAlive) }

// ListMachinesWithIdentities is ListMachines that also lists each stopped host by its identity.
func (c *Cluster) ListMachinesWithIdentities() []string { return c.listMachines((*Host).IsRunning) }

func (c *Cluster) listMachines(isListedByName func(*Host) bool) (lines []string) {
	for _, host := range c.Hosts {
		switch {
		case host.IsDestroyed():
		case isListedByName(host) || host.Node == nil:
			lines = append(lines, host.Config.Name)
		default:
			lines = append(lines, hostid.ID{Domain: host.ID().Domain, Epoch: host.ID().Epoch, Node: host.Node.Peer().Node}.String())
		}
	}
	return lines
}

// Recover runs `ringlet recover` with Cluster.ListMachines.
func (h *Host) Recover() *Call[api.RecoverResult] {
	return h.RecoverWith(RecoverOptions{ListMachines: h.cluster.ListMachines, Timeout: RecoverTimeout})
}

// RecoverWith runs `ringlet recover`. Its result is that of the last step.
func (h *Host) RecoverWith(options RecoverOptions) *Call[api.RecoverResult] {
	return startCall(h, "recover", func(call *Call[api.RecoverResult]) { h.repeatRecoverySteps(call, options, "") })
}

func (h *Host) repeatRecoverySteps(call *Call[api.RecoverResult], options RecoverOptions, previousPollID string) {
	handleResult := func(result api.RecoverResult, err error) {
		switch {
		case err != nil || result.IsComplete:
			call.sendDurableReply(result, err)
		case h.cluster.Now() >= call.startedAt+options.Timeout:
			call.sendDurableReply(result, ErrRecoveryIncomplete)
		default:
			h.Tracef("recover waits for %s", h.cluster.formatValue(result.Awaited))
			h.loop.PostAfter(recoveryStepInterval, func() { h.repeatRecoverySteps(call, options, previousPollID) })
		}
	}
	h.Commands.PollForRecovery(func(poll api.RecoverPoll, err error) {
		if err != nil {
			handleResult(api.RecoverResult{}, err)
			return
		}
		request := api.RecoverRequest{PollID: poll.PollID, PreviousPollID: previousPollID, Inventory: options.ListMachines(), IsForced: options.IsForced}
		request.IgnoresSandboxes = options.IgnoresSandboxes
		previousPollID = poll.PollID
		h.loop.PostAfter(inventoryLatency, func() { h.Commands.TakeRecoveryStep(request, handleResult) })
	})
}

// CloseUnreachableDomains runs `ringlet recover` with an inventory that wrongly omits every
// silent machine, and interrupts it before any release. The closed domains may still have their quorums.
func (h *Host) CloseUnreachableDomains() *Call[api.RecoverResult] {
	takeStep := func(inventory []string, done func(api.RecoverResult, error)) {
		h.Commands.PollForRecovery(func(poll api.RecoverPoll, err error) {
			if err != nil {
				done(api.RecoverResult{}, err)
				return
			}
			interrupt := func(_ map[hostid.Node]api.Host, done func([]api.RecoverWait, error)) {
				done(nil, ErrRecoveryIncomplete)
			}
			h.Node.Recovery.TakeStep(recovery.Request{RecoverRequest: api.RecoverRequest{PollID: poll.PollID, Inventory: inventory}, CheckRelease: interrupt}, done)
		})
	}
	return startCall(h, "close the unreachable domains", func(call *Call[api.RecoverResult]) {
		takeStep(nil, func(result api.RecoverResult, _ error) {
			var names []string
			for _, unlisted := range result.Awaited {
				names = append(names, unlisted.Name)
			}
			takeStep(names, call.sendDurableReply)
		})
	})
}
