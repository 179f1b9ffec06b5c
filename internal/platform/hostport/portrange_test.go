package hostport

import (
	"fmt"
	"math"
	"net/netip"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/testing/prerequisite"
)

// checkCostBesidePortRange fails if another container's range of ports makes operation much more
// expensive. It counts heap allocations, which follow the number of listed rules and do not depend on the load.
func checkCostBesidePortRange(t *testing.T, operation func(small Owner, mappings []Mapping)) {
	const portCount, maxRatio = 2000, 3
	netnstest.IsolateThread(t)
	directory := t.TempDir()
	small, smallMappings := createOwner(t, directory, "small", "10.32.0.1", 8080, 1)
	large, largeMappings := createOwner(t, directory, "large", "10.32.0.2", 20000, portCount)
	setMappings(t, small, smallMappings)
	countAllocations := func(otherMappings []Mapping) float64 {
		setMappings(t, large, otherMappings)
		return testing.AllocsPerRun(1, func() { operation(small, smallMappings) })
	}
	baseline, actual := countAllocations(largeMappings[:1]), countAllocations(largeMappings)
	require.LessOrEqual(t, actual, maxRatio*baseline, "the cost grows with another container's ports")
}

// Every commit of another DEL (N539) or of another program (N544) during such a listing would restart it.
func TestDeleteDoesNotListThePortRangeOfAnotherContainer(t *testing.T) {
	checkCostBesidePortRange(t, func(small Owner, mappings []Mapping) {
		setMappings(t, small, nil)
		setMappings(t, small, mappings)
	})
}

// The gate's scan waits for ListDestinations.
func TestListingOfDestinationsDoesNotGrowWithAPortRange(t *testing.T) {
	checkCostBesidePortRange(t, func(_ Owner, mappings []Mapping) {
		destinations, err := ListDestinations()
		require.NoError(t, err)
		require.Contains(t, destinations, mappings[0].Container.Addr())
	})
}

// An idle daemon runs Repair every 2 s.
func TestRepairWithoutDamageDoesNotGrowWithAPortRange(t *testing.T) {
	checkCostBesidePortRange(t, func(small Owner, _ []Mapping) {
		require.NoError(t, Repair(small.RuntimeDirectory, func(string, netip.Addr) bool { return true }))
	})
}

func TestAddAndDeleteDoNotListTheRulesOfOtherContainers(t *testing.T) {
	netnstest.IsolateThread(t)
	directory := t.TempDir()
	small, mappings := createOwner(t, directory, "small", "10.32.0.1", 8080, 9)
	mappings = append(mappings, parseRecord("udp [::]:53 [fd00::1]:53\n")...)
	setMappings(t, small, mappings)
	countAllocations := func() float64 {
		return testing.AllocsPerRun(1, func() {
			require.NoError(t, small.CheckMappings(mappings))
			setMappings(t, small, nil)
			setMappings(t, small, mappings)
		})
	}
	baseline := countAllocations()
	for index := range 200 {
		setMappings(t, Owner{directory, fmt.Sprint("other", index)}, parseRecord(fmt.Sprintf("tcp 0.0.0.0:80 10.32.1.%d:80\n", index)))
	}
	require.Less(t, countAllocations(), 1.2*baseline)
}

func TestIdleRepairListsNoRuleUntilSomethingChanges(t *testing.T) {
	prerequisite.RequirePrograms(t, "nft")
	netnstest.IsolateThread(t)
	owner, mappings := createOwner(t, t.TempDir(), "web", "10.32.0.1", 8080, 9)
	setMappings(t, owner, mappings)
	var repairer Repairer
	repairTwice := func() {
		for range 2 {
			require.NoError(t, repairer.Repair(owner.RuntimeDirectory, acceptHolder))
		}
	}
	require.Less(t, testing.AllocsPerRun(1, repairTwice), testing.AllocsPerRun(1, func() { _ = Repair(owner.RuntimeDirectory, acceptHolder) }))
	runNft(t, "", "flush", "chain", "ip", tableName, "web")
	repairTwice()
	require.NoError(t, owner.CheckMappings(mappings))
	require.NoError(t, owner.removeRecord())
	repairTwice()
	require.ElementsMatch(t, mappings, owner.readRecord().parseMappings())
	repairTwice()
	require.NoError(t, exec.Command("ip", "link", "set", "web", "down").Run())
	repairTwice()
	require.Empty(t, listInstalledMappings(t))
}

func TestEveryPortCanBeMapped(t *testing.T) {
	netnstest.IsolateThread(t)
	owner, mappings := createOwner(t, t.TempDir(), "large", "10.32.0.1", 1, math.MaxUint16)
	setMappings(t, owner, mappings)
	require.NoError(t, owner.CheckMappings(mappings))
	setMappings(t, owner, mappings[1:])
	require.ErrorContains(t, owner.CheckMappings(mappings), mappings[0].String())
}

func BenchmarkRepairWithoutDamage(b *testing.B) {
	for _, portCount := range []uint16{1, maxSharedMappingCount, 20} {
		b.Run(fmt.Sprint("500 containers with ", portCount), func(b *testing.B) {
			netnstest.IsolateThread(b)
			directory := b.TempDir()
			for index := range 500 {
				owner, mappings := createOwner(b, directory, fmt.Sprint("web", index), fmt.Sprintf("10.32.%d.%d", index/256, index%256), 8080, portCount)
				setMappings(b, owner, mappings)
			}
			for b.Loop() {
				require.NoError(b, Repair(directory, acceptHolder))
			}
		})
	}
}

func BenchmarkAdd(b *testing.B) {
	for _, containerCount := range []int{1, 500} {
		for _, portCount := range []int{1, maxSharedMappingCount, 20} {
			b.Run(fmt.Sprintf("beside %d dual-stack containers with %d", containerCount, portCount), func(b *testing.B) {
				netnstest.IsolateThread(b)
				directory := b.TempDir()
				addContainer := func(index, portCount int) Owner {
					var lines string
					for port := range portCount {
						lines += fmt.Sprintf("tcp 0.0.0.0:%d 10.32.%d.%d:80\ntcp [::]:%[1]d [fd00::%[2]d:%d]:80\n", 8080+port, index/256, index%256)
					}
					owner := Owner{directory, fmt.Sprint("web", index)}
					setMappings(b, owner, parseRecord(lines))
					return owner
				}
				for index := range containerCount {
					addContainer(index, portCount)
				}
				for b.Loop() {
					owner := addContainer(containerCount, 1)
					b.StopTimer()
					setMappings(b, owner, nil)
					time.Sleep(closeDelay / 4)
					b.StartTimer()
				}
			})
		}
	}
}
