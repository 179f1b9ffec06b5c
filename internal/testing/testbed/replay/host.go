package replay

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/trace"
)

// hostState is the state in which the driver expects a daemon to be.
type hostState int

const (
	stopped hostState = iota
	running
	paused
	leaving // `ringlet leave` was started and has not succeeded yet
	departed
)

// hostDriver sends the requests and applies the faults of one local host name.
type hostDriver struct {
	driver *Driver
	name   string
	daemon atomic.Pointer[cluster.Host] // nil until the host joins
	sender *sender
	// floors holds a sender for each floor op. It does not change.
	floors map[trace.Op]*sender
	// faults orders the host's faults, and the requests scheduled after them.
	faults serialQueue

	mutex sync.Mutex
	state hostState
	// uptimes are the periods in which the state was running. The last may have no end yet.
	uptimes []uptime
}

func (d *Driver) getOrAddHost(name string) *hostDriver {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	host := d.hostsByName[name]
	if host == nil {
		host = &hostDriver{driver: d, name: name}
		loop := d.loops[len(d.hosts)%len(d.loops)]
		host.sender = newSender(host, loop, func() string { return host.daemon.Load().SocketPath })
		host.floors = map[trace.Op]*sender{}
		for _, op := range []trace.Op{trace.SyncFloor, trace.MemoryFloor} {
			host.floors[op] = newSender(host, loop, func() string { return host.daemon.Load().GetFloorSocketPath(op) })
		}
		d.hostsByName[name] = host
		d.hosts = append(d.hosts, host)
	}
	return host
}

func (d *Driver) listHosts() []*hostDriver {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return slices.Clone(d.hosts)
}

// findHosts returns the local hosts among names.
func (d *Driver) findHosts(names []string) (hosts []*hostDriver) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, name := range names {
		if host := d.hostsByName[name]; host != nil {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (d *Driver) forEachHost(action func(*hostDriver)) { runConcurrently(d.listHosts(), action) }

func runConcurrently(hosts []*hostDriver, action func(*hostDriver)) {
	var group errgroup.Group
	group.SetLimit(max(4, runtime.GOMAXPROCS(0)/2))
	for _, host := range hosts {
		group.Go(func() error {
			action(host)
			return nil
		})
	}
	_ = group.Wait() // no task returns an error
}

func (h *hostDriver) getState() hostState {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.state
}

func (h *hostDriver) setState(state hostState) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.changeState(state, h.driver.clock.getElapsed())
}

// changeState requires that the caller holds h.mutex.
func (h *hostDriver) changeState(state hostState, now history.Microseconds) {
	switch {
	case state == running && h.state != running:
		h.uptimes = append(h.uptimes, uptime{now, math.MaxInt64})
	case state != running && h.state == running:
		h.uptimes[len(h.uptimes)-1].until = now
	}
	h.state = state
}

func (h *hostDriver) listUptimes() []uptime {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.uptimes)
}

// submitRequest sends request once the host's earlier faults have been applied.
func (h *hostDriver) submitRequest(request history.Record) {
	if h.faults.isIdle() {
		h.sender.submitRequest(request)
		return
	}
	queued := request
	queued.IsQueued = true
	h.faults.addTask(func() { h.sender.submitRequest(queued) })
}
