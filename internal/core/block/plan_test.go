package block

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/codec"
)

func buildBlock(t *testing.T, cidr string, exclusions ...netip.Prefix) *Block {
	parsed, err := New(netip.MustParsePrefix(cidr), netip.Addr{}, exclusions)
	require.NoError(t, err)
	return &parsed
}

func newReservation(cidr string, isStatic bool) Change {
	return Change{Reserved: &Reservation{Prefix: netip.MustParsePrefix(cidr), IsStatic: isStatic}}
}

// buildGrownPlan has a block that is larger than the first, and lower in the address space.
func buildGrownPlan(t *testing.T) *Plan {
	plan := NewPlan(*buildBlock(t, "10.9.0.0/24"))
	for _, change := range []Change{
		{AddedBlock: buildBlock(t, "10.2.0.0/23")}, {IPv6Prefix: netip.MustParsePrefix("fd00:1::/64")},
		newReservation("10.9.0.16/28", false), newReservation("10.2.1.0/25", true),
	} {
		next, err := plan.Apply(change)
		require.NoError(t, err)
		require.NotSame(t, plan, next)
		require.True(t, next.Extends(plan))
		repeated, err := next.Apply(change)
		require.NoError(t, err)
		require.Same(t, next, repeated)
		plan = next
	}
	return plan
}

func TestPlanConvertsEveryOffsetInBothFamilies(t *testing.T) {
	plan := buildGrownPlan(t)
	reserved, static := plan.ListUnavailable()
	require.Equal(t, []int{768, 6 + 16, 128}, []int{int(plan.Size()), reserved.Count(), static.Count()})
	for offset := range plan.Size() {
		for _, address := range []netip.Addr{plan.ToAddress(offset), plan.ToIPv6Address(offset)} {
			converted, isInside := plan.ToOffset(address)
			require.True(t, isInside)
			require.Equal(t, offset, converted)
		}
		require.Equal(t, reserved.Contains(offset), plan.IsReserved(offset))
	}
	for _, outside := range []string{"10.2.2.0", "fd00:1::300", "fd00:1::1:0:5", "fd00:2::5"} {
		_, isInside := plan.ToOffset(netip.MustParseAddr(outside))
		require.False(t, isInside, outside)
	}
}

func TestNoRangeOrPrefixCrossesTheEndOfABlock(t *testing.T) {
	plan, span := buildGrownPlan(t), NewSpan(128, 768)
	require.Equal(t, "10.9.0.128-10.9.0.255 10.2.0.0-10.2.1.255", plan.FormatSpan(span))
	var prefixes []string
	for _, prefix := range plan.ToPrefixes(span) {
		prefixes = append(prefixes, prefix.String())
	}
	require.Equal(t, []string{"10.9.0.128/25", "10.2.0.0/23", "fd00:1::80/121", "fd00:1::100/120", "fd00:1::200/120"}, prefixes)
}

func TestInvalidChangeNamesItsCauseAndChangesNothing(t *testing.T) {
	plan := buildGrownPlan(t)
	plan, err := plan.Apply(Change{AddedBlock: buildBlock(t, "11.0.0.0/8")})
	require.NoError(t, err)
	encoded := codec.Encode(plan)
	for expected, change := range map[string]Change{
		"overlaps the cluster's block 10.9.0.0/24": {AddedBlock: buildBlock(t, "10.8.0.0/15")},
		"cannot change; use a reservation":         {AddedBlock: buildBlock(t, "10.2.0.0/23", netip.MustParsePrefix("10.2.0.8/29"))},
		"the limit is 33554432":                    {AddedBlock: buildBlock(t, "12.0.0.0/8")},
		"incomplete or not sorted":                 {AddedBlock: &Block{Prefix: netip.MustParsePrefix("10.7.0.0/24"), Gateway: netip.MustParseAddr("10.7.0.1")}},
		"already has the IPv6 prefix":              {IPv6Prefix: netip.MustParsePrefix("fd00:2::/64")},
		"the length must be from 32 to 96":         {IPv6Prefix: netip.MustParsePrefix("fd00:2::/112")},
		"not a global or unique local":             {IPv6Prefix: netip.MustParsePrefix("fe80::/64")},
		"overlaps the reservation 10.9.0.16/28":    newReservation("10.9.0.0/25", false),
		"not inside one of":                        newReservation("10.2.0.0/22", false),
		"has host bits set":                        newReservation("10.2.0.1/24", false),
		"overlaps the reservation 10.2.1.0/25":     {Unreserved: netip.MustParsePrefix("10.2.1.4/32")},
		"is empty":                                 {},
	} {
		next, err := plan.Apply(change)
		require.ErrorContains(t, err, expected)
		require.Equal(t, encoded, codec.Encode(next))
	}
}

func TestDecodedPlanIsValidated(t *testing.T) {
	for name, damage := range map[string]func(*Plan){
		"":             func(*Plan) {},
		"no block":     func(p *Plan) { p.Entries = nil },
		"consecutive":  func(p *Plan) { p.Entries[1].Base++ },
		"overlaps":     func(p *Plan) { p.Entries[1].Block = *buildBlock(t, "10.9.0.0/23") },
		"not sorted":   func(p *Plan) { p.Reservations[0], p.Reservations[1] = p.Reservations[1], p.Reservations[0] },
		"length":       func(p *Plan) { p.IPv6Prefix = netip.MustParsePrefix("fd00::/120") },
		"IPv4 prefix":  func(p *Plan) { p.Entries[0].Block.Prefix = netip.Prefix{} },
		"outside a bl": func(p *Plan) { p.Entries[0].Block.Reserved[1].End += 9 },
	} {
		var decoded Plan
		require.NoError(t, codec.Decode(codec.Encode(buildGrownPlan(t)), &decoded))
		if damage(&decoded); name == "" {
			require.NoError(t, decoded.Validate())
		} else {
			require.ErrorContains(t, decoded.Validate(), name)
		}
	}
}
