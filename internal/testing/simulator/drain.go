package simulator

import (
	"slices"
	"time"

	"ringlet/internal/api"
)

// drainPollInterval is that of `ringlet drain`.
const drainPollInterval = 50 * time.Millisecond

// RequestDrain sends one request of `ringlet drain`, or of `ringlet drain --cancel`.
func (h *Host) RequestDrain(request api.DrainRequest) *Call[api.DrainResult] {
	return startCall(h, "drain", func(call *Call[api.DrainResult]) { h.Commands.DrainHost(request, call.sendDurableReply) })
}

// DrainHosts runs `ringlet drain` on all hosts at once. It calls handleDrained at the instant at which a host's command
// succeeds, and reports whether all have succeeded within timeout.
func (c *Cluster) DrainHosts(timeout time.Duration, hosts []*Host, handleDrained func(*Host)) bool {
	calls, nextRequestAt, deadline := map[*Host]*Call[api.DrainResult]{}, c.Now(), c.Now()+timeout
	isDrained := map[*Host]bool{}
	hasSucceeded := func(host *Host) bool {
		call := calls[host]
		return !isDrained[host] && call != nil && call.IsDone && call.Err == nil && call.Result == api.DrainResult{}
	}
	for len(isDrained) < len(hosts) && c.Now() < deadline {
		if c.Now() >= nextRequestAt {
			nextRequestAt = c.Now() + drainPollInterval
			for _, host := range hosts {
				if !isDrained[host] && (calls[host] == nil || !calls[host].IsRunning()) {
					calls[host] = host.RequestDrain(api.DrainRequest{})
				}
			}
		}
		c.RunUntil(nextRequestAt-c.Now(), func() bool { return slices.ContainsFunc(hosts, hasSucceeded) })
		for _, host := range hosts {
			if hasSucceeded(host) {
				isDrained[host] = true
				handleDrained(host)
			}
		}
	}
	return len(isDrained) == len(hosts)
}
