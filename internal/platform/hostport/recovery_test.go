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
	rules := buildRules(hostInterface, mappings)
	for index := range rules {
		rules[index].group = hostInterface
	}
	return rules
}

func TestRecoveredRecordsKeepThePrecedenceOfBothFamilies(t *testing.T) {
	directory := t.TempDir()
	rules := slices.Concat(
		buildListedRules("newest", "10.32.0.1:80", "[fd00::1]:80"), buildListedRules("ipv6", "[fd00::2]:80"),
		buildListedRules("dual", "10.32.0.3:80", "[fd00::3]:80"), buildListedRules("saved", "10.32.0.4:80"),
		buildListedRules("empty", "10.32.0.5:80"))
	for _, saved := range []record{
		{Owner{directory, "saved"}, 1e9, listGroupMappings(rules, "saved")}, {Owner{directory, "empty"}, 2e9, nil},
	} {
		require.NoError(t, saved.writeFile())
	}
	for _, missing := range buildMissingRecords(directory, rules, listRecords(directory)) {
		require.NoError(t, missing.writeFile())
	}
	var restored []rule
	for _, saved := range listRecords(directory) {
		restored = append(restored, buildRules(saved.owner.HostInterface, saved.mappings)...)
	}
	require.Equal(t, listMappings(rules), listMappings(restored))
}

func TestRecordOfRulesThatWereDeletedAfterTheListingHasNoMappings(t *testing.T) {
	directory := t.TempDir()
	missing := buildMissingRecords(directory, buildListedRules("deleted", "10.32.0.1:80"), nil)
	require.Len(t, missing, 1)
	withoutRules := transaction{}
	withoutRules.socket.Descriptor = -1
	require.NoError(t, withoutRules.recoverRecords(missing))
	require.Equal(t, []record{{owner: Owner{directory, "deleted"}}}, listRecords(directory))
}

func TestRecoveryCannotEmptyARecordThatAnAddHasWrittenSince(t *testing.T) {
	owner, mappings := Owner{t.TempDir(), "repeated"}, listMappings(buildListedRules("repeated", "10.32.0.1:80"))
	file := record{owner, 1, mappings}.writeUnlessPresent()
	require.NoError(t, owner.writeRecord(mappings))
	require.NoError(t, errors.Join(file.Truncate(0), file.Close()))
	require.Equal(t, mappings, owner.readRecord().mappings)
}
