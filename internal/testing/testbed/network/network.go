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

// Delays holds the one-way delays between two hosts. Only ModeProxy can add them.
type Delays struct{ InsideSite, BetweenSites time.Duration }

// New returns the Network for mode.
func New(mode Mode, hosts *topology.Topology, delays Delays) (Network, error) {
	if delays != (Delays{}) && mode != ModeProxy {
		return nil, fmt.Errorf("delays of %v inside a site and %v between sites need network mode %q, got %q", delays.InsideSite, delays.BetweenSites, ModeProxy, mode)
	}
	if len(hosts.Depots().Sites) > 0 && mode != ModeProxy {
		return nil, fmt.Errorf("a trace with depots needs network mode %q, got %q", ModeProxy, mode)
	}
	switch mode {
	case ModeNftables:
		return newFirewall(hosts)
	case ModeProxy:
		return newProxy(hosts, delays), nil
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
