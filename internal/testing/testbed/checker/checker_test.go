package checker

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/trace"
)

// listViolations returns each violation as "verdict/kind".
func listViolations(report *Report) string {
	var violations []string
	for _, verdict := range report.Verdicts {
		for _, example := range verdict.Examples {
			violations = append(violations, verdict.Name+"/"+strings.TrimSuffix(strings.Fields(example)[0], ":"))
		}
	}
	return strings.Join(violations, " ")
}

func checkHistory(t *testing.T, build func(*historyBuilder)) *Report {
	b := newHistoryBuilder("x", "y")
	build(b)
	return b.checkHistory(t)
}

func (b *historyBuilder) checkHistory(t *testing.T) *Report {
	b.addFinalState()
	report, err := CheckFiles([]string{b.writeFile(t)}, Options{})
	require.NoError(t, err)
	return report
}

type historyCase struct {
	name, expected string
	build          func(*historyBuilder)
}

func runCases(t *testing.T, cases []historyCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			report := checkHistory(t, c.build)
			require.Equal(t, c.expected, listViolations(report))
			require.Equal(t, c.expected == "", report.HasPassed)
		})
	}
}

func TestUniqueness(t *testing.T) {
	runCases(t, []historyCase{
		{"overlap on two hosts", "uniqueness/duplicate", func(b *historyBuilder) {
			b.addHolding("x", "first", 1, 5, 9)
			b.addHolding("y", "second", 4.99, 6, 9)
		}},
		{"overlap on one host", "uniqueness/duplicate", func(b *historyBuilder) {
			b.addHolding("x", "first", 1, 5, 9)
			b.addHolding("x", "second", 2, 3, 9)
		}},
		{"containers outlive a killed daemon", "uniqueness/duplicate", func(b *historyBuilder) {
			b.addHolding("x", "first", 1, 50, 9)
			b.addFault(trace.Kill, "x", 2)
			b.addHolding("y", "second", 3, 4, 9)
			b.addFault(trace.Restart, "x", 5)
			b.addServing("x", 6)
		}},
		{"reuse after a release without a reply", "", func(b *historyBuilder) {
			b.addAllocation("x", "first", 1, 9)
			b.addFault(trace.Restart, "x", 2)
			b.addRequest(trace.Release, "x", "first", 2, localapi.ConnectionLost)
			b.addServing("x", 2.5)
			b.addHolding("x", "second", 3, 4, 9)
		}},
		{"reuse after the host was destroyed", "", func(b *historyBuilder) {
			b.addAllocation("x", "first", 1, 9)
			b.addFault(trace.Destroy, "x", 2)
			b.addHolding("y", "second", 30, 40, 9)
			delete(b.digests, "x")
			b.finalRanges[0].Owner = "id-y"
		}},
	})
}

func TestDurability(t *testing.T) {
	runCases(t, []historyCase{
		{"kept", "", func(b *historyBuilder) {
			b.addAllocation("x", "web", 1, 9)
			b.addAllocation("x", "web", 2, 9)
			b.addToFinalListing("x", "web", 9)
		}},
		{"absent from the final listing", "durability/lost", func(b *historyBuilder) { b.addAllocation("x", "web", 1, 9) }},
		{"absent after a restart, released later", "durability/lost", func(b *historyBuilder) {
			b.addHolding("x", "web", 1, 9, 9)
			b.addRecord(history.Listing, "x", 5, history.Detail{})
		}},
		{"repeat returns another address", "durability/changed", func(b *historyBuilder) {
			b.addAllocation("x", "web", 1, 9)
			b.addHolding("x", "web", 2, 3, 10)
		}},
		{"wiped disk with the runtime directory intact", "durability/lost", func(b *historyBuilder) {
			b.addAllocation("x", "web", 1, 9)
			b.addFault(trace.WipeDisk, "x", 2)
			b.addFault(trace.Restart, "x", 3)
			b.addServing("x", 4)
			b.addFault(trace.Reboot, "x", 5)
			b.addServing("x", 6)
		}},
		{"wipe before a reboot has completed leaves no copy", "", func(b *historyBuilder) {
			b.addAllocation("x", "web", 1, 9)
			b.addFault(trace.Reboot, "x", 2)
			b.addFault(trace.WipeDisk, "x", 3)
			b.addFault(trace.Restart, "x", 4)
			b.addServing("x", 5)
		}},
		{"wiped disk and reboot leave no copy", "", func(b *historyBuilder) {
			b.addAllocation("x", "web", 1, 9)
			b.addFault(trace.WipeDisk, "x", 2)
			b.addFault(trace.Reboot, "x", 3)
			b.addServing("x", 4)
		}},
	})
}

func TestRefusal(t *testing.T) {
	runCases(t, []historyCase{
		{"reachable donor had space", "refusal/needless", func(b *historyBuilder) { b.addRefusal(1, 0) }},
		{"donor was paused", "", func(b *historyBuilder) {
			b.addRefusal(5, 0)
			b.addFault(trace.Pause, "y", 8.5)
			b.addFault(trace.Resume, "y", 8.6)
		}},
		{"one-way partition within 2 s", "", func(b *historyBuilder) {
			b.addRefusal(5, 0)
			b.addSplit(1, 8.5, true)
			b.addArrival(5, 9)
		}},
		{"partition healed earlier", "refusal/needless", func(b *historyBuilder) {
			b.addRefusal(5, 0)
			b.addSplit(1, 7.5, false)
			b.addArrival(5, 8)
		}},
		{"suspended host that reaches its whole site", "refusal/needless", func(b *historyBuilder) {
			b.addRefusal(5, 0)
			b.records[len(b.records)-2].Message = "not admitted"
		}},
		{"donor has only addresses outside the pool", "", func(b *historyBuilder) {
			b.addRefusal(5, 0)
			b.records[len(b.records)-2].Pool = "red"
		}},
		{"after the deadline", "refusal/slow", func(b *historyBuilder) {
			b.addRequest(trace.Allocate, "x", "web", 1, localapi.NoSpace).Duration = toOffset(2.1)
		}},
		{"reserved addresses", "refusal/invented refusal/invented refusal/invented", func(b *historyBuilder) {
			for _, octet := range []byte{0, 1, 2, 254, 255} {
				b.addHolding("x", fmt.Sprint(octet), 1, 2, octet)
			}
		}},
		{"address of another host's range", "refusal/unowned", func(b *historyBuilder) {
			b.addAllocation("x", "web", 1, 200)
			b.addToFinalListing("x", "web", 200)
		}},
	})
}

func TestSuspendedHostWithoutQuorumCountsAsUnadmitted(t *testing.T) {
	b := newHistoryBuilder("x", "y", "z", "w")
	b.addRefusal(5, 0)
	b.records[len(b.records)-2].Message = "not admitted"
	b.addRecord(trace.Partition, "", 1, history.Detail{Groups: [][]string{{"x", "y"}, {"z", "w"}}})
	b.addFault(trace.Heal, "", 20)
	b.addArrival(5, 21)
	report := b.checkHistory(t)
	require.Empty(t, listViolations(report))
	require.Equal(t, 1, report.Refusals.Unadmitted)
}

func TestUnreachableMinorityExcusesNoSuspendedHost(t *testing.T) {
	b := newHistoryBuilder("x", "y", "z")
	b.addRefusal(5, 0)
	b.records[len(b.records)-2].Message = "not admitted"
	b.addRecord(trace.Partition, "", 1, history.Detail{Groups: [][]string{{"x", "y"}, {"z"}}})
	b.addFault(trace.Heal, "", 20)
	b.addArrival(5, 21)
	require.Equal(t, "refusal/needless", listViolations(b.checkHistory(t)))
}

// newLargeSite returns a site of 40 hosts in which "x", "y" and the 19 hosts from h<firstVoterIndex> vote.
func newLargeSite(firstVoterIndex int) (b *historyBuilder, others []string) {
	for index := range 38 {
		others = append(others, fmt.Sprint("h", index))
	}
	b = newHistoryBuilder(append([]string{"x", "y"}, others...)...)
	b.addRecord(history.Voters, "", 0, history.Detail{Site: "a", Hosts: append([]string{"x", "y"}, others[firstVoterIndex:firstVoterIndex+19]...)})
	return b, others
}

func TestSilentMembersExcuseARefusalOnlyIfTheyVote(t *testing.T) {
	for firstVoterIndex, expected := range map[int]string{0: "", 1: "refusal/needless"} {
		b, others := newLargeSite(firstVoterIndex)
		b.addRefusal(5, 0)
		b.records[len(b.records)-2].Message = "not admitted"
		for _, name := range others[:11] {
			b.addFault(trace.Pause, name, 1)
			b.addFault(trace.Resume, name, 20)
		}
		require.Equal(t, expected, listViolations(b.checkHistory(t)))
	}
}

func TestDestroyedMembersExcuseStrandedSpaceOnlyIfTheyVoteAndUntilRecovery(t *testing.T) {
	for _, c := range []struct {
		firstVoterIndex         int
		isRecovered             bool
		recoveryError, expected string
	}{
		{0, false, "", ""},
		{1, false, "", "space_return/stranded"},
		{0, true, "", "space_return/stranded"},
		{0, true, "timed out", "space_return/stranded daemon_health/command"},
	} {
		b, others := newLargeSite(c.firstVoterIndex)
		for _, name := range others[:11] {
			b.addFault(trace.Destroy, name, 5)
			delete(b.digests, name)
		}
		if c.isRecovered {
			b.addRecord(trace.Command, "x", 20, history.Detail{Arguments: []string{"recover"}}).Message = c.recoveryError
		}
		b.addSample("x", 90, 0, 0)
		b.finalRanges[0].Owner = "id-h0"
		require.Equal(t, c.expected, listViolations(b.checkHistory(t)))
	}
}

func TestOnlyTheSurvivorOfARecoveredSiteChangesItsIdentity(t *testing.T) {
	for _, c := range []struct {
		firstVoterIndex                    int
		command, identity, owner, expected string
	}{
		{0, "recover", "new-x", "new-x", ""},
		{0, "recover", "new-x", "id-x", "space_return/stranded"},
		{0, "recover", "new-z", "new-z", "daemon_health/identity"},
		{0, "status", "new-x", "new-x", "daemon_health/identity"},
		{1, "recover", "new-x", "new-x", "daemon_health/identity"},
	} {
		b, others := newLargeSite(c.firstVoterIndex)
		for _, name := range others[:11] {
			b.addFault(trace.Destroy, name, 5)
			delete(b.digests, name)
		}
		b.addRecord(trace.Command, "x", 20, history.Detail{Arguments: []string{c.command}})
		b.addRecord(history.Serving, "x", 90, history.Detail{Status: localapi.Status{State: "serving", HostID: c.identity}})
		b.addSample("x", 90, 0, 0)
		b.finalRanges[0].Owner = c.owner
		require.Equal(t, c.expected, listViolations(b.checkHistory(t)))
	}
}

// A recovery can close the domain and then fail, so the new identity is no second violation.
func TestFailedRecoveryFailsTheRunAlsoIfItsSurvivorHasANewIdentity(t *testing.T) {
	b, others := newLargeSite(0)
	for _, name := range others[:11] {
		b.addFault(trace.Destroy, name, 5)
		delete(b.digests, name)
	}
	b.addRecord(trace.Command, "x", 20, history.Detail{Arguments: []string{"recover"}}).Message = "timed out"
	b.addRecord(history.Serving, "x", 90, history.Detail{Status: localapi.Status{State: "serving", HostID: "new-x"}})
	b.addSample("x", 90, 0, 0)
	b.finalRanges[0].Owner = "new-x"
	require.Equal(t, "daemon_health/command", listViolations(b.checkHistory(t)))
}

func TestStateLossExcusesOnlyDeparturesAtAboutTheSameTime(t *testing.T) {
	for leftAt, expected := range map[float64]string{10: "", 60: "space_return/stranded"} {
		b := newHistoryBuilder("x", "y", "z")
		b.addFault(trace.WipeDisk, "z", 2)
		b.addFault(trace.Reboot, "z", 3)
		b.addServing("z", 4)
		b.addFault(trace.Leave, "x", leftAt)
		delete(b.digests, "x")
		require.Equal(t, expected, listViolations(b.checkHistory(t)))
	}
}

func TestPartitionExtendsAStateLossOnlyIfItSplitsTheSite(t *testing.T) {
	for isolated, expected := range map[string]string{"y": "", "remote": "space_return/stranded"} {
		names := []string{"x", "y", "z", "v", "w", "remote"}
		b := newHistoryBuilder(names...)
		b.run.Trace.Hosts[5].Site = "b"
		others := slices.DeleteFunc(names, func(name string) bool { return name == isolated })
		b.addRecord(trace.Partition, "", 1, history.Detail{Groups: [][]string{others, {isolated}}})
		b.addFault(trace.WipeDisk, "z", 2)
		b.addFault(trace.Reboot, "z", 3)
		b.addServing("z", 4)
		b.addFault(trace.Leave, "x", 60)
		b.addFault(trace.Heal, "", 70)
		b.addArrival(5, 71)
		delete(b.digests, "x")
		require.Equal(t, expected, listViolations(b.checkHistory(t)), isolated)
	}
}

func TestContainerIsCheckedAfterTimedOutRequests(t *testing.T) {
	sendWhilePaused := func(b *historyBuilder, op trace.Op) {
		b.addFault(trace.Pause, "x", 1)
		b.addRequest(op, "x", "web", 2, localapi.Timeout)
		b.addFault(trace.Resume, "x", 3)
	}
	runCases(t, []historyCase{
		{"an old release frees a later allocation", "durability/lost", func(b *historyBuilder) {
			sendWhilePaused(b, trace.Release)
			b.addAllocation("x", "web", 4, 9)
		}},
		{"an old allocation follows a later release", "space_return/leak", func(b *historyBuilder) {
			sendWhilePaused(b, trace.Allocate)
			b.addRequest(trace.Release, "x", "web", 4, localapi.OK)
			b.addToFinalListing("x", "web", 9)
		}},
	})
}

func TestAddressPlan(t *testing.T) {
	addCommand := func(b *historyBuilder, at float64, commandLine string) {
		b.addRecord(trace.Command, "x", at, history.Detail{Arguments: strings.Fields(commandLine)})
	}
	added := netip.MustParseAddr("10.0.1.9")
	growAndAllocate := func(allocatedAt float64) func(*historyBuilder) {
		return func(b *historyBuilder) {
			addCommand(b, 5, "block add 10.0.1.0/24")
			b.addAllocation("x", "web", allocatedAt, 9).Address = added
			b.addRequest(trace.Release, "x", "web", 9, localapi.OK)
			b.finalRanges = append(b.finalRanges, localapi.Range{First: netip.MustParseAddr("10.0.1.0"), Last: netip.MustParseAddr("10.0.1.255"), Owner: "id-x"})
		}
	}
	runCases(t, []historyCase{
		{"address of an added block", "", growAndAllocate(6)},
		{"address of a block that is added later", "refusal/invented", growAndAllocate(4)},
		{"added block without an owner", "convergence/coverage", func(b *historyBuilder) { addCommand(b, 5, "block add 10.0.1.0/24") }},
		{"block without an owner that a second attempt added", "convergence/coverage daemon_health/command", func(b *historyBuilder) {
			addCommand(b, 4, "block add 10.0.1.0/24")
			b.records[len(b.records)-1].Message = "no quorum"
			addCommand(b, 5, "block add 10.0.1.0/24")
		}},
		{"allocations before, in and after a reservation", "refusal/reserved", func(b *historyBuilder) {
			addCommand(b, 5, "reserve 10.0.0.8/29")
			addCommand(b, 10, "unreserve 10.0.0.8/29")
			b.addHolding("x", "before", 4, 20, 9)
			b.addHolding("x", "in", 6, 20, 10)
			b.addHolding("x", "after", 11, 20, 11)
		}},
		{"ordinary allocations before, in and after a pool", "refusal/wrong", func(b *historyBuilder) {
			addCommand(b, 5, "pool add red 10.0.0.8/29")
			addCommand(b, 10, "pool remove red")
			b.addHolding("x", "before", 4, 20, 9)
			b.addHolding("x", "in", 6, 20, 10)
			b.addHolding("x", "after", 11, 20, 11)
		}},
		{"allocations inside and outside their pool", "refusal/wrong", func(b *historyBuilder) {
			addCommand(b, 5, "pool add red 10.0.0.8/29")
			for _, octet := range []byte{9, 16} {
				b.addAllocation("x", fmt.Sprint(octet), 6, octet).Pool = "red"
				b.addToFinalListing("x", fmt.Sprint(octet), octet)
			}
		}},
		{"static reservation, with and without a claim", "refusal/reserved", func(b *historyBuilder) {
			addCommand(b, 5, "reserve 10.0.0.8/29 --static")
			b.addAllocation("x", "claim", 6, 9).Claimed = buildAddress(9)
			b.addToFinalListing("x", "claim", 9)
			b.addHolding("x", "any", 6, 20, 10)
		}},
	})
}

func TestSupplyReport(t *testing.T) {
	supply := checkHistory(t, func(b *historyBuilder) {
		for octet := range byte(240) {
			b.addHolding("x", fmt.Sprint(octet), 1+float64(octet)/100, 10, 2+octet)
		}
		b.addRequest(trace.Allocate, "y", "refused", 5, localapi.NoSpace)
		b.addHolding("y", "early", 20, 21, 2)
		b.addHolding("y", "late", 41, 42, 3)
		b.finalRanges = buildRing(126)
	}).Supply
	require.InDelta(t, 240.0/256, supply.PeakFill, 0.005)
	require.Equal(t, []int{0, 1}, []int{supply.Bands[0].StarvedCount, supply.Bands[1].StarvedCount})
	require.Equal(t, 1, supply.EarlyReuseCount)
	require.InDelta(t, 7, supply.CIDRsPerHost.Max, 0)
}

func TestRecordsAreTimedFromTheirCreationOrTheHeal(t *testing.T) {
	report := checkHistory(t, func(b *historyBuilder) {
		b.addSplit(5, 10, false)
		b.addRecord(history.Propagation, "", 99, history.Detail{Arrivals: []history.Arrival{
			{Offset: 1, First: toOffset(1), Last: toOffset(1.1)}, {Offset: 2, First: toOffset(6), Last: toOffset(6)},
		}})
		b.addRecord(history.Propagation, "", 99, history.Detail{Arrivals: []history.Arrival{
			{Offset: 1, First: toOffset(1.2), Last: toOffset(1.3)}, {Offset: 2, First: toOffset(10.2), Last: toOffset(10.7)},
		}})
	})
	require.InDelta(t, 300, report.PropagationMilliseconds.Max, 1)
	require.InDelta(t, 0.7, report.Heals[0].RecordDuration.Seconds(), 0.01)
}

func TestConvergence(t *testing.T) {
	runCases(t, []historyCase{
		{"final digests differ", "convergence/disagreement", func(b *historyBuilder) { b.digests["y"] = "other" }},
		{"agreement 35 s after the heal", "convergence/disagreement", func(b *historyBuilder) {
			b.addSplit(1, 10, false)
			b.addDigest("x", 10.1, "new")
			b.addDigest("y", 10.1, "old")
			b.addDigest("y", 45, "new")
		}},
		{"changing rings with a lasting difference", "convergence/disagreement", func(b *historyBuilder) {
			b.addSplit(1, 10, false)
			b.addRing("x", 41, buildRing(100))
			b.addRing("y", 41, buildRing(150))
			b.addRing("x", 47, buildRing(99))
			b.addRing("y", 47, buildRing(151))
		}},
		{"no common digest and no timed records", "convergence/unproven", func(b *historyBuilder) { b.addSplit(1, 10, false) }},
		{"a record of the split arrives 31 s after the heal", "convergence/disagreement", func(b *historyBuilder) {
			b.addSplit(1, 10, false)
			b.addArrival(5, 41)
		}},
		{"one host's records are not timed", "convergence/unproven", func(b *historyBuilder) {
			b.addSplit(1, 10, false)
			b.addArrival(5, 11)
			b.addRecord(history.Propagation, "", 99, history.Detail{Hosts: []string{"y"}})
		}},
		{"the next heal covers a heal that was interrupted", "convergence/disagreement", func(b *historyBuilder) {
			b.addSplit(1, 10, false)
			b.addSplit(15, 20, false)
			b.addArrival(5, 51)
		}},
		{"changing rings with a difference in transit", "", func(b *historyBuilder) {
			b.addSplit(1, 10, false)
			b.addArrival(5, 11)
			b.addRing("x", 41, buildRing(100))
			b.addRing("y", 41, buildRing(101))
			b.addRing("x", 47, buildRing(101))
			b.addRing("y", 47, buildRing(102))
		}},
		{"gap", "convergence/coverage", func(b *historyBuilder) { b.finalRanges[0].Last = buildAddress(126) }},
		{"overlap", "convergence/coverage", func(b *historyBuilder) { b.finalRanges[0].Last = buildAddress(128) }},
		{"unowned tail", "convergence/coverage", func(b *historyBuilder) { b.finalRanges = b.finalRanges[:1] }},
		{"equal digests of different rings", "convergence/digest", func(b *historyBuilder) {
			b.addRing("x", 50, buildRing(100)).Status.RingDigest = "same"
			b.addRing("y", 50, buildRing(101)).Status.RingDigest = "same"
		}},
	})
}

func TestConvergenceTimeIsThatOfTheLastHost(t *testing.T) {
	report := checkHistory(t, func(b *historyBuilder) {
		b.addSplit(1, 10, false)
		b.addDigest("x", 10.1, "left")
		b.addDigest("y", 10.1, "right")
		b.addDigest("x", 11, "merged")
		b.addDigest("y", 12.5, "merged")
	})
	require.InDelta(t, 2.5, report.Heals[0].Duration.Seconds(), 0.01)
}

func TestSpaceReturnAndHealth(t *testing.T) {
	runCases(t, []historyCase{
		{"listed after its release", "space_return/leak", func(b *historyBuilder) {
			b.addHolding("x", "web", 1, 2, 9)
			b.addToFinalListing("x", "web", 9)
		}},
		{"listed after an allocation without a reply", "", func(b *historyBuilder) {
			b.addRequest(trace.Allocate, "x", "web", 1, localapi.ConnectionLost)
			b.addFault(trace.Restart, "x", 1)
			b.addServing("x", 2)
			b.addToFinalListing("x", "web", 9)
		}},
		{"host that left still owns space", "space_return/stranded", func(b *historyBuilder) {
			b.addFault(trace.Leave, "x", 2)
			delete(b.digests, "x")
		}},
		{"crash", "daemon_health/crash", func(b *historyBuilder) { b.addFault(history.Crash, "x", 2) }},
		{"connection closed by a running daemon", "daemon_health/reply", func(b *historyBuilder) {
			b.addRequest(trace.Allocate, "x", "web", 1, localapi.ConnectionLost)
		}},
	})
}

func TestLateShareUsesWorstWindowAndScheduledTime(t *testing.T) {
	report := checkHistory(t, func(b *historyBuilder) {
		b.run.Trace.MeasureFrom = 10_000
		for second := range 60 {
			container := fmt.Sprint(second)
			if record := b.addAllocation("x", container, float64(second), 9); second < 10 || second == 30 || second == 35 {
				record.Lag = 9500
			}
			b.addRequest(trace.Release, "x", container, float64(second)+0.5, localapi.OK)
		}
		b.addFault(trace.Pause, "y", 20)
		b.addRequest(trace.Allocate, "y", "web", 21, localapi.Timeout)
		b.addFault(trace.Resume, "y", 40)
	})
	require.Equal(t, 50, report.Latency.Overall.StartCount)
	require.Equal(t, 1, report.Latency.HostDownCount)
	require.InDelta(t, 0.2, report.Latency.WorstWindow.LateShare, 1e-9)
	require.Equal(t, 2, report.Latency.WorstWindow.LateByLagCount)
	require.Equal(t, Miss, report.FindVerdict(LocalSpeed).Result)
	require.True(t, report.HasPassed)
}

func TestShards(t *testing.T) {
	const destroyAt20 = `{"at_unix_ms": 1800000020000, "op": "destroy", "machines": [0]}`
	for _, c := range []struct {
		name, expected, faults string
		releasedAt, reusedAt   float64
		isTruncated            bool
	}{
		{name: "overlap within the skew", releasedAt: 5, reusedAt: 4.95},
		{name: "overlap beyond the skew", releasedAt: 5, reusedAt: 4.8, expected: "uniqueness/duplicate"},
		{name: "reuse after destruction", reusedAt: 30, isTruncated: true, faults: destroyAt20},
		{name: "release may be in the lost tail", reusedAt: 12, isTruncated: true, faults: destroyAt20},
		{name: "reuse before the lost tail", reusedAt: 5, isTruncated: true, faults: destroyAt20, expected: "uniqueness/duplicate"},
		{name: "truncated without cause", reusedAt: 30, isTruncated: true, expected: "daemon_health/incomplete"},
	} {
		t.Run(c.name, func(t *testing.T) {
			first, second := newHistoryBuilder("x"), newHistoryBuilder("y")
			first.run.MachineCount, second.run.MachineCount, second.run.MachineIndex = 2, 2, 1
			if c.isTruncated {
				first.addAllocation("x", "first", 1, 9)
				first.addFault(history.Progress, "", 10)
			} else {
				first.addHolding("x", "first", 1, c.releasedAt, 9)
				first.addFinalState()
			}
			second.addHolding("y", "second", c.reusedAt, 50, 9)
			second.addFinalState()
			faults, err := ReadExternalFaults(strings.NewReader(c.faults))
			require.NoError(t, err)

			report, err := CheckFiles([]string{first.writeFile(t), second.writeFile(t)}, Options{ClockSkew: 100 * time.Millisecond, ExternalFaults: faults})
			require.NoError(t, err)
			require.Equal(t, c.expected, listViolations(report))
		})
	}
}

func TestReclaimIsTimedInAnyShardOrder(t *testing.T) {
	observer, destroyed := newHistoryBuilder("x"), newHistoryBuilder("y")
	observer.run.MachineCount, destroyed.run.MachineCount, destroyed.run.MachineIndex = 2, 2, 1
	destroyed.addFault(trace.Destroy, "y", 10)
	observer.addFault(history.Reclaimed, "y", 14)
	observerPath, destroyedPath := observer.writeFile(t), destroyed.writeFile(t)
	for _, paths := range [][]string{{observerPath, destroyedPath}, {destroyedPath, observerPath}} {
		report, err := CheckFiles(paths, Options{})
		require.NoError(t, err)
		require.InDelta(t, 4000, report.Lifecycle.ReclaimMilliseconds.Max, 1)
	}
}
