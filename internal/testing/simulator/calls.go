package simulator

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/supply"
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
	return h.requestAddress(supply.Request{ID: id})
}

// AllocateNext is Allocate for a new container with a generated ID.
func (h *Host) AllocateNext() *Call[block.Offset] { return h.Allocate(h.generateID()) }

// Claim requests the address at offset for a new container with a generated ID.
func (h *Host) Claim(offset block.Offset) *Call[block.Offset] {
	return h.requestAddress(supply.Request{ID: h.generateID(), IsClaim: true, Offset: offset})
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
		sequence, wasHeld := h.Node.Allocator.Release(id)
		h.Disk.Sync(sequence, func(err error) {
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

// requestAddress drives the node as the daemon's request handler does.
func (h *Host) requestAddress(request supply.Request) *Call[block.Offset] {
	delete(h.released, request.ID)
	requestNumber := h.beginRequest(request.ID)
	return startCall(h, "allocate "+request.ID, func(call *Call[block.Offset]) {
		request.Deadline = h.loop.Now() + supply.RequestTimeout
		request.Done = func(allocation allocator.Allocation, refusal error) {
			h.Disk.Sync(allocation.Sequence, func(syncErr error) {
				if syncErr != nil && allocation.IsNew {
					h.Node.Allocator.ReleaseIfUnchanged(allocation.ID, allocation.Revision)
				}
				err := errors.Join(refusal, syncErr)
				if h.endRequest(request.ID, requestNumber) && err == nil {
					h.recordContainer(request.ID, allocation.Offset)
				}
				call.sendReply(allocation.Offset, err)
			})
		}
		if allocation, err := h.callAllocator(request); node.NeedsEnqueue(err) {
			h.enqueueRequest(request)
		} else {
			request.Done(allocation, err)
		}
	})
}

// enqueueRequest checks the promised time limit, unless the process is paused meanwhile.
func (h *Host) enqueueRequest(request supply.Request) {
	pauseCount, done := h.pauseCount, request.Done
	timeout := h.loop.AfterFunc(ReplyTimeout, func() {
		if h.pauseCount == pauseCount {
			h.cluster.ReportViolation(Liveness, "%s neither served nor refused %q within %v", h, request.ID, ReplyTimeout)
		}
	})
	request.Done = func(allocation allocator.Allocation, err error) {
		timeout.Stop()
		done(allocation, err)
	}
	h.Node.Enqueue(request)
}

func (h *Host) callAllocator(request supply.Request) (allocator.Allocation, error) {
	if request.IsClaim {
		return h.Node.Allocator.Claim(request.ID, request.Offset)
	}
	return h.Node.Allocator.Allocate(request.ID)
}

// RunOnLoop calls callback in an event of the daemon, and runs the simulation until it has.
func (h *Host) RunOnLoop(name string, callback func()) {
	startCall(h, name, func(call *Call[struct{}]) {
		callback()
		call.sendReply(struct{}{}, nil)
	}).Wait()
}
