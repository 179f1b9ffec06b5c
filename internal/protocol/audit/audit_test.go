package audit

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/testing/simulator/clock"
)

// shareSize is the number of addresses that each test host owns.
const shareSize = 2048

// testFleet is hosts with a virtual clock and no gossip, so a test decides what each one knows.
type testFleet struct {
	t           testing.TB
	scheduler   clock.Scheduler
	random      *rand.Rand
	lossPercent int
	hosts       []*testHost
}

type testHost struct {
	messaging.Network
	*Auditor
	fleet  *testFleet
	id     hostid.ID
	self   Self
	isDown bool
	// replyDelay postpones each message that the host sends.
	replyDelay time.Duration
	neighbors  []messaging.Peer
	handlers   map[messaging.Kind]messaging.Handler
}

func (h *testHost) Append(env.EntryKind, []byte) uint64 { return 1 }

func (*testHost) Subscribe(messaging.Observer) {}

func (h *testHost) StartPresenceCheck() messaging.PresenceCheck { return h }

func (*testHost) Update(messaging.PresenceRequest) map[hostid.Node]messaging.Presence { return nil }

func (h *testHost) Neighbors() []messaging.Peer { return h.neighbors }

func (h *testHost) SetHandler(kind messaging.Kind, handler messaging.Handler) {
	h.handlers[kind] = handler
}

func (h *testHost) Send(to hostid.Node, kind messaging.Kind, body any) {
	for _, recipient := range h.fleet.hosts {
		if recipient.id.Node == to {
			h.sendToHost(recipient, kind, body)
		}
	}
}

func (h *testHost) sendToHost(recipient *testHost, kind messaging.Kind, body any) {
	if payload := codec.Encode(body); !recipient.isDown && h.fleet.random.IntN(100) >= h.fleet.lossPercent {
		h.fleet.scheduler.AfterFunc(20*time.Millisecond+h.replyDelay, func() { require.NoError(h.fleet.t, recipient.handlers[kind](h.id.Node, payload)) })
	}
}

func (h *testHost) Multicast(_ messaging.Scope, to []hostid.Node, kind messaging.Kind, body any) {
	for _, node := range to {
		h.Send(node, kind, body)
	}
}

func (h *testHost) Broadcast(_ messaging.Scope, kind messaging.Kind, body any) {
	for _, host := range h.fleet.hosts {
		h.sendToHost(host, kind, body)
	}
}

// holdAddress allocates offset whoever owns it.
func (h *testHost) holdAddress(id string, offset block.Offset) {
	h.local.Adopt(block.NewSpan(offset, offset+1))
	_, err := h.local.Allocate(allocator.Request{ID: id, IsClaim: true, Offset: offset})
	require.NoError(h.fleet.t, err)
}

func (h *testHost) mergeGrant(offset block.Offset, owner hostid.ID) {
	register := ring.Register{Version: ring.Version{Generation: 1, Counter: 1}, Owner: owner, Author: owner}
	require.NoError(h.fleet.t, h.state.MergeRecords(ring.Records{{Span: block.NewSpan(offset, offset+1), Register: register}}, replica.Local))
}

// newTestFleet returns 32 hosts that share a /16 equally.
func newTestFleet(t testing.TB) *testFleet {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/16"), netip.Addr{}, nil)
	require.NoError(t, err)
	fleet := &testFleet{t: t, random: rand.New(rand.NewPCG(1, 2))}
	var members []*epoch.Member
	var shares ring.Records
	for index := range addresses.Size() / shareSize {
		id := hostid.ID{Domain: 1, Node: hostid.Node(index + 1)}
		members = append(members, &epoch.Member{ID: id, Name: fmt.Sprintf("a-%02d", index)})
		register := ring.Register{Version: ring.Version{Generation: 1}, Owner: id, Author: hostid.NewPoolID(1)}
		shares = append(shares, ring.Record{Span: block.NewSpan(index*shareSize, (index+1)*shareSize), Register: register})
	}
	for index, member := range members {
		host := &testHost{fleet: fleet, id: member.ID, handlers: map[messaging.Kind]messaging.Handler{}}
		host.self = Self{Node: member.ID.Node, Host: api.Host{ID: member.ID.String(), Name: member.Name, Site: "a"}, HasImported: true}
		environment := &env.Environment{Loop: clock.NewLoop(&fleet.scheduler, 1, func() {}), Random: fleet.random, Log: env.NewLog(host), Counters: env.Counters{}}
		state, local := replica.New(addresses, environment.Log), allocator.New(addresses, 0, environment.Loop, host)
		require.NoError(t, state.StoreGenesis(&replica.Genesis{Cluster: 1, Block: addresses}, replica.Local))
		require.NoError(t, state.StoreEpoch(epoch.NewFirst(1, "a", members, nil), replica.Local))
		require.NoError(t, state.MergeRecords(shares, replica.Local))
		local.SetMode(allocator.Open)
		local.Adopt(shares[index].Span)
		host.Auditor = New(environment, host, state, local, Host{
			DescribeSelf: func() Self { return host.self }, ReadKernel: func(_ block.Change, done func(KernelState)) { done(KernelState{}) },
		})
		host.holdAddress("container", shares[index].First+5)
		fleet.hosts = append(fleet.hosts, host)
	}
	return fleet
}

// runOperation runs the fleet until it is idle, and returns the operation's only result.
func runOperation[Result any](fleet *testFleet, start func(done func(Result, error))) Result {
	var results []Result
	start(func(result Result, err error) {
		require.NoError(fleet.t, err)
		results = append(results, result)
	})
	for deadline := fleet.scheduler.Now() + 4*convergenceTimeout; fleet.scheduler.RunNext(deadline); {
		continue
	}
	require.Len(fleet.t, results, 1)
	require.Zero(fleet.t, fleet.hosts[0].queries.CountRunning())
	return results[0]
}

func TestCheckPassesDespiteMessageLoss(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.lossPercent = 10
	result := runOperation(fleet, fleet.hosts[0].Check)
	require.True(t, result.HasPassed, "%+v", result)
	require.Equal(t, 32, result.AnsweredCount)
	require.Equal(t, 32, result.AllocationCount)
}

func TestCheckReportsEachKindOfFault(t *testing.T) {
	fleet := newTestFleet(t)
	hosts := fleet.hosts
	hosts[2].holdAddress("duplicate", shareSize+5)
	hosts[3].local.Adopt(block.NewSpan(9, 10))
	hosts[4].mergeGrant(40000, hosts[4].id)
	hosts[5].self.HasConflicts = true
	hosts[6].isDown = true
	var progress api.CheckProgress
	fleet.scheduler.AfterFunc(reportTimeout+time.Second, func() { progress = hosts[0].GetProgress() })
	require.Equal(t, api.CheckResult{
		HasFindings: true, SitesWithoutQuorum: []string{}, Scanning: []api.Host{}, Cloned: []api.Host{}, AnsweredCount: 31, AllocationCount: 32,
		Duplicates: []api.Duplicate{
			{Address: netip.MustParseAddr("10.32.8.5"), Holders: []api.Holder{{Host: hosts[1].self.Host, AllocationID: "container"}, {Host: hosts[2].self.Host, AllocationID: "duplicate"}}},
			{Address: netip.MustParseAddr("10.32.0.9"), Holders: []api.Holder{{Host: hosts[0].self.Host}, {Host: hosts[3].self.Host}}},
		},
		Disagreeing: []api.Host{hosts[4].self.Host}, Alarmed: []api.Host{hosts[5].self.Host}, Unreached: []api.Host{hosts[6].self.Host},
	}, runOperation(fleet, hosts[0].Check))
	require.Equal(t, api.CheckProgress{Pass: 1, AnsweredCount: 31, HostCount: 32}, progress)
}

func TestCheckIgnoresAnAddressThatMovesBetweenReports(t *testing.T) {
	fleet := newTestFleet(t)
	donor, recipient := fleet.hosts[1], fleet.hosts[2]
	recipient.holdAddress("successor", shareSize+5)
	recipient.mergeGrant(shareSize+5, recipient.id)
	fleet.scheduler.AfterFunc(time.Second, func() {
		donor.local.Release("container")
		donor.local.Revoke(block.NewSpan(shareSize+5, shareSize+6))
		for _, host := range fleet.hosts {
			host.mergeGrant(shareSize+5, recipient.id)
		}
		recipient.mergeGrant(shareSize+6, recipient.id) // The next record is in transit until after lastPass.
	})
	for _, host := range fleet.hosts {
		fleet.scheduler.AfterFunc(3900*time.Millisecond, func() { host.mergeGrant(shareSize+6, recipient.id) })
	}
	result := runOperation(fleet, fleet.hosts[0].Check)
	require.True(t, result.HasPassed, "%+v", result)
}

func TestCheckLimitsTheDuplicatesThatItExamines(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.hosts[2].local.Adopt(block.NewSpan(shareSize, 2*shareSize))
	result := runOperation(fleet, fleet.hosts[0].Check)
	require.Len(t, result.Duplicates, MaxSuspectCount)
	require.Equal(t, shareSize-MaxSuspectCount, result.UnexaminedCount)
}

// transitSpan is a part of the second host's share that exceeds MaxSuspectCount and has no allocation.
var transitSpan = block.NewSpan(shareSize+6, 2*shareSize)

// simulateTransfer makes both the donor and the recipient report transitSpan from start until end.
func (f *testFleet) simulateTransfer(donorIndex, recipientIndex int, start, end time.Duration) {
	f.scheduler.AfterFunc(start, func() { f.hosts[recipientIndex].local.Adopt(transitSpan) })
	f.scheduler.AfterFunc(end, func() { f.hosts[donorIndex].local.Revoke(transitSpan) })
}

func TestCheckIgnoresTransfersBeyondTheSuspectLimit(t *testing.T) {
	for transferCount := 1; transferCount <= 5; transferCount++ {
		fleet := newTestFleet(t)
		for index := range transferCount { // The span moves during each of the first transferCount polls.
			pollTime := time.Duration(index) * passInterval
			fleet.simulateTransfer(index+1, index+2, max(0, pollTime-passInterval/3), pollTime+2*passInterval/3)
		}
		result := runOperation(fleet, fleet.hosts[0].Check)
		require.True(t, result.HasPassed, "transferCount %d: %+v", transferCount, result)
	}
}

func TestCheckFindsDuplicatesDuringALargeTransfer(t *testing.T) {
	for _, duplicateCount := range []int{1, MaxSuspectCount, shareSize} {
		fleet := newTestFleet(t)
		fleet.simulateTransfer(1, 2, 0, time.Second)
		fleet.hosts[9].local.Adopt(block.NewSpan(8*shareSize, block.Offset(8*shareSize+duplicateCount)))
		result := runOperation(fleet, fleet.hosts[0].Check)
		require.True(t, result.HasFindings)
		require.Len(t, result.Duplicates, min(duplicateCount, MaxSuspectCount))
		require.Equal(t, max(0, duplicateCount-MaxSuspectCount), result.UnexaminedCount)
	}
}

func TestCheckNamesTheHoldersOfADuplicate(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.hosts[3].holdAddress("copy", shareSize+5)
	fleet.hosts[3].local.SetName("copy", "shop/web")
	require.Contains(t, runOperation(fleet, fleet.hosts[0].Check).Duplicates[0].Holders, api.Holder{Host: fleet.hosts[3].self.Host, AllocationID: "copy", Name: "shop/web"})
}

func TestLookupReportsEachState(t *testing.T) {
	fleet := newTestFleet(t)
	hosts := fleet.hosts
	requireLookup := func(offset block.Offset, state string, owner *testHost, id string) {
		expected := api.LookupResult{Address: owner.state.Plan().ToAddress(offset), State: state, Owner: owner.self.Host, AllocationID: id}
		require.Equal(t, expected, runOperation(fleet, func(done func(api.LookupResult, error)) { hosts[0].LookupOffset(offset, done) }))
	}
	hosts[2].isDown = true
	requireLookup(1, api.AddressReserved, hosts[0], "")
	requireLookup(shareSize+5, api.AddressAllocated, hosts[1], "container")
	requireLookup(shareSize+6, api.AddressFree, hosts[1], "")
	requireLookup(2*shareSize+5, api.AddressUnknown, hosts[2], "")

	hosts[1].local.Revoke(block.NewSpan(shareSize+6, shareSize+7))
	hosts[3].holdAddress("moved", shareSize+6)
	fleet.scheduler.AfterFunc(time.Second, func() { hosts[0].mergeGrant(shareSize+6, hosts[3].id) })
	requireLookup(shareSize+6, api.AddressAllocated, hosts[3], "moved")
}

func TestUsageNamesUnreachedHosts(t *testing.T) {
	fleet := newTestFleet(t)
	hosts := fleet.hosts
	hosts[1].isDown = true
	usage := runOperation(fleet, hosts[0].MeasureUsage)
	require.Equal(t, map[string]int{"a": 31}, usage.AllocatedBySite)
	require.Equal(t, api.UsageCell{First: netip.MustParseAddr("10.32.0.0"), Site: "a", AllocatedCount: 1}, usage.Cells[0])
	require.Equal(t, api.UsageCell{First: netip.MustParseAddr("10.32.8.0"), Site: "a", UnknownCount: 128}, usage.Cells[shareSize/usage.CellSize])
}

func FuzzReport(f *testing.F) {
	fleet := newTestFleet(f)
	request := &pollRequest{NeedsSets: true, NeedsHashes: true, Offsets: []block.Offset{5}}
	f.Add(codec.Encode(fleet.hosts[0].buildReport(request, KernelState{})))
	f.Add(codec.Encode(&report{Hashes: make([]uint32, segmentCount), Held: []byte{1, 2, 3}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var answer report
		if codec.Decode(payload, &answer) != nil || answer.decodeFields(request, shareSize) != nil {
			return
		}
		var union, repeated block.Set
		accumulateSet(&union, &repeated, &answer.held)
		accumulateSet(&union, &repeated, &answer.claimed)
		require.Equal(t, union.Count(), union.CountInSpan(block.NewSpan(0, shareSize)))
		require.Len(t, answer.Hashes, segmentCount)
	})
}
