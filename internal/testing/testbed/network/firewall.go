package network

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"ringlet/internal/testing/testbed/topology"
)

// tableCount gives each firewall of this process its own nftables table.
var tableCount atomic.Int64

// firewall drops packets on input, so the sender sees no error. A packet costs
// two hash lookups, whatever the number of hosts and groups.
type firewall struct {
	hosts *topology.Topology
	table string

	mutex     sync.Mutex
	partition topology.Partition
}

// ProbeNftables returns nil if ModeNftables works for this user, by loading a
// sample ruleset in a temporary namespace.
func ProbeNftables() error {
	host, err := topology.New(topology.Layout{}).AddHost("probe", "a")
	if err != nil {
		return err
	}
	partition := topology.NewPartition([][]string{{"a"}, {"b"}}, true)
	return runNft(formatRuleset("probe", partition, []topology.Host{host}), buildNamespaceAttributes())
}

func newFirewall(hosts *topology.Topology) (Network, error) {
	if !IsInNamespace() {
		return nil, errors.New("network mode nftables only runs in a network namespace that the testbed created")
	}
	return &firewall{hosts: hosts, table: fmt.Sprintf("ringlet_testbed_%d", tableCount.Add(1))}, nil
}

func (f *firewall) AttachHost(host topology.Host) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, isListed := f.partition.FindGroup(host); !isListed {
		return nil
	}
	return f.loadRuleset()
}

func (f *firewall) SetPartition(partition topology.Partition) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.partition = partition
	return f.loadRuleset()
}

func (f *firewall) Close() error { return f.SetPartition(topology.Partition{}) }

func (f *firewall) loadRuleset() error {
	return runNft(formatRuleset(f.table, f.partition, f.hosts.Hosts()), nil)
}

// formatRuleset returns one transaction that replaces table. It marks a packet
// with its destination's group, then jumps to the chain of its source's group.
func formatRuleset(table string, partition topology.Partition, hosts []topology.Host) string {
	var marks, jumps []string
	for _, host := range hosts {
		if group, isListed := partition.FindGroup(host); isListed {
			marks = append(marks, fmt.Sprintf("%s : %d", host.Listen.Addr(), group))
			jumps = append(jumps, fmt.Sprintf("%s : jump from_%d", host.Listen.Addr(), group))
		}
	}
	ruleset := fmt.Appendf(nil, "table ip %[1]s\ndelete table ip %[1]s\n", table)
	if len(marks) == 0 {
		return string(ruleset)
	}
	comparison := "!="
	if partition.IsOneWay() {
		comparison = ">"
	}
	ruleset = fmt.Appendf(ruleset, "table ip %s {\n", table)
	for group := range partition.GroupCount() {
		ruleset = fmt.Appendf(ruleset, "chain from_%[1]d { meta mark %[2]s %[1]d drop; }\n", group, comparison)
	}
	return string(fmt.Appendf(ruleset,
		"chain input { type filter hook input priority 0; meta mark set ip daddr map { %s } ip saddr vmap { %s }; }\n}\n",
		strings.Join(marks, ", "), strings.Join(jumps, ", ")))
}

func runNft(ruleset string, attributes *syscall.SysProcAttr) error {
	path, err := exec.LookPath("nft")
	if err != nil {
		path = "/usr/sbin/nft" // absent from the PATH of unprivileged users
	}
	command := exec.Command(path, "-f", "-")
	command.Stdin = strings.NewReader(ruleset)
	command.SysProcAttr = attributes
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run nft: %w: %.500s", err, output)
	}
	return nil
}
