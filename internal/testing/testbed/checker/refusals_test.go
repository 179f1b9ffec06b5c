package checker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/trace"
)

// fillBlock holds every usable address below endOctet from 1 s to 50 s.
func (b *historyBuilder) fillBlock(endOctet byte) {
	for octet := byte(2); octet < endOctet; octet++ {
		b.addHolding("y", fmt.Sprint(octet), 1, 50, octet)
	}
}

func (b *historyBuilder) addCommand(at float64, commandLine string) *history.Record {
	return b.addRecord(trace.Command, "x", at, history.Detail{Arguments: strings.Fields(commandLine)})
}

// addRefusedClaim makes x refuse a request for the address 9 at 10 s.
func (b *historyBuilder) addRefusedClaim() {
	b.addRefusal(0, 0)
	b.records[len(b.records)-2].Claimed = buildAddress(9)
}

func TestRefusalInAConnectedFleetIsJudgedByTheRequests(t *testing.T) {
	const needless = "refusal/needless"
	runCases(t, []historyCase{
		{"full block", "", func(b *historyBuilder) {
			b.fillBlock(255)
			b.addRefusal(5, 1)
		}},
		{"last free address, which no sample shows", needless, func(b *historyBuilder) {
			b.fillBlock(254)
			b.addRefusal(0, 0)
		}},
		{"last address was held within the 2 s", "", func(b *historyBuilder) {
			b.fillBlock(254)
			b.addHolding("y", "brief", 9, 9.5, 254)
			b.addRefusal(1, 0)
		}},
		{"one address had two holders, and another none", needless, func(b *historyBuilder) {
			b.fillBlock(253)
			b.addHolding("y", "first", 8.5, 9, 254)
			b.addHolding("y", "second", 9.5, 20, 254)
			b.addRefusal(1, 0)
		}},
		{"a request without a reply may hold the last address", "", func(b *historyBuilder) {
			b.fillBlock(254)
			b.addRequest(trace.Allocate, "y", "unknown", 2, localapi.ConnectionLost)
			b.addFault(trace.Restart, "y", 2)
			b.addServing("y", 3)
			b.addRefusal(0, 0)
		}},
		{"free addresses are reserved or in a pool", "", func(b *historyBuilder) {
			b.fillBlock(240)
			b.addCommand(2, "reserve 10.0.0.240/29")
			b.addCommand(2, "pool add red 10.0.0.248/29")
			b.addRefusal(0, 0)
		}},
		{"free addresses in the request's pool", needless, func(b *historyBuilder) {
			b.fillBlock(248)
			b.addCommand(2, "pool add red 10.0.0.248/29")
			b.addRefusal(0, 0)
			b.records[len(b.records)-2].Pool = "red"
		}},
		{"host has just resumed", needless, func(b *historyBuilder) {
			b.addFault(trace.Pause, "x", 1)
			b.addFault(trace.Resume, "x", 9.9)
			b.addRefusal(5, 0)
		}},
		{"request was sent during a pause", needless, func(b *historyBuilder) {
			b.addFault(trace.Pause, "x", 1)
			b.addFault(trace.Resume, "x", 9)
			b.addRefusal(5, 0)
			b.records[len(b.records)-2].At, b.records[len(b.records)-2].Duration = toOffset(5), toOffset(5)
		}},
		{"request for a free address", needless, func(b *historyBuilder) {
			b.addHolding("y", "former", 1, 9.9, 9)
			b.addRefusedClaim()
		}},
		{"request for a held address", "", func(b *historyBuilder) {
			b.addHolding("y", "current", 1, 20, 9)
			b.addRefusedClaim()
		}},
	})
}

func TestRefusalBesideASilentHostIsJudgedByTheSamples(t *testing.T) {
	const needless = "refusal/needless"
	for _, c := range []historyCase{
		{"donor had no space", "", func(b *historyBuilder) { b.addRefusal(0, 0) }},
		{"donor granted a part of its space", needless, func(b *historyBuilder) { b.addRefusal(5, 1) }},
		{"donor used its last address between the samples", "", func(b *historyBuilder) {
			b.addRefusal(1, 0)
			b.addHolding("y", "brief", 9, 9.5, 200)
		}},
		{"donor was empty in a sample within the 2 s", "", func(b *historyBuilder) {
			b.addRefusal(5, 0)
			b.addSample("y", 9, 0, 0)
		}},
		{"block was full between the samples", "", func(b *historyBuilder) {
			b.fillBlock(255)
			b.addRefusal(500, 1)
		}},
		{"request for an address of an unknown owner", "", (*historyBuilder).addRefusedClaim},
		{"request for an address that is pinned on a reachable host", needless, func(b *historyBuilder) {
			b.addAllocation("y", "former", 1, 9).Claimed = buildAddress(9)
			b.addRequest(trace.Release, "y", "former", 9.9, localapi.OK)
			b.addRefusedClaim()
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := newHistoryBuilder("x", "y", "z")
			b.addFault(trace.Pause, "z", 1)
			b.addFault(trace.Resume, "z", 20)
			c.build(b)
			require.Equal(t, c.expected, listViolations(b.checkHistory(t)))
		})
	}
}

func TestPendingRequestsDoNotHideADonorsSampledAddresses(t *testing.T) {
	for name, addStart := range map[string]func(b *historyBuilder, index int){
		"lost connection": func(b *historyBuilder, index int) {
			b.addRequest(trace.Allocate, "x", fmt.Sprint("pending", index), 2, localapi.ConnectionLost)
		},
		"late reply": func(b *historyBuilder, index int) {
			b.addAllocation("x", fmt.Sprint("pending", index), 9, byte(205+index)).Duration = toOffset(6)
		},
	} {
		for _, hasSilentHost := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", hasSilentHost=", hasSilentHost), func(t *testing.T) {
				b := newHistoryBuilder("x", "y", "z")
				b.addSample("z", 7, 0, 0)
				b.addSample("z", 11, 0, 0)
				if hasSilentHost {
					b.addFault(trace.Pause, "z", 8)
					b.addFault(trace.Resume, "z", 9)
				}
				b.fillBlock(205)
				b.addFault(trace.Restart, "x", 2)
				b.addServing("x", 3)
				for index := range 50 {
					addStart(b, index)
					b.addRequest(trace.Release, "x", fmt.Sprint("pending", index), 40, localapi.OK)
				}
				b.addRefusal(50, 0)
				require.Equal(t, "refusal/needless", listViolations(b.checkHistory(t)))
			})
		}
	}
}

func TestExcusedRefusalIsReportedBesideItsFreeAddresses(t *testing.T) {
	report := checkHistory(t, func(b *historyBuilder) {
		b.fillBlock(250)
		b.addRefusal(0, 0)
		b.records[len(b.records)-2].Outcome = localapi.StorageFailed
	})
	require.Empty(t, listViolations(report))
	require.Equal(t, 1, report.Refusals.FreeAddresses.Count)
	require.InDelta(t, 5, report.Refusals.FreeAddresses.Max, 0)
}

func TestRefusalDuringBlockAddCountsUnderTheFormerCapacity(t *testing.T) {
	report := checkHistory(t, func(b *historyBuilder) {
		b.fillBlock(255)
		b.addCommand(2, "block add 10.0.1.0/24").Duration = toOffset(20)
		b.addRefusal(0, 0)
	})
	require.Zero(t, report.Refusals.Needless)
	require.Equal(t, 1, report.Supply.Bands[len(report.Supply.Bands)-1].FailedCount)
}

func TestCommonDigestLimitsTheTimeOfAHealsRecords(t *testing.T) {
	report := checkHistory(t, func(b *historyBuilder) {
		b.addSplit(1, 10, false)
		b.addArrival(5, 92)
		b.addDigest("x", 12, "merged")
		b.addDigest("y", 12, "merged")
	})
	require.InDelta(t, 2, report.Heals[0].RecordDuration.Seconds(), 0.01)
}
