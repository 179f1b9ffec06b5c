package main

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sync/errgroup"

	"ringlet/internal/testing/testbed/localapi"
)

const (
	usualHeldCount        = 600
	concurrentCallerCount = 64
)

// service is a server of the local API: a Ringlet daemon or an etcd allocator.
type service struct {
	label, socketPath string
	// buildDirectory holds the CNI plugin that calls the service.
	buildDirectory string
	processID      int
	ledger         *ledger
}

// socketClient is an addressClient for the local API.
type socketClient struct{ *localapi.Connection }

func (s service) newClient() socketClient {
	return socketClient{&localapi.Connection{SocketPath: s.socketPath, Timeout: localapi.RequestTimeout}}
}

func (c socketClient) allocateAddress(id string) (netip.Addr, error) {
	reply := c.Allocate(id, netip.Addr{})
	return reply.Address, checkReply(reply)
}

func (c socketClient) releaseAddress(id string, _ netip.Addr) error {
	return checkReply(c.Release(id))
}

func checkReply(reply localapi.Reply) error {
	if reply.Outcome != localapi.OK {
		return fmt.Errorf("request failed with %s: %s", reply.Outcome, reply.Message)
	}
	return nil
}

// holdAddress allocates requested, or any address if it is zero, and keeps it.
func (s service) holdAddress(client socketClient, requested netip.Addr) error {
	id := newContainerID()
	reply := client.Allocate(id, requested)
	if err := checkReply(reply); err != nil {
		return err
	}
	return s.ledger.addAllocation(id, reply.Address)
}

func (s service) holdAddresses(count int) error {
	return s.sendConcurrently(count, func(client socketClient, _ int) error { return s.holdAddress(client, netip.Addr{}) })
}

func (s service) sendConcurrently(requestCount int, send func(client socketClient, index int) error) error {
	var group errgroup.Group
	for callerIndex := range min(requestCount, concurrentCallerCount) {
		group.Go(func() (err error) {
			client := s.newClient()
			defer client.Close()
			for index := callerIndex; index < requestCount && err == nil; index += concurrentCallerCount {
				err = send(client, index)
			}
			return err
		})
	}
	return group.Wait()
}

// openClient returns a client whose connection is open until the fixture closes.
func (f *fixture) openClient(target service) socketClient {
	client := target.newClient()
	err := client.Open()
	f.addCleanup(func() error {
		client.Close()
		return err
	})
	return client
}

// newSocketRows returns a sequential and a concurrent closed loop.
func (f *fixture) newSocketRows(target service, heldCount int) (rows []*row) {
	for _, callerCount := range []int{1, concurrentCallerCount} {
		callers := make([]operation, callerCount)
		for index := range callers {
			callers[index] = target.ledger.newCycle(f.openClient(target), allocationPhase)
		}
		added := newRow(fmt.Sprintf("%s %d x%d", target.label, heldCount, callerCount), callers...)
		added.requestsPerSample, added.processID = 2, target.processID
		rows = append(rows, added)
	}
	return rows
}

func (f *fixture) newSocketTable() ([]*row, error) {
	syncFile, syncErr := f.newSyncFloor()
	exchangeMessage, socketErr := f.newSocketFloor(false)
	exchangeDurably, durableErr := f.newSocketFloor(true)
	floor, floorCallers, floorErr := f.startFloorServer()
	if err := errors.Join(syncErr, socketErr, durableErr, floorErr); err != nil {
		return nil, err
	}
	rows := []*row{
		newRow("fdatasync", timeCall(syncFile)), newRow("round trip", timeCall(exchangeMessage)), newRow("durable echo", timeCall(exchangeDurably)),
	}
	for _, callerCount := range []int{1, concurrentCallerCount} {
		var callers []operation
		for _, call := range floorCallers[:callerCount] {
			callers = append(callers, timeCall(call))
		}
		added := newRow(fmt.Sprint("floor x", callerCount), callers...)
		added.requestsPerSample, added.processID = 1, floor.processID
		rows = append(rows, added)
	}
	rows = append(rows, newPolledRow(floor, 1))
	for _, heldCount := range f.heldCounts {
		hosts, err := f.startHosts(heldCount)
		if err != nil {
			return nil, err
		}
		for _, host := range hosts {
			rows = append(append(rows, f.newSocketRows(host.service, heldCount)...), newPolledRow(host.service, 2))
		}
	}
	return rows, nil
}

func runSocketSuite(f *fixture) error {
	rows, err := f.newSocketTable()
	if err != nil {
		return err
	}
	return f.measureRows(rows...)
}
