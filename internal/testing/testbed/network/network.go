// Package network partitions the traffic between daemons silently, either with
// nftables or with a user-space TCP proxy.
package network

import (
	"fmt"
	"time"

	"ringlet/internal/testing/testbed/topology"
)

// Mode selects the implementation of Network.
type Mode string

const (
	// ModeNftables drops packets in the kernel. On one machine it needs RunInNamespace.
	ModeNftables Mode = "nftables"
	// ModeProxy relays every connection through this process.
	ModeProxy Mode = "proxy"
	// ModeDirect leaves the network alone: its faults are injected from outside.
	ModeDirect Mode = "direct"
)

// Network controls the links between daemons.
type Network interface {
	// AttachHost must be called before the daemon of a local host first starts.
	AttachHost(host topology.Host) error
	// SetPartition replaces the partition in force. The zero value heals.
	SetPartition(partition topology.Partition) error
	Close() error
}

// New returns the Network for mode. siteDelay is the one-way delay between
// hosts of different sites, which only ModeProxy can add.
func New(mode Mode, hosts *topology.Topology, siteDelay time.Duration) (Network, error) {
	if siteDelay != 0 && mode != ModeProxy {
		return nil, fmt.Errorf("site delay %v needs network mode %q, got %q", siteDelay, ModeProxy, mode)
	}
	if len(hosts.Depots().Sites) > 0 && mode != ModeProxy {
		return nil, fmt.Errorf("a trace with depots needs network mode %q, got %q", ModeProxy, mode)
	}
	switch mode {
	case ModeNftables:
		return newFirewall(hosts)
	case ModeProxy:
		return newProxy(hosts, siteDelay), nil
	case ModeDirect:
		return direct{}, nil
	}
	return nil, fmt.Errorf("unknown network mode %q: expected %q, %q or %q", mode, ModeNftables, ModeProxy, ModeDirect)
}

type direct struct{}

func (direct) AttachHost(topology.Host) error { return nil }
func (direct) Close() error                   { return nil }

func (direct) SetPartition(topology.Partition) error {
	return fmt.Errorf("network mode %q cannot apply a partition: use mode %q, or a trace without partitions", ModeDirect, ModeProxy)
}
