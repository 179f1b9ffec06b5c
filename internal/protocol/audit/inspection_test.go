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
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/joiners"
)

func TestFullUnprotectedListOfAnEarlierReleaseIsAnIncompleteScan(t *testing.T) {
	for _, test := range []struct {
		version      replica.Version
		addressCount int
		isIncomplete bool
	}{{replica.Version2, 1024, true}, {replica.Version3, 1024, true}, {replica.Version3, 1023, false}, {replica.Version4, 1024, false}} {
		fleet := newTestFleet(t)
		for _, host := range fleet.hosts {
			host.host.ListJoiners = func() []joiners.Joiner { return nil }
		}
		operator := fleet.hosts[0]
		handleReport := operator.handlers[messaging.KindAuditReport]
		messaging.Register(operator, messaging.KindAuditReport, func(from hostid.Node, answer *report) error {
			answer.MaxVersion, answer.Unprotected = test.version, slices.Repeat([]netip.Addr{netip.MustParseAddr("10.32.0.9")}, test.addressCount)
			return handleReport(from, codec.Encode(answer))
		})
		inspections := runOperation(fleet, func(done func([]Inspection, error)) {
			operator.InspectFleet(block.Change{}, func(_ *Survey, inspections []Inspection) { done(inspections, nil) })
		})
		require.Len(t, inspections[1].Unprotected, test.addressCount)
		require.Equal(t, test.isIncomplete, inspections[1].ScanError != "", "%+v", test)
	}
}

func TestEarlierReleaseCannotApproveTheEndOfASharedReservation(t *testing.T) {
	shared := block.Reservation{Prefix: netip.MustParsePrefix("10.32.0.9/32"), IsStatic: true, IsShared: true}
	for _, version := range []replica.Version{replica.Version3, replica.Version4} {
		fleet := newTestFleet(t)
		operator := fleet.hosts[0]
		plan, err := operator.state.Plan().Apply(block.Change{Reserved: &shared})
		require.NoError(t, err)
		plan.Revision++
		for _, host := range fleet.hosts {
			host.host.ListJoiners = func() []joiners.Joiner { return nil }
			require.NoError(t, host.state.StorePlan(plan, replica.Local))
		}
		handleReport := operator.handlers[messaging.KindAuditReport]
		messaging.Register(operator, messaging.KindAuditReport, func(from hostid.Node, answer *report) error {
			answer.MaxVersion = version
			return handleReport(from, codec.Encode(answer))
		})
		inspections := runOperation(fleet, func(done func([]Inspection, error)) {
			operator.InspectFleet(block.Change{Unreserved: shared.Prefix}, func(_ *Survey, inspections []Inspection) { done(inspections, nil) })
		})
		require.Equal(t, version == replica.Version3, inspections[1].ScanError != "")
	}
}
