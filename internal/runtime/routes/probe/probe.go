// Package probe runs the temporary container of `ringlet check --connectivity`. The container has an ordinary
// allocation and the interface that ringlet-veth would give it, so its packets meet every route and firewall rule
// that those of a real container meet.
package probe

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/protocol/audit"
)

const (
	// AllocationID holds the container's address. No caller can use it, because api.ValidateID refuses a no-break space.
	AllocationID = "ringlet\u00a0connectivity\u00a0check"
	// abandonTimeout removes the container of a check whose host has stopped.
	abandonTimeout = 45 * time.Second
)

// Prober serves one check at a time. It is safe for concurrent use.
type Prober struct {
	// Allocate and Release act on AllocationID.
	Allocate func(api.Attributes) (api.Allocation, error)
	Release  func() error
	// HasHostSource reports whether the host has an address to which a container at destination should be able to reply.
	HasHostSource func(destination netip.Addr) bool

	mutex sync.Mutex
	// current is nil unless the check checkID is running.
	current *container
	checkID uint64
	timer   *time.Timer
}

// RunStep blocks until the step has ended. A repeated step has the same result.
func (p *Prober) RunStep(request audit.ProbeRequest) (report audit.ProbeReport) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var err error
	switch isOwn := p.current != nil && p.checkID == request.CheckID; {
	case request.Step == audit.StartProbe && p.current == nil:
		err = p.startContainer(request)
	case request.Step == audit.StopProbe:
		if isOwn {
			err = p.stopContainer()
		}
	case !isOwn:
		err = errors.New("another connectivity check is running, or the daemon has restarted; repeat the check")
	case request.Step == audit.SendProbes:
		report.Losses = p.current.sendProbes(request.Containers, p.HasHostSource)
	}
	if err != nil {
		return audit.ProbeReport{Error: err.Error()}
	}
	if p.current != nil {
		report.Container = p.current.ProbeContainer
	}
	return report
}

func (p *Prober) startContainer(request audit.ProbeRequest) error {
	started, err := createContainer()
	if err != nil {
		return fmt.Errorf("create a network namespace, which needs CAP_SYS_ADMIN: %w", err)
	}
	p.current, p.checkID = started, request.CheckID
	p.timer = time.AfterFunc(
		abandonTimeout,
		func() { p.RunStep(audit.ProbeRequest{CheckID: request.CheckID, Step: audit.StopProbe}) },
	)
	allocation, err := p.Allocate(api.Attributes{Name: "ringlet check --connectivity"})
	if err == nil {
		err = started.attach(allocation, request.MTU)
	}
	if err != nil {
		return errors.Join(err, p.stopContainer())
	}
	return nil
}

// stopContainer releases the address only after it has left the interface.
func (p *Prober) stopContainer() error {
	p.timer.Stop()
	err := p.current.remove()
	if p.current = nil; err != nil {
		return err
	}
	return p.Release()
}

// RemoveContainer ends any check. It also releases the address of a container that has ended with an earlier daemon.
func (p *Prober) RemoveContainer() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current != nil {
		return p.stopContainer()
	}
	return p.Release()
}
