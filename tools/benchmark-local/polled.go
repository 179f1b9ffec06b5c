package main

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/testbed/localapi"
)

// pollerCount is the number of threads that share the polled callers.
const pollerCount = 4

// polledCaller allocates and releases in turn on a socket outside Go's scheduler,
// whose wake-ups limit the rate of a client with one goroutine per caller.
type polledCaller struct {
	descriptor int
	// ledger is nil for the floor server, which only allocates, always the same address.
	ledger       *ledger
	id           string
	isAllocating bool
	sendTime     time.Time
	buffer       []byte
}

func (c *polledCaller) sendRequest(isAllocating bool) error {
	if c.isAllocating = isAllocating; isAllocating {
		c.id, c.sendTime = newContainerID(), time.Now()
		c.buffer = localapi.AppendAllocation(c.buffer[:0], c.id, netip.Addr{})
	} else {
		c.buffer = localapi.AppendRelease(c.buffer[:0], c.id)
	}
	_, err := unix.Write(c.descriptor, c.buffer)
	return err
}

// receiveReply expects the whole reply in one read, as a Unix socket delivers a small write.
func (c *polledCaller) receiveReply(decoder *localapi.Decoder) error {
	count, err := unix.Read(c.descriptor, c.buffer[:cap(c.buffer)])
	if err != nil {
		return err
	}
	reply, isComplete := decoder.DecodeReply(c.buffer[:count], c.isAllocating)
	if !isComplete {
		return fmt.Errorf("incomplete reply %q", c.buffer[:count])
	}
	if err = checkReply(reply); err == nil && c.isAllocating && c.ledger != nil {
		err = c.ledger.addAllocation(c.id, reply.Address)
		c.ledger.removeAllocation(reply.Address)
	}
	return err
}

// pollCallers returns the latencies of the allocations that callers start before deadline.
func pollCallers(callers []*polledCaller, deadline time.Time) (latencies []time.Duration, err error) {
	var decoder localapi.Decoder
	descriptors := make([]unix.PollFd, len(callers))
	for index, caller := range callers {
		descriptors[index] = unix.PollFd{Fd: int32(caller.descriptor), Events: unix.POLLIN}
		err = errors.Join(err, caller.sendRequest(true))
	}
	for activeCount := len(callers); activeCount > 0 && err == nil; {
		if _, err = unix.Poll(descriptors, -1); errors.Is(err, unix.EINTR) {
			err = nil
			continue
		}
		for index, caller := range callers {
			if err != nil || descriptors[index].Revents == 0 {
				continue
			}
			if err = caller.receiveReply(&decoder); caller.isAllocating {
				latencies = append(latencies, time.Since(caller.sendTime))
			}
			if needsRelease := caller.isAllocating && caller.ledger != nil; needsRelease || time.Now().Before(deadline) {
				err = errors.Join(err, caller.sendRequest(!needsRelease))
			} else {
				descriptors[index].Fd = -1
				activeCount--
			}
		}
	}
	return latencies, err
}

func runPolledLoop(target service, duration time.Duration) ([]time.Duration, error) {
	callers := make([]*polledCaller, concurrentCallerCount)
	for index := range callers {
		descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return nil, err
		}
		defer func() { _ = unix.Close(descriptor) }()
		if err := unix.Connect(descriptor, &unix.SockaddrUnix{Name: target.socketPath}); err != nil {
			return nil, err
		}
		callers[index] = &polledCaller{descriptor: descriptor, ledger: target.ledger, buffer: make([]byte, 0, 1024)}
	}
	deadline, latencies := time.Now().Add(duration), make([][]time.Duration, pollerCount)
	var pollers errgroup.Group
	for index, shared := range slices.Collect(slices.Chunk(callers, concurrentCallerCount/pollerCount)) {
		pollers.Go(func() (err error) {
			latencies[index], err = pollCallers(shared, deadline)
			return err
		})
	}
	err := pollers.Wait()
	return slices.Concat(latencies...), err
}

func newPolledRow(target service, requestsPerSample int) *row {
	return &row{
		name: fmt.Sprintf("%s polled x%d", target.label, concurrentCallerCount), requestsPerSample: requestsPerSample, processID: target.processID,
		runSlice: func(duration time.Duration) ([]time.Duration, error) { return runPolledLoop(target, duration) },
	}
}
