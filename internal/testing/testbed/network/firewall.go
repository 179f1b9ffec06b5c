package network

import (
	"errors"
	"fmt"
	"math"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"ringlet/internal/testing/testbed/topology"
)

// machinePortCount ports from the base port are filtered on each machine, two for each host.
const machinePortCount = 2 * topology.MaxMachineHostCount

// tableCount gives each firewall of this process its own nftables table.
var tableCount atomic.Int64

// firewall drops packets on input, so the sender sees no error. A packet costs
// two hash lookups, whatever the number of hosts and groups.
type firewall struct {
	hosts *topology.Topology
	table string
	// formatChains returns the content of table under a partition.
	formatChains func(topology.Partition) string

	mutex     sync.Mutex
	partition topology.Partition
	// loadedChains is the content of table in the kernel.
	loadedChains string
}

// ProbeNftables returns nil if ModeNftables works for this user, by loading a
// sample ruleset in a temporary namespace.
func ProbeNftables() error {
	host, err := topology.New(topology.Layout{}).AddHost("probe", "a")
	if err != nil {
		return err
	}
	partition := topology.NewPartition([][]string{{"a"}, {"b"}}, true)
	return runNft(formatRuleset("probe", formatHostChains(partition, []topology.Host{host})), buildNamespaceAttributes())
}

func newFirewall(hosts *topology.Topology) (Network, error) {
	f := &firewall{hosts: hosts, table: fmt.Sprintf("ringlet_testbed_%d", tableCount.Add(1))}
	if machineIndex, isMultiMachine := hosts.GetLocalMachine(); isMultiMachine {
		f.table = fmt.Sprintf("ringlet_testbed_machine_%d", machineIndex)
		f.formatChains = func(partition topology.Partition) string { return formatMachineChain(partition, hosts) }
		// This fails early without nft, and removes the table of a driver that was killed.
		return f, f.SetPartition(topology.Partition{})
	}
	if !IsInNamespace() {
		return nil, errors.New("network mode nftables only runs in a network namespace that the testbed created")
	}
	f.formatChains = func(partition topology.Partition) string { return formatHostChains(partition, hosts.Hosts()) }
	return f, nil
}

// AttachHost runs nft only for a host that the loaded rules lack. A run for each restart
// would queue up in a large fleet, and delay the later starts and the next partition.
func (f *firewall) AttachHost(host topology.Host) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, isMultiMachine := f.hosts.GetLocalMachine()
	if _, isListed := f.partition.FindGroup(host); !isListed || isMultiMachine {
		return nil
	}
	if chains := f.formatChains(f.partition); chains != f.loadedChains {
		return f.loadChains(chains)
	}
	return nil
}

func (f *firewall) SetPartition(partition topology.Partition) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.partition = partition
	return f.loadChains(f.formatChains(partition))
}

func (f *firewall) Close() error { return f.SetPartition(topology.Partition{}) }

func (f *firewall) loadChains(chains string) error {
	if err := runNft(formatRuleset(f.table, chains), nil); err != nil {
		return err
	}
	f.loadedChains = chains
	return nil
}

// formatRuleset returns one transaction that replaces table, or deletes it if chains is empty.
func formatRuleset(table, chains string) string {
	deletion := fmt.Sprintf("table ip %[1]s\ndelete table ip %[1]s\n", table)
	if chains == "" {
		return deletion
	}
	return fmt.Sprintf("%stable ip %s {\n%s}\n", deletion, table, chains)
}

// formatMachineChain drops the packets that the local machine must not receive. It matches
// only the daemons' ports, because the machine has other traffic.
func formatMachineChain(partition topology.Partition, hosts *topology.Topology) string {
	machineIndex, _ := hosts.GetLocalMachine()
	machines := hosts.ListMachineEndpoints()
	local := machines[machineIndex]
	var sources []string
	for _, source := range machines {
		if partition.IsBlocked(source, local) {
			sources = append(sources, source.Listen.Addr().String())
		}
	}
	if len(sources) == 0 {
		return ""
	}
	match := fmt.Sprintf("ip daddr %s ip saddr { %s }", local.Listen.Addr(), strings.Join(sources, ", "))
	ports := fmt.Sprintf("%d-%d", local.Listen.Port(), min(int(local.Listen.Port())+machinePortCount-1, math.MaxUint16))
	return fmt.Sprintf(
		"chain input { type filter hook input priority 0; %[1]s tcp dport %[2]s drop; %[1]s tcp sport %[2]s drop; %[1]s udp dport %[2]s drop; }\n",
		match, ports)
}

// formatHostChains marks a packet with its destination's group, then jumps to the chain of
// its source's group.
func formatHostChains(partition topology.Partition, hosts []topology.Host) string {
	var marks, jumps []string
	for _, host := range hosts {
		if group, isListed := partition.FindGroup(host); isListed {
			marks = append(marks, fmt.Sprintf("%s : %d", host.Listen.Addr(), group))
			jumps = append(jumps, fmt.Sprintf("%s : jump from_%d", host.Listen.Addr(), group))
		}
	}
	if len(marks) == 0 {
		return ""
	}
	comparison := "!="
	if partition.IsOneWay() {
		comparison = ">"
	}
	var ruleset []byte
	for group := range partition.GroupCount() {
		ruleset = fmt.Appendf(ruleset, "chain from_%[1]d { meta mark %[2]s %[1]d drop; }\n", group, comparison)
	}
	return string(fmt.Appendf(ruleset,
		"chain input { type filter hook input priority 0; meta mark set ip daddr map { %s } ip saddr vmap { %s }; }\n",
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
