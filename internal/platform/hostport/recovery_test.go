package hostport

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildListedRules returns the rules of an owner that maps port 8080 to each of destinations, as a listing has them.
func buildListedRules(hostInterface string, destinations ...string) []rule {
	var mappings []Mapping
	for _, text := range destinations {
		destination := netip.MustParseAddrPort(text)
		wildcard := netip.PrefixFrom(destination.Addr(), 0).Masked().Addr()
		mappings = append(mappings, Mapping{"tcp", netip.AddrPortFrom(wildcard, 8080), destination})
	}
	return buildRules(hostInterface, mappings, 0)
}

// newOfflinePass returns a pass that has listed rules, and finds the kernel's table empty.
func newOfflinePass(rules []rule) *repairPass {
	pass := &repairPass{transaction: &transaction{}, isHolder: acceptHolder, rulesByOwner: groupRules(rules)}
	pass.socket.Descriptor = -1
	return pass
}

func listDescribedMappings(t *testing.T, rules []rule) []Mapping {
	mappings, err := newOfflinePass(nil).listMappings(rules, "")
	require.NoError(t, err)
	return mappings
}

func TestRecoveredRecordsKeepThePrecedenceOfBothFamilies(t *testing.T) {
	directory := t.TempDir()
	rules := slices.Concat(
		buildListedRules("newest", "10.32.0.1:80", "[fd00::1]:80"), buildListedRules("ipv6", "[fd00::2]:80"),
		buildListedRules("dual", "10.32.0.3:80", "[fd00::3]:80"), buildListedRules("saved", "10.32.0.4:80"),
		buildListedRules("empty", "10.32.0.5:80"))
	formatLines := func(name string) string {
		return newRecord(Owner{}, listDescribedMappings(t, groupRules(rules)[name])).lines
	}
	for _, saved := range []record{{Owner{directory, "saved"}, 1e9, formatLines("saved")}, {Owner{directory, "empty"}, 2e9, ""}} {
		require.NoError(t, saved.writeFile())
	}
	for _, missing := range buildMissingRecords(directory, rules, listRecords(directory)) {
		missing.lines = formatLines(missing.owner.HostInterface)
		require.NoError(t, missing.writeFile())
	}
	var restored []Mapping
	for _, saved := range listRecords(directory) {
		restored = append(restored, saved.parseMappings()...)
	}
	require.Equal(t, listDescribedMappings(t, rules), restored)
}

func TestRecordOfRulesThatWereDeletedAfterTheListingHasNoMappings(t *testing.T) {
	directory := t.TempDir()
	rules := buildListedRules("deleted", "10.32.0.1:80")
	missing := buildMissingRecords(directory, rules, nil)
	require.Len(t, missing, 1)
	require.NoError(t, newOfflinePass(rules).recoverRecords(missing))
	require.Equal(t, []record{{owner: Owner{directory, "deleted"}}}, listRecords(directory))
}

func TestRecoveryCannotEmptyARecordThatAnAddHasWrittenSince(t *testing.T) {
	owner, mappings := Owner{t.TempDir(), "repeated"}, listDescribedMappings(t, buildListedRules("repeated", "10.32.0.1:80"))
	file := newRecord(owner, mappings).writeUnlessPresent()
	require.NoError(t, newRecord(owner, mappings).replaceFile())
	require.NoError(t, errors.Join(file.Truncate(0), file.Close()))
	require.Equal(t, mappings, owner.readRecord().parseMappings())
}
