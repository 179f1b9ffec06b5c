package hostport

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/testing/prerequisite"
)

// writeUnconvertedRules is the SetMappings of commit 6a547762, for a first ADD with wildcard addresses of IPv4.
func writeUnconvertedRules(t *testing.T, owner Owner, mappings []Mapping) {
	require.NoError(t, runTransaction(func(change *transaction) error {
		change.ensureBaseChains(unix.NFPROTO_IPV4)
		rules := buildMasqueradeRules(owner.HostInterface, mappings[0].Container.Addr())
		for _, mapping := range slices.Backward(mappings) {
			rules = append(rules, buildTranslationRule(owner.HostInterface, mappingChain, []Mapping{mapping}))
		}
		for _, added := range rules {
			change.addRule(added, 0)
		}
		return nil
	}))
	require.NoError(t, newRecord(owner, mappings).replaceFile())
}

func runNft(t *testing.T, input string, arguments ...string) string {
	command := exec.Command("nft", arguments...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestRulesOfThePreviousReleaseAreDeletedOrConvertedInOrder(t *testing.T) {
	prerequisite.RequirePrograms(t, "nft")
	netnstest.IsolateThread(t)
	directory := t.TempDir()
	deleted, deletedMappings := createOwner(t, directory, "deleted", "10.32.0.1", 8080, 3)
	first, firstMappings := createOwner(t, directory, "first", "10.32.0.2", 8080, 9)
	second, secondMappings := createOwner(t, directory, "second", "10.32.0.3", 8080, 3)
	last, lastMappings := createOwner(t, directory, "last", "10.32.0.4", 8080, 9)
	writeUnconvertedRules(t, deleted, deletedMappings)
	writeUnconvertedRules(t, first, firstMappings)
	setMappings(t, second, secondMappings)
	writeUnconvertedRules(t, last, lastMappings)
	require.NoError(t, deleted.CheckMappings(deletedMappings))
	setMappings(t, deleted, nil)
	require.NotContains(t, runNft(t, "", "list", "ruleset"), "deleted")

	require.NoError(t, Repair(directory, acceptHolder))
	require.Equal(t, slices.Concat(lastMappings, secondMappings, firstMappings), listInstalledMappings(t))
	converted := runNft(t, "", "--handle", "list", "ruleset")
	require.Equal(t, 2+len(secondMappings), strings.Count(converted, "dnat to"))
	require.NoError(t, Repair(directory, acceptHolder))
	require.Equal(t, converted, runNft(t, "", "--handle", "list", "ruleset"), "an intact table is not rewritten")
}

func TestConversionKeepsTheRulesOfATruncatedRecord(t *testing.T) {
	netnstest.IsolateThread(t)
	owner, mappings := createOwner(t, t.TempDir(), "web", "10.32.0.1", 8080, 3)
	writeUnconvertedRules(t, owner, mappings)
	require.NoError(t, newRecord(owner, mappings[:1]).replaceFile())
	require.NoError(t, Repair(owner.RuntimeDirectory, acceptHolder))
	require.Equal(t, mappings, listInstalledMappings(t))
}

// Each change leaves rules whose handles do not follow their chain's, or a chain without its jump.
func TestRepairAndDeleteFollowAnotherProgramsChange(t *testing.T) {
	prerequisite.RequirePrograms(t, "nft")
	for name, script := range map[string]string{
		"restore": "flush ruleset\nSAVED", "second copy": "SAVED", "table": "flush table ip ringlet_hostports",
		"jumps": "flush chain ip ringlet_hostports mappings", "own chain": "flush chain ip ringlet_hostports web",
		"one family": "delete table ip6 ringlet_hostports",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			netnstest.IsolateThread(t)
			other, otherMappings := createOwner(t, t.TempDir(), "other", "10.32.0.2", 8080, 1)
			owner, mappings := createOwner(t, other.RuntimeDirectory, "web", "10.32.0.1", 8080, 9)
			mappings = append(mappings, parseRecord("udp [fd01::1]:53 [fd00::1]:5353\nudp [::]:53 [fd00::1]:5354\n")...)
			setMappings(t, other, otherMappings)
			setMappings(t, owner, mappings)
			script := strings.Replace(script, "SAVED", runNft(t, "", "list", "ruleset"), 1)
			runNft(t, script, "--file", "-")
			require.NoError(t, Repair(owner.RuntimeDirectory, acceptHolder))
			require.NoError(t, owner.CheckMappings(mappings))
			require.Equal(t, slices.Concat(mappings[:9], otherMappings, mappings[9:]), listInstalledMappings(t))

			runNft(t, script, "--file", "-")
			setMappings(t, owner, nil)
			require.NotContains(t, runNft(t, "", "list", "ruleset"), "web")
			require.NoError(t, Repair(owner.RuntimeDirectory, acceptHolder))
			require.Equal(t, otherMappings, listInstalledMappings(t))
		})
	}
}

// The handles after the chain of an owner that is not the newest lead only to the first copy of its rules.
func TestAddAndDeleteRemoveBothCopiesOfTheRules(t *testing.T) {
	prerequisite.RequirePrograms(t, "nft")
	for _, keptCount := range []int{0, 1} {
		t.Run(fmt.Sprint(keptCount), func(t *testing.T) {
			netnstest.IsolateThread(t)
			owner, mappings := createOwner(t, t.TempDir(), "web", "10.32.0.1", 8080, 2)
			other, otherMappings := createOwner(t, owner.RuntimeDirectory, "other", "10.32.0.2", 9090, 1)
			setMappings(t, owner, mappings)
			setMappings(t, other, otherMappings)
			runNft(t, runNft(t, "", "list", "ruleset"), "--file", "-")
			setMappings(t, owner, mappings[:keptCount])
			require.Equal(t, slices.Concat(mappings[:keptCount], otherMappings, otherMappings), listInstalledMappings(t))
		})
	}
}

// After a flush, the handles that a DEL has read can be those of another container's rules.
func TestDeleteSparesRulesThatHaveTakenOverItsHandles(t *testing.T) {
	prerequisite.RequirePrograms(t, "nft")
	netnstest.IsolateThread(t)
	owner, mappings := createOwner(t, t.TempDir(), "web", "10.32.0.1", 8080, 2)
	other, otherMappings := createOwner(t, owner.RuntimeDirectory, "other", "10.32.0.2", 9090, 2)
	setMappings(t, owner, mappings)
	require.ErrorIs(t, attemptTransaction(func(change *transaction) error {
		rules, err := change.findOwnerRules(owner.HostInterface)
		change.deleteOwnerRules(owner.HostInterface, rules)
		runNft(t, "", "flush", "ruleset")
		setMappings(t, other, otherMappings)
		setMappings(t, owner, mappings)
		return err
	}), errConflict)
	require.NoError(t, other.CheckMappings(otherMappings))
}

func TestNormalizedMappingsTranslateLikeTheFirstMatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	addresses := []netip.Addr{netip.IPv4Unspecified(), netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")}
	drawMapping := func() Mapping {
		return Mapping{[]string{"tcp", "udp"}[random.IntN(2)], netip.AddrPortFrom(addresses[random.IntN(3)], uint16(1+random.IntN(2))),
			netip.AddrPortFrom(netip.MustParseAddr("10.32.0.1"), uint16(1+random.IntN(1000)))}
	}
	findFirstMatch := func(mappings []Mapping, packet Mapping) netip.AddrPort {
		for _, mapping := range mappings {
			if host := mapping.Host; mapping.Protocol == packet.Protocol && (host == packet.Host || (host.Addr().IsUnspecified() && host.Port() == packet.Host.Port())) {
				return mapping.Container
			}
		}
		return netip.AddrPort{}
	}
	var mappings []Mapping
	for range 2000 {
		mappings = append(mappings[max(0, len(mappings)-6):], drawMapping())
		packet := drawMapping()
		require.Equal(t, findFirstMatch(mappings, packet), findFirstMatch(normalizeMappings(mappings), packet), mappings)
	}
}

func TestAddReplacesTheRulesOfThePreviousRelease(t *testing.T) {
	netnstest.IsolateThread(t)
	owner, mappings := createOwner(t, t.TempDir(), "web", "10.32.0.1", 8080, 3)
	writeUnconvertedRules(t, owner, mappings)
	setMappings(t, owner, mappings[1:])
	require.Equal(t, mappings[1:], listInstalledMappings(t))
}
