package audit

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/joiners"
)

func TestFullUnprotectedListIsAnIncompleteScan(t *testing.T) {
	for _, test := range []struct {
		addressCount int
		isIncomplete bool
	}{{maxUnprotectedCount, true}, {maxUnprotectedCount - 1, false}} {
		fleet := newTestFleet(t)
		for _, host := range fleet.hosts {
			host.host.ListJoiners = func() []joiners.Joiner { return nil }
		}
		operator := fleet.hosts[0]
		handleReport := operator.handlers[messaging.KindAuditReport]
		messaging.Register(operator, messaging.KindAuditReport, func(from hostid.Node, answer *report) error {
			answer.Unprotected = slices.Repeat([]netip.Addr{netip.MustParseAddr("10.32.0.9")}, test.addressCount)
			return handleReport(from, codec.Encode(answer))
		})
		inspections := runOperation(fleet, func(done func([]Inspection, error)) {
			operator.InspectFleet(block.Change{}, func(_ *Survey, inspections []Inspection) { done(inspections, nil) })
		})
		require.Len(t, inspections[1].Unprotected, test.addressCount)
		require.Equal(t, test.isIncomplete, inspections[1].ScanError != "", "%+v", test)
	}
}
