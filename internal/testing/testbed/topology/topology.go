// Package topology assigns hosts to machines and network endpoints, and
// evaluates partitions. It is deterministic, so every machine of a
// multi-machine run derives the same assignment from the same trace.
package topology

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"sync"

	"ringlet/internal/testing/testbed/trace"
)

// seedsPerSite lets a joiner reach its own site even if some seeds are down.
const seedsPerSite = 3

// MaxMachineHostCount limits the hosts of one machine of a multi-machine run.
const MaxMachineHostCount = 2000

// Machine is one computer of a multi-machine run.
type Machine struct {
	Address netip.Addr
	Site    string
	// IsDedicated reserves the machine for one of Layout.DedicatedHosts.
	IsDedicated bool
}

// Layout describes the available addresses.
type Layout struct {
	// Machines is empty in a single-machine run, where each host has its own
	// address in 127.LoopbackOctet.0.0/16. Otherwise the hosts of a machine
	// share its address and each uses two consecutive ports.
	Machines      []Machine
	LocalMachine  int
	LoopbackOctet byte
	BasePort      uint16
	// DedicatedHosts each get a dedicated machine of their site, while one is empty.
	DedicatedHosts []string
	// IsProxied makes hosts advertise the port after their daemon's.
	IsProxied bool
	// Depots have no seeds, and the network limits their links.
	Depots trace.Depots
}

// Host is the location of one daemon.
type Host struct {
	Name    string
	Site    string
	Index   int
	Machine int
	// Listen is the daemon's endpoint, and Advertise the one that peers dial.
	Listen    netip.AddrPort
	Advertise netip.AddrPort
}

// Topology is the set of all hosts on all machines. It is safe for concurrent use.
type Topology struct {
	layout Layout

	mutex          sync.RWMutex
	hosts          []Host
	indexByName    map[string]int
	indexByAddress map[netip.Addr]int
	hasDeparted    map[string]bool
	slotCounts     []int // hosts ever assigned, per machine
	// destroyedNames holds, per machine, the hosts that were ever destroyed.
	destroyedNames map[int]map[string]bool
}

// New returns an empty Topology.
func New(layout Layout) *Topology {
	return &Topology{
		layout:         layout,
		indexByName:    map[string]int{},
		indexByAddress: map[netip.Addr]int{},
		hasDeparted:    map[string]bool{},
		slotCounts:     make([]int, len(layout.Machines)),
		destroyedNames: map[int]map[string]bool{},
	}
}

// Depots returns those of the layout.
func (t *Topology) Depots() trace.Depots { return t.layout.Depots }

// GetLocalMachine returns the index of the machine that this process runs on.
func (t *Topology) GetLocalMachine() (machineIndex int, isMultiMachine bool) {
	return t.layout.LocalMachine, len(t.layout.Machines) > 0
}

// ListMachineEndpoints returns, by machine index, the host whose group a partition applies to
// the whole machine: its first, or a nameless one of its site. Each listens on the base port.
func (t *Topology) ListMachineEndpoints() []Host {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	hosts := make([]Host, len(t.layout.Machines))
	for machineIndex, machine := range t.layout.Machines {
		listen := netip.AddrPortFrom(machine.Address, t.layout.BasePort)
		hosts[machineIndex] = Host{Site: machine.Site, Machine: machineIndex, Listen: listen}
		if hostIndex, exists := t.indexByAddress[machine.Address]; exists {
			hosts[machineIndex] = t.hosts[hostIndex]
		}
	}
	return hosts
}

// AddHost assigns a location to a host. A name that was used before keeps its
// location, like a machine that is reinstalled.
func (t *Topology) AddHost(name, site string) (Host, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.hasDeparted, name)
	if index, exists := t.indexByName[name]; exists {
		t.hosts[index].Site = site
		return t.hosts[index], nil
	}
	host := Host{Name: name, Site: site, Index: len(t.hosts)}
	address := netip.AddrFrom4([4]byte{127, t.layout.LoopbackOctet, byte(1 + host.Index/250), byte(1 + host.Index%250)})
	port := int(t.layout.BasePort)
	if len(t.layout.Machines) > 0 {
		host.Machine = t.selectMachine(name, site)
		address = t.layout.Machines[host.Machine].Address
		port += 2 * t.slotCounts[host.Machine]
		if t.slotCounts[host.Machine] == MaxMachineHostCount {
			return Host{}, fmt.Errorf("host %q exceeds the limit of %d hosts on one machine", name, MaxMachineHostCount)
		}
		t.slotCounts[host.Machine]++
	}
	if port >= math.MaxUint16 {
		return Host{}, fmt.Errorf("host %q needs port %d: lower the base port %d", name, port+1, t.layout.BasePort)
	}
	host.Listen = netip.AddrPortFrom(address, uint16(port))
	host.Advertise = host.Listen
	if t.layout.IsProxied {
		host.Advertise = netip.AddrPortFrom(address, uint16(port+1))
	}
	t.hosts = append(t.hosts, host)
	t.indexByName[name] = host.Index
	if _, exists := t.indexByAddress[address]; !exists {
		t.indexByAddress[address] = host.Index
	}
	return host, nil
}

// selectMachine returns a dedicated machine if the host gets one. Otherwise it
// returns the least loaded shared machine of site, or of all sites if site has none.
// A machine whose hosts were all destroyed comes last, because a partition may still isolate it.
func (t *Topology) selectMachine(name, site string) int {
	hasSite := slices.ContainsFunc(t.layout.Machines, func(machine Machine) bool { return machine.Site == site && !machine.IsDedicated })
	isDedicated := slices.Contains(t.layout.DedicatedHosts, name)
	best := -1
	for index, machine := range t.layout.Machines {
		if machine.IsDedicated {
			if isDedicated && machine.Site == site && t.slotCounts[index] == 0 {
				return index
			}
		} else if (machine.Site == site || !hasSite) && (best < 0 || t.computeLoad(index) < t.computeLoad(best)) {
			best = index
		}
	}
	return best
}

func (t *Topology) computeLoad(machineIndex int) int {
	slotCount := t.slotCounts[machineIndex]
	if slotCount > 0 && len(t.destroyedNames[machineIndex]) == slotCount {
		return slotCount + MaxMachineHostCount
	}
	return slotCount
}

// MarkDestroyed affects the machines of later hosts, so every driver must call it and AddHost
// in the order of the trace.
func (t *Topology) MarkDestroyed(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, exists := t.indexByName[name]
	if !exists {
		return
	}
	machineIndex := t.hosts[index].Machine
	if t.destroyedNames[machineIndex] == nil {
		t.destroyedNames[machineIndex] = map[string]bool{}
	}
	t.destroyedNames[machineIndex][name] = true
}

// MarkDeparted excludes the named host from later seed lists.
func (t *Topology) MarkDeparted(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasDeparted[name] = true
}

// Hosts returns every host ever added, in order of addition.
func (t *Topology) Hosts() []Host {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Clone(t.hosts)
}

// FindByAddress returns the first host that was assigned address.
func (t *Topology) FindByAddress(address netip.Addr) (Host, bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	index, exists := t.indexByAddress[address]
	if !exists {
		return Host{}, false
	}
	return t.hosts[index], true
}

// SelectSeeds returns the endpoints of the oldest remaining hosts of each site that is no depot.
func (t *Topology) SelectSeeds() []string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	var seeds []string
	countBySite := map[string]int{}
	for _, host := range t.hosts {
		if !t.hasDeparted[host.Name] && countBySite[host.Site] < seedsPerSite && !slices.Contains(t.layout.Depots.Sites, host.Site) {
			countBySite[host.Site]++
			seeds = append(seeds, host.Advertise.String())
		}
	}
	return seeds
}

// AlignGroups returns the groups that can be enforced. Hosts that share a
// machine share a source address, so in a multi-machine run a partition that
// names hosts moves each machine into the group of its first host.
func (t *Topology) AlignGroups(groups [][]string) [][]string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	namesHost := slices.ContainsFunc(slices.Concat(groups...), func(name string) bool {
		_, isHost := t.indexByName[name]
		return isHost
	})
	if len(t.layout.Machines) == 0 || !namesHost {
		return groups
	}
	partition := NewPartition(groups, false)
	aligned := make([][]string, len(groups))
	for machineIndex, machine := range t.layout.Machines {
		if hostIndex, exists := t.indexByAddress[machine.Address]; exists {
			if group, isListed := partition.FindGroup(t.hosts[hostIndex]); isListed {
				aligned[group] = append(aligned[group], FormatMachineName(machineIndex))
			}
		}
	}
	return aligned
}
