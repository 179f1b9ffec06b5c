package hostport

import (
	"net/netip"
	"os/exec"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/testing/prerequisite"
)

// createOwner returns an owner whose interface is up, and a mapping of each of portCount ports from firstPort to address.
func createOwner(t testing.TB, directory, name, address string, firstPort, portCount uint16) (_ Owner, mappings []Mapping) {
	output, err := exec.Command("ip", "link", "add", name, "up", "type", "veth", "peer", "name", name+"-peer").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for index := range portCount {
		mappings = append(mappings, Mapping{
			"tcp", netip.AddrPortFrom(netip.IPv4Unspecified(), firstPort+index), netip.AddrPortFrom(netip.MustParseAddr(address), firstPort+index),
		})
	}
	return Owner{directory, name}, mappings
}

func setMappings(t testing.TB, owner Owner, mappings []Mapping) {
	_, err := owner.SetMappings(mappings)
	require.NoError(t, err)
}

// listInstalledMappings returns the kernel's mappings in the order of their precedence, and those of one map by their port.
func listInstalledMappings(t *testing.T) (mappings []Mapping) {
	require.NoError(t, runTransaction(func(query *transaction) error {
		listed, err := query.listOwnRules()
		for _, installed := range listed {
			ofRule, err := query.listMappings([]rule{installed}, "")
			require.NoError(t, err)
			mappings = append(mappings, normalizeMappings(ofRule)...)
		}
		return err
	}))
	return mappings
}

func acceptHolder(string, netip.Addr) bool { return true }

func TestRepairAfterAFlushKeepsTheRulesOfAnOverlappingAddFirst(t *testing.T) {
	prerequisite.RequirePrograms(t, "nft")
	for name, commitsBeforeListing := range map[string]bool{"commit after the listing": false, "record after the listing": true} {
		t.Run(name, func(t *testing.T) {
			netnstest.IsolateThread(t)
			directory := t.TempDir()
			first, firstMappings := createOwner(t, directory, "first", "10.32.0.1", 8080, 1)
			second, secondMappings := createOwner(t, directory, "second", "10.32.0.2", 8080, 1)
			last, lastMappings := createOwner(t, directory, "last", "10.32.0.3", 8080, 1)
			setMappings(t, first, firstMappings)
			setMappings(t, second, secondMappings)
			require.NoError(t, exec.Command("nft", "flush", "ruleset").Run())
			continueAdd := sync.OnceFunc(func() { setMappings(t, last, lastMappings) })
			if commitsBeforeListing {
				continueAdd()
				require.NoError(t, last.removeRecord())
			}
			// Repair calls isHolder between its reads and its commit.
			require.NoError(t, Repair(directory, func(string, netip.Addr) bool {
				continueAdd()
				return true
			}))
			require.Equal(t, slices.Concat(lastMappings, secondMappings, firstMappings), listInstalledMappings(t))
		})
	}
}

// Repair reads the records while the ADD has none, and recovers one after the ADD has written its own.
func TestRepairKeepsTheRecordOfAnOverlappingAdd(t *testing.T) {
	prerequisite.RequirePrograms(t, "nft")
	for name, replacesMappings := range map[string]bool{"first ADD": false, "repeated ADD": true} {
		t.Run(name, func(t *testing.T) {
			netnstest.IsolateThread(t)
			directory := t.TempDir()
			first, firstMappings := createOwner(t, directory, "first", "10.32.0.1", 8080, 1)
			last, lastMappings := createOwner(t, directory, "last", "10.32.0.2", 8080, 2)
			setMappings(t, first, firstMappings)
			require.NoError(t, exec.Command("nft", "flush", "ruleset").Run())
			setMappings(t, last, lastMappings)
			require.NoError(t, last.removeRecord())
			continueAdd := sync.OnceFunc(func() {
				if replacesMappings {
					lastMappings = lastMappings[:1]
					setMappings(t, last, lastMappings)
				} else {
					require.NoError(t, newRecord(last, lastMappings).replaceFile())
				}
			})
			isHolder := func(string, netip.Addr) bool {
				continueAdd()
				return true
			}
			require.NoError(t, Repair(directory, isHolder))
			require.NoError(t, exec.Command("nft", "flush", "ruleset").Run())
			require.NoError(t, Repair(directory, isHolder))
			require.Equal(t, slices.Concat(lastMappings, firstMappings), listInstalledMappings(t))
		})
	}
}
