package plugin

import (
	"slices"
	"strings"
)

// family names the fields of one address family.
type family struct {
	// keyPrefix starts its keys in an allocation of the API.
	keyPrefix, version string
}

var families = [...]family{{"", "4"}, {"ipv6_", "6"}}

// ipv6Index is the index of IPv6 in families, and in the assignments of an allocation.
const ipv6Index = 1

// getFamilies returns the setting ipFamilies, as indexes of families.
func (c *invocation) getFamilies() (indexes []int, _ error) {
	names, err := getStrings(c.config, c.locateSetting("ipFamilies")...)
	for _, name := range names {
		index := slices.IndexFunc(families[:], func(candidate family) bool {
			return strings.EqualFold(strings.TrimSpace(name), "IPv"+candidate.version)
		})
		if index < 0 || slices.Contains(indexes, index) {
			return nil, newError(codeInvalidConfig, `%s is %.200q, expected "IPv4", "IPv6" or one of each`, c.formatSetting("ipFamilies"), names)
		}
		indexes = append(indexes, index)
	}
	return indexes, err
}

// selectFamilies returns the assignments that the container gets. IPv6 is optional,
// unless ipFamilies lists it or the only static address is IPv6. A network reload
// requests both addresses, even for a container that has since disabled IPv6.
func (r *addRequest) selectFamilies(assignments []assignment, canUseIPv6 func() bool) (selected []assignment, _ error) {
	requiresIPv6 := slices.Contains(r.families, ipv6Index) || (len(r.families) == 0 && r.static[ipv6Index].IsValid() && !r.static[0].IsValid())
	switch hasPrefix := len(assignments) > ipv6Index; {
	case hasPrefix && canUseIPv6():
	case !requiresIPv6:
		return assignments[:ipv6Index], nil
	case hasPrefix:
		return nil, newError(codeInvalidConfig, "ipFamilies or a static address requires IPv6, but the host or the container has it disabled, or the MTU is below 1280")
	default:
		return nil, newError(codeInvalidConfig, "ipFamilies requires IPv6, but the cluster has no IPv6 prefix; run `ringlet block enable-ipv6 PREFIX`")
	}
	if len(r.families) == 0 {
		return assignments, nil
	}
	for _, index := range r.families {
		selected = append(selected, assignments[index])
	}
	return selected, nil
}
