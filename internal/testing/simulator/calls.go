package simulator

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/request"
)

// ReplyTimeout is the promised limit for serving or refusing an allocation.
const ReplyTimeout = 2 * time.Second

// callTimeout is how long Call.Wait runs before it reports a violation.
const callTimeout = 5 * time.Minute

// ErrNotRunning is the result of a call to a host without a daemon.
var ErrNotRunning = errors.New("the daemon is not running")

// Call is a request to a daemon's local socket. It never completes if the daemon
// crashes first.
type Call[Result any] struct {
	IsDone bool
	Result Result
	Err    error
	// Latency is the virtual time from the request to the reply.
	Latency time.Duration
	// HandleReply, if set before the simulation next runs, is called on completion.
	HandleReply func()

	host      *Host
	node      *node.Node
	name      string
	startedAt time.Duration
}

// startCall runs serve on the host's loop.
func startCall[Result any](h *Host, name string, serve func(*Call[Result])) *Call[Result] {
	call := &Call[Result]{host: h, node: h.Node, name: name, startedAt: h.cluster.Now()}
	if h.cluster.isTracing() {
		h.Tracef("request: %s", name)
	}
	if h.IsRunning() {
		h.loop.Post(func() { serve(call) })
	} else {
		h.cluster.AfterFunc(0, func() { call.sendReply(call.Result, ErrNotRunning) })
	}
	return call
}

// IsRunning reports whether the call has no reply yet and its daemon can still send one.
func (c *Call[Result]) IsRunning() bool {
	return !c.IsDone && c.host.IsRunning() && c.host.Node == c.node
}

func (c *Call[Result]) sendReply(result Result, err error) {
	cluster := c.host.cluster
	if c.IsDone {
		cluster.ReportViolation(Liveness, "%s replied twice to %q", c.host, c.name)
	}
	c.IsDone, c.Result, c.Err, c.Latency = true, result, err, cluster.Now()-c.startedAt
	if cluster.isTracing() {
		c.host.Tracef("reply to %s: %s, error %v", c.name, cluster.formatValue(result), err)
	}
	if c.HandleReply != nil {
		c.HandleReply()
	}
}

// Wait runs the simulation until the call completes, and returns the call.
func (c *Call[Result]) Wait() *Call[Result] {
	if !c.host.cluster.RunUntil(callTimeout, func() bool { return c.IsDone }) {
		c.host.cluster.ReportViolation(Liveness, "%s did not reply to %q within %v", c.host, c.name, callTimeout)
	}
	return c
}

// Allocate requests an address for the container id.
func (h *Host) Allocate(id string) *Call[block.Offset] {
	return h.requestAddress(request.Allocation{ID: id})
}

// AllocateNext is Allocate for a new container with a generated ID.
func (h *Host) AllocateNext() *Call[block.Offset] { return h.Allocate(h.generateID()) }

// Claim requests the address at offset for a new container with a generated ID.
func (h *Host) Claim(offset block.Offset) *Call[block.Offset] {
	return h.requestAddress(request.Allocation{ID: h.generateID(), IsClaim: true, Offset: offset})
}

// Import is Claim for a container that already has the address, which is therefore not pinned.
func (h *Host) Import(offset block.Offset) *Call[block.Offset] {
	return h.requestAddress(request.Allocation{ID: h.generateID(), IsClaim: true, IsConfigured: true, Offset: offset})
}

// AllocateIn is AllocateNext for a container that accepts only an address of subnet.
func (h *Host) AllocateIn(subnet block.Span) *Call[block.Offset] {
	return h.requestAddress(request.Allocation{ID: h.generateID(), Allowed: block.NewSet(subnet)})
}

// AllocateMany starts count containers at once, waits for all replies, and
// returns how many got an address.
func (h *Host) AllocateMany(count int) (successCount int) {
	calls := make([]*Call[block.Offset], count)
	for index := range calls {
		calls[index] = h.AllocateNext()
	}
	for _, call := range calls {
		if call.Wait().Err == nil {
			successCount++
		}
	}
	return successCount
}

// Release stops the container id and requests the release of its address.
func (h *Host) Release(id string) *Call[bool] {
	delete(h.containers, id)
	requestNumber := h.beginRequest(id)
	return startCall(h, "release "+id, func(call *Call[bool]) {
		h.requests.Release(id, nil, func(wasHeld bool, err error) {
			if h.endRequest(id, requestNumber) && err == nil {
				h.released[id] = true
			}
			call.sendReply(wasHeld, err)
		})
	})
}

// ReleaseAll calls Release for every container.
func (h *Host) ReleaseAll() {
	for _, id := range h.ListContainers() {
		h.Release(id)
	}
}

// ListContainers returns, sorted, the IDs of the containers that have an address.
func (h *Host) ListContainers() []string { return slices.Sorted(maps.Keys(h.containers)) }

// CountContainers returns the number of containers that have an address.
func (h *Host) CountContainers() int { return len(h.containers) }

func (h *Host) generateID() string { return fmt.Sprint("container-", h.requestCount) }

func (h *Host) beginRequest(id string) (requestNumber int) {
	h.requestCount++
	h.lastRequests[id] = h.requestCount
	return h.requestCount
}

// endRequest reports whether the request is the newest for id, so that its
// result is the container's state.
func (h *Host) endRequest(id string, requestNumber int) bool {
	isNewest := h.lastRequests[id] == requestNumber
	if isNewest {
		delete(h.lastRequests, id)
	}
	return isNewest
}

// requestAddress checks the promised time limit, unless the process is paused meanwhile.
func (h *Host) requestAddress(allocation request.Allocation) *Call[block.Offset] {
	id := allocation.ID
	delete(h.released, id)
	requestNumber := h.beginRequest(id)
	return startCall(h, "allocate "+id, func(call *Call[block.Offset]) {
		pauseCount := h.pauseCount
		timeout := h.loop.AfterFunc(ReplyTimeout, func() {
			if h.pauseCount == pauseCount && !h.cluster.Options.AllowsLateReplies {
				h.cluster.ReportViolation(Liveness, "%s neither served nor refused %q within %v", h, id, ReplyTimeout)
			}
		})
		checkPool := h.beginPoolCheck(allocation)
		h.requests.Allocate(allocation, func(result request.Result, err error) {
			timeout.Stop()
			if err == nil {
				checkPool(result)
			}
			if h.endRequest(id, requestNumber) && err == nil {
				h.recordContainer(id, result.Offset)
			}
			call.sendReply(result.Offset, err)
		})
	})
}

// RunOnLoop calls callback in an event of the daemon, and runs the simulation until it has.
func (h *Host) RunOnLoop(name string, callback func()) {
	startCall(h, name, func(call *Call[struct{}]) {
		callback()
		call.sendReply(struct{}{}, nil)
	}).Wait()
}
