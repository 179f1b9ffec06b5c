package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const etcdMemberCount = 3

// runEtcdSuite is the socket suite with rows for an allocator on etcd.
func runEtcdSuite(f *fixture) error {
	rows, err := f.newSocketTable()
	if err != nil {
		return err
	}
	for _, roundTrip := range []time.Duration{0, f.siteRoundTrip} {
		endpoints, err := f.startEtcd(roundTrip / 2)
		if err != nil {
			return err
		}
		for _, heldCount := range f.heldCounts {
			allocator, err := f.startEtcdAllocator(fmt.Sprint("etcd+", roundTrip), endpoints, heldCount)
			if err != nil {
				return err
			}
			rows = append(rows, f.newSocketRows(allocator, heldCount)...)
		}
	}
	return f.measureRows(rows...)
}

// startEtcd starts a cluster whose members are oneWayDelay apart, and returns its client URLs.
func (f *fixture) startEtcd(oneWayDelay time.Duration) (clientURLs []string, err error) {
	directory, err := os.MkdirTemp(f.diskRoot, "etcd-")
	if err != nil {
		return nil, err
	}
	var members []string
	var memberArguments [][]string
	var reservations []net.Listener
	for index := range etcdMemberCount {
		var listeners [3]net.Listener
		for listenerIndex := range listeners {
			if listeners[listenerIndex], err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
				return nil, err
			}
		}
		client, peer, relay := listeners[0], listeners[1], listeners[2]
		reservations = append(reservations, client, peer)
		f.addCleanup(relay.Close)
		advertised := peer
		if oneWayDelay > 0 {
			advertised = relay
			go relayConnections(relay, peer.Addr().String(), oneWayDelay)
		}
		name := fmt.Sprint("member-", index)
		members, clientURLs = append(members, name+"="+formatURL(advertised)), append(clientURLs, formatURL(client))
		memberArguments = append(memberArguments, []string{
			"--name", name, "--data-dir", filepath.Join(directory, name),
			"--listen-client-urls", formatURL(client), "--advertise-client-urls", formatURL(client),
			"--listen-peer-urls", formatURL(peer), "--initial-advertise-peer-urls", formatURL(advertised),
		})
	}
	for _, reservation := range reservations {
		_ = reservation.Close()
	}
	for _, arguments := range memberArguments {
		if _, err := f.startProcess(f.etcdPath, append(arguments, "--initial-cluster", strings.Join(members, ","))...); err != nil {
			return nil, fmt.Errorf("%w; install the package etcd-server or pass --etcd", err)
		}
	}
	return clientURLs, nil
}

func formatURL(listener net.Listener) string { return "http://" + listener.Addr().String() }

func (f *fixture) startEtcdAllocator(label string, endpoints []string, heldCount int) (service, error) {
	directory, err := os.MkdirTemp(f.runtimeRoot, "etcd-")
	if err != nil {
		return service{}, err
	}
	started := service{label: label, socketPath: filepath.Join(directory, "ringlet.sock"), buildDirectory: f.buildDirectories[0], ledger: newLedger()}
	started.processID, err = f.startProcess(locateTool("etcd-allocator"),
		"-socket", started.socketPath, "-endpoints", strings.Join(endpoints, ","), "-cidr", addressBlock.String())
	if err != nil {
		return service{}, err
	}
	return started, errors.Join(f.waitForSocket(started.socketPath), started.holdAddresses(heldCount))
}
