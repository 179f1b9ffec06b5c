package replay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"ringlet/internal/testbed/history"
	"ringlet/internal/testbed/localapi"
	"ringlet/internal/testbed/trace"
)

const (
	// maxConnectionsPerHost admits a whole burst at once. Further requests wait in
	// the sender, and the wait counts toward their latency.
	maxConnectionsPerHost = 512
	// idleConnectionsPerHost stay open outside bursts.
	idleConnectionsPerHost = 2
)

// sender sends one host's requests over a pool of connections: concurrently
// for different containers, and in order for each container.
type sender struct {
	host *hostDriver
	// lastResume is the offset at which the daemon last continued after a pause.
	lastResume atomic.Int64
	// isInBurst keeps the connections that were opened for a burst.
	isInBurst atomic.Bool

	mutex       sync.Mutex
	workerCount int
	idleWorkers []chan history.Record
	backlog     []history.Record // requests that wait for a connection
	inFlight    map[string]inFlightRequest
	// isLive is true for each running container, and false for each that has
	// ended but whose release the daemon has not acknowledged.
	isLive map[string]bool
}

type inFlightRequest struct {
	scheduled history.Microseconds
	followers []history.Record // later requests for the same container
}

func newSender(host *hostDriver) *sender {
	return &sender{host: host, inFlight: map[string]inFlightRequest{}, isLive: map[string]bool{}}
}

func (s *sender) submitRequest(request history.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.submitLocked(request)
}

func (s *sender) submitLocked(request history.Record) {
	if earlier, exists := s.inFlight[request.Container]; exists {
		request.IsQueued = true
		earlier.followers = append(earlier.followers, request)
		s.inFlight[request.Container] = earlier
		return
	}
	s.inFlight[request.Container] = inFlightRequest{scheduled: request.At}
	if len(s.idleWorkers) == 0 && !s.addWorker() {
		request.IsQueued = true
		s.backlog = append(s.backlog, request)
		return
	}
	s.popIdleWorker() <- request
}

func (s *sender) popIdleWorker() chan history.Record {
	worker := s.idleWorkers[len(s.idleWorkers)-1]
	s.idleWorkers = s.idleWorkers[:len(s.idleWorkers)-1]
	return worker
}

func (s *sender) addWorker() bool {
	if s.workerCount >= maxConnectionsPerHost || (s.workerCount > 0 && !s.host.driver.budget.tryAcquire()) {
		return false
	}
	worker := make(chan history.Record, 1)
	s.workerCount++
	s.idleWorkers = append(s.idleWorkers, worker)
	go s.runWorker(worker)
	return true
}

// runWorker owns one connection.
func (s *sender) runWorker(requests chan history.Record) {
	driver := s.host.driver
	var waitStart history.Microseconds
	connection := localapi.Connection{SocketPath: s.host.daemon.Load().SocketPath, Timeout: localapi.RequestTimeout}
	// A request outlasts a pause of the daemon or of this process. After a
	// timeout it could otherwise take effect out of order.
	connection.ShouldExtendTimeout = func() bool {
		now := driver.clock.now()
		wasFrozen := now-waitStart > history.ToMicroseconds(connection.Timeout)+outageThreshold
		wasPaused := s.host.getState() == paused || s.lastResume.Load() > int64(waitStart)
		waitStart = now
		return wasFrozen || wasPaused
	}
	defer connection.Close()
	_ = connection.Open() // the first request retries, and records a failure
	for request := range requests {
		for hasRequest := true; hasRequest; {
			sent := driver.clock.now()
			waitStart = sent
			if request.Op == trace.Allocate {
				request.Reply = connection.Allocate(request.Container, request.Claimed)
			} else {
				request.Reply = connection.Release(request.Container)
			}
			request.SetTimes(sent, driver.clock.now())
			driver.writer.Append(request)
			request, hasRequest = s.completeRequest(request, requests)
		}
	}
}

// completeRequest returns the next request for worker, or marks it idle.
func (s *sender) completeRequest(completed history.Record, worker chan history.Record) (next history.Record, hasNext bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.trackLocked(completed)
	if followers := s.inFlight[completed.Container].followers; len(followers) > 0 {
		s.inFlight[completed.Container] = inFlightRequest{followers[0].At, followers[1:]}
		return followers[0], true
	}
	delete(s.inFlight, completed.Container)
	if len(s.backlog) > 0 {
		next, s.backlog = s.backlog[0], s.backlog[1:]
		return next, true
	}
	s.idleWorkers = append(s.idleWorkers, worker)
	return history.Record{}, false
}

// trackRequest updates the set of containers from a request sent by an earlier driver.
func (s *sender) trackRequest(completed history.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.trackLocked(completed)
}

func (s *sender) trackLocked(completed history.Record) {
	if completed.Op == trace.Release && completed.Outcome == localapi.OK {
		delete(s.isLive, completed.Container)
	} else {
		s.isLive[completed.Container] = completed.Op == trace.Allocate
	}
}

// releaseContainers repeats each unacknowledged release, as a container runtime
// does. With shouldIncludeLive it also ends the running containers.
func (s *sender) releaseContainers(shouldIncludeLive bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.host.driver.clock.now()
	for container, isLive := range s.isLive {
		if _, isInFlight := s.inFlight[container]; !isInFlight && (shouldIncludeLive || !isLive) {
			s.submitLocked(history.Record{Op: trace.Release, Host: s.host.name, Container: container, At: now, IsSynthetic: true})
		}
	}
}

// findOldestRequest returns when the oldest unanswered request was scheduled.
func (s *sender) findOldestRequest() (scheduled history.Microseconds, exists bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, request := range s.inFlight {
		if !exists || request.scheduled < scheduled {
			scheduled, exists = request.scheduled, true
		}
	}
	return scheduled, exists
}

func (s *sender) waitUntilIdle(ctx context.Context) {
	for {
		if _, isBusy := s.findOldestRequest(); !isBusy || !sleepFor(ctx, 5*time.Millisecond) {
			return
		}
	}
}

// openConnections grows the pool to count, as far as the budget allows.
func (s *sender) openConnections(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.workerCount < count {
		if !s.addWorker() {
			return
		}
	}
}

func (s *sender) closeIdleConnections(keepCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.idleWorkers) > keepCount {
		close(s.popIdleWorker())
		if s.workerCount--; s.workerCount > 0 {
			s.host.driver.budget.releaseConnection()
		}
	}
}
