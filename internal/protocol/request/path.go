// Package request is the path of every local request: verify the host's state,
// change or read the allocator, wait for space, sync the log, and roll back what
// no caller was told. The daemon, the runtime integrations and the simulator all
// use it.
//
// Path holds the logic and reports through callbacks, so that the simulator can
// run it in virtual time. Service is the same path with blocking calls.
package request

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/protocol/verification"
)

const (
	// Timeout is the time from a request's arrival to the deadline of its sync.
	Timeout = api.RequestTimeout
	// waitTimeout is the time from a request's arrival to the end of a wait for space or a scan.
	// The Driver enforces it, however late the event loop runs.
	waitTimeout = refill.RequestTimeout
	// verificationTimeout replaces waitTimeout after a reboot, when replies are delayed the most.
	// It outlasts a verification that has only one witness.
	verificationTimeout = verification.WitnessTimeout + 200*time.Millisecond
)

// Errors of all requests. Others come from package allocator and from the Driver.
var (
	// ErrDisconnected means that the request had no effect, because its caller had disconnected.
	ErrDisconnected = errors.New("the caller has disconnected")
	// ErrSuperseded means that an allocation had no effect, because a later release of its ID did not wait for it.
	ErrSuperseded = errors.New("the ID was released while this request waited")
	// ErrStale means that a peer has proved the host's state to be an old copy.
	ErrStale = fmt.Errorf("%w: its state is an old copy, and it is rejoining under a new identity; retry shortly", allocator.ErrNotReady)
	// ErrLoopTimeout is the error of a Driver.Await that reached its deadline.
	ErrLoopTimeout = errors.New("the daemon's event loop is running late; check the host's CPU load and retry")
)

// Driver performs the two steps of a request that take time. Each calls done
// exactly once, by deadline, in the context in which the request began: on its
// goroutine in the daemon, and on the event loop in the simulator.
type Driver interface {
	// Sync makes the log durable up to sequence. The write starts, and continues, even after deadline.
	Sync(sequence uint64, deadline time.Duration, done func(error))
	// Await runs start on the event loop, and waits until it has called finish.
	Await(deadline time.Duration, start func(finish func()), done func(error))
	// CheckStorage returns the error of a disk that is known to have failed.
	CheckStorage() error
	// Now returns the time of the node's event loop.
	Now() time.Duration
}

// Caller is the origin of a request.
type Caller interface {
	// IsDisconnected reports whether the caller has stopped waiting for the reply.
	// Once it is true, the caller may already have sent its next request.
	IsDisconnected() bool
}

// isDisconnected is false for nil, which is a caller inside the process.
func isDisconnected(caller Caller) bool { return caller != nil && caller.IsDisconnected() }

// Path serves the requests of one node. It is safe for concurrent use.
type Path struct {
	node       *node.Node
	driver     Driver
	rollback   rollbackTable
	namespaces namespaceTable
}

// NewPath returns the path of host.
func NewPath(host *node.Node, driver Driver) *Path {
	return &Path{node: host, driver: driver, rollback: rollbackTable{local: host.Allocator, byID: make(map[string]rollbackEntry)}}
}

// Commit runs change, which returns the log sequence number of its last entry, and
// calls done once that is durable. After an error the change remains in memory,
// and is saved when the disk recovers.
func (p *Path) Commit(change func(*allocator.Allocator) (sequence uint64, err error), done func(error)) {
	p.commitForCaller(nil, change, done)
}

func (p *Path) commitForCaller(caller Caller, change func(*allocator.Allocator) (sequence uint64, err error), done func(error)) {
	deadlines := p.computeDeadlines(caller)
	sequence, err := change(p.node.Allocator)
	p.syncAcrossPauses(caller, deadlines, sequence, err, done)
}

// awaitVerification delays a request after a reboot. The allocator answers a
// repeated request in every mode, but a stale state may hold an address that has
// since gone to another container.
func (p *Path) awaitVerification(arrival time.Duration, done func(error)) {
	if !p.node.IsVerifying() {
		done(p.node.CheckAllocationsUsable())
		return
	}
	deadline := arrival + verificationTimeout
	p.driver.Await(deadline, func(finish func()) {
		p.node.AwaitVerification(deadline, func(error) { finish() })
	}, func(err error) {
		// The published state decides, whether or not the event loop has resumed this request.
		if err == nil || errors.Is(err, ErrLoopTimeout) {
			err = p.node.CheckAllocationsUsable()
		}
		if errors.Is(err, verification.ErrPending) {
			// The verification cannot end while the disk fails.
			err = cmp.Or(p.driver.CheckStorage(), err)
		}
		done(err)
	})
}

// syncResult is the last step of every request. It passes on resultErr once the log
// is durable up to sequence. No result of a stale state reaches a caller, who must
// repeat the request on the state that replaces it.
func (p *Path) syncResult(sequence uint64, resultErr error, deadline time.Duration, done func(error)) {
	p.driver.Sync(sequence, deadline, func(syncErr error) {
		switch {
		case p.node.IsStale():
			done(ErrStale)
		case syncErr != nil:
			done(syncErr)
		default:
			done(resultErr)
		}
	})
}
