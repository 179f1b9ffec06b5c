package daemon_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/compact"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/protocol/node"
)

const (
	fleetRangeCount   = 200_000
	fleetPageSize     = 4096
	fleetEpochCount   = 160
	joinsPerEpoch     = 10
	fleetWaveCount    = 100
	recordsPerWave    = 1500
	fleetLink         = env.LinkID(1 << 40)
	isolationDuration = 30 * time.Second
	fleetEventPeriod  = 30 * time.Millisecond
)

// fleetUpdates holds, encoded as peers send them, the updates that one daemon of a large fleet receives.
type fleetUpdates struct {
	genesis        *replica.Genesis
	epochs, deltas [][]byte
	pages          []compact.Update
	waves          []replica.Wave
}

type discardedLog struct{ env.Appender }

func (discardedLog) Append(env.EntryKind, []byte) uint64 { return 0 }

// fleetGenerator writes the history of a fleet whose members, except for one, have an endpoint that never answers.
type fleetGenerator struct {
	testing.TB
	state    *replica.Replica
	random   *rand.Rand
	endpoint string
	// self is the member that runs.
	self hostid.Node
}

func (g *fleetGenerator) drawMember(domain hostid.Domain, epochNumber uint32) *epoch.Member {
	id := hostid.ID{Domain: domain, Epoch: epochNumber, Node: hostid.Node(g.random.Uint64())}
	return &epoch.Member{ID: id, Name: "node-" + id.Node.String(), Endpoint: g.endpoint, MachineID: id.Node.String() + id.Node.String()}
}

func (g *fleetGenerator) drawGrants(count int) (grants ring.Records) {
	epochs, size := g.state.Epochs(), g.state.Block().Size()
	for len(grants) < count {
		offset := g.random.Uint32N(size - 1)
		previous, table := g.state.Ring().Lookup(offset), epochs[0]
		if previous.Owner.Domain != 0 {
			table = g.state.Epoch(previous.Owner.Domain)
		}
		// Most grants move a whole range, so the ring stops growing.
		span := block.NewSpan(offset, offset+1)
		if g.state.Ring().CountRanges() >= fleetRangeCount {
			for span.First > 0 && g.state.Ring().Lookup(span.First-1) == previous {
				span.First--
			}
			for g.state.Ring().Lookup(span.End) == previous {
				span.End++
			}
		}
		owner := table.Members[g.random.IntN(len(table.Members))].ID
		if owner.Node != g.self && previous.Owner.Node != g.self && !previous.Owner.IsZero() {
			grants = append(grants, ring.Record{Span: span, Register: ring.Register{
				Version: previous.Version.Next(), Owner: owner, Author: previous.Owner, AuthorEpoch: table.Number,
			}})
			g.state.Ring().Load(grants[len(grants)-1:])
		}
	}
	slices.SortStableFunc(grants, func(first, second ring.Record) int { return int(first.First) - int(second.First) })
	return grants
}

func (g *fleetGenerator) generateUpdates(self *epoch.Member, site string, siteSizes []int) (updates fleetUpdates) {
	updates.genesis = &replica.Genesis{Cluster: 1, Block: g.state.Block(), PlanDomain: 1}
	require.NoError(g, g.state.StoreGenesis(updates.genesis, fleetLink))
	var epochs []*epoch.Epoch
	for index, size := range siteSizes {
		domain, members, name := hostid.Domain(index+1), []*epoch.Member{self}, site
		if index > 0 {
			members, name = nil, fmt.Sprint("site", index)
		}
		for len(members) < size {
			members = append(members, g.drawMember(domain, epoch.FounderEpoch))
		}
		epochs = append(epochs, epoch.NewFirst(domain, name, members, nil))
	}
	epoch.DivideBlock(g.state.Block(), epochs)
	for _, first := range epochs {
		updates.epochs = append(updates.epochs, codec.Encode(first))
		require.NoError(g, g.state.StoreEpoch(first, fleetLink))
	}
	for g.state.Ring().CountRanges() < fleetRangeCount {
		g.drawGrants(fleetPageSize)
	}
	for page := range slices.Chunk(slices.Collect(g.state.Ring().Ranges(g.state.Ring().Span())), fleetPageSize) {
		updates.pages = append(updates.pages, compact.Encode(page, g.state.Epoch))
	}
	for index := range fleetEpochCount {
		previous := g.state.Epochs()[index%3]
		next := &epoch.Epoch{
			Domain: previous.Domain, Site: previous.Site, Number: previous.Number + 1, Generation: previous.Generation,
			Voters: previous.Voters, Members: slices.Clone(previous.Members),
		}
		if index == 0 {
			// The daemon answers no poll.
			suspended := *self
			suspended.State, suspended.LastEligible = epoch.Suspended, previous.Number
			next.Members[slices.Index(next.Members, self)] = &suspended
		}
		for range joinsPerEpoch {
			next.Members = append(next.Members, g.drawMember(next.Domain, previous.Number))
		}
		slices.SortFunc(next.Members, func(first, second *epoch.Member) int { return first.ID.Compare(second.ID) })
		updates.deltas = append(updates.deltas, codec.Encode(previous.ComputeDelta(next)))
		require.NoError(g, g.state.StoreEpoch(next, fleetLink))
	}
	for range fleetWaveCount {
		base := g.state.Ring().Digest()
		encoded := compact.Encode(g.drawGrants(recordsPerWave), g.state.Epoch)
		updates.waves = append(updates.waves, replica.Wave{Base: base, ID: g.state.Ring().Digest(), Encoded: encoded})
	}
	return updates
}

// discardReply reads a reply without the memory that its decoding would add to the process.
func discardReply(ctx context.Context, host *daemontest.Host, path string) error {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", api.GetSocketPath(host.Config.Storage.RuntimeDirectory))
	if err != nil {
		return err
	}
	_, writeErr := fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: ringlet\r\nConnection: close\r\n\r\n", path)
	_, readErr := io.Copy(io.Discard, connection)
	return errors.Join(writeErr, readErr, connection.Close())
}

func readProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func resetPeakMemory(b *testing.B) {
	require.NoError(b, os.WriteFile("/proc/self/clear_refs", []byte("5"), 0))
}

func readPeakKilobytes(b *testing.B) int {
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(b, err)
	kilobytes, err := strconv.Atoi(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindStringSubmatch(string(status))[1])
	require.NoError(b, err)
	return kilobytes
}

// measurePhase prints the costs of eventCount calls of runEvent, and of the timers that they start.
func measurePhase(b *testing.B, host *daemontest.Host, name string, eventCount int, runEvent func(index int)) {
	resetPeakMemory(b)
	var longestPause atomic.Int64
	probing, stopProbe := context.WithCancel(b.Context())
	defer stopProbe()
	running, startTime := host.Daemon, readProcessorTime(b)
	go func() {
		for ; probing.Err() == nil; time.Sleep(fleetEventPeriod / 3) {
			postedAt := time.Now()
			_ = running.RunOnLoop(func(*node.Node) error { return nil })
			longestPause.Store(max(longestPause.Load(), int64(time.Since(postedAt))))
		}
	}()
	for index := range eventCount {
		runEvent(index)
		time.Sleep(fleetEventPeriod)
	}
	fmt.Printf("%-10s %8.2f ms of CPU for each of %3d events, longest pause %6.1f ms, peak %.1f MB\n", name,
		(readProcessorTime(b)-startTime).Seconds()*1e3/float64(eventCount), eventCount,
		float64(longestPause.Load())/1e6, float64(readPeakKilobytes(b))/1e3)
}

// BenchmarkLargeFleet gives one real daemon the state of 16,000 founders, 1,600 joiners and 200,000 ranges.
// Run it with -benchtime 1x. The figures include the test's own memory, and the cost of the phase "idle".
func BenchmarkLargeFleet(b *testing.B) {
	b.Run("zones", func(b *testing.B) { benchmarkFleet(b, []int{5000, 3500, 2500, 1800, 1300, 900, 600, 400}) })
	b.Run("depots", func(b *testing.B) {
		siteSizes := []int{6800, 4500, 2150}
		for index := range 300 {
			siteSizes = append(siteSizes, 1+index%16)
		}
		benchmarkFleet(b, siteSizes)
	})
}

func benchmarkFleet(b *testing.B, siteSizes []int) {
	host := daemontest.NewHost(b, "a-1", "10.32.0.0/12").Start()
	silent, err := new(net.ListenConfig).Listen(b.Context(), "tcp", host.Config.Listen)
	require.NoError(b, err)
	runOnLoop := func(action func(*node.Node) error) { require.NoError(b, host.Daemon.RunOnLoop(action)) }
	var self *epoch.Member
	runOnLoop(func(n *node.Node) error {
		peer := n.Peer()
		self = &epoch.Member{ID: hostid.ID{Domain: 1, Node: peer.Node}, Name: peer.Name, Endpoint: peer.Endpoint, MachineID: peer.MachineID}
		return nil
	})
	updates := (&fleetGenerator{
		TB: b, state: replica.New(host.Config.Block, env.NewLog(discardedLog{})), random: rand.New(rand.NewPCG(1, 1)),
		endpoint: silent.Addr().String(), self: self.ID.Node,
	}).generateUpdates(self, host.Config.Site, siteSizes)
	debug.FreeOSMemory()

	measurePhase(b, host, "waiting", 30, func(int) {})
	measurePhase(b, host, "founding", 1, func(int) {
		runOnLoop(func(n *node.Node) (err error) {
			require.NoError(b, n.Replica.StoreGenesis(updates.genesis, fleetLink))
			require.NoError(b, n.Replica.RaiseVersion(replica.MaxVersion))
			for _, encoded := range updates.epochs {
				var first epoch.Epoch
				require.NoError(b, codec.Decode(encoded, &first))
				require.NoError(b, n.Replica.StoreEpoch(&first, fleetLink))
			}
			n.Membership.MarkSynchronized()
			return nil
		})
		host.WaitUntilServing()
		time.Sleep(time.Second)
	})
	updates.epochs = nil
	var buffer ring.Records
	decodeRecords := func(n *node.Node, update compact.Update) ring.Records {
		buffer, err = update.Decode(buffer, func(name compact.Table) *epoch.Epoch { return n.Replica.Epoch(name.Domain) })
		require.NoError(b, err)
		return buffer
	}
	measurePhase(b, host, "ring page", len(updates.pages), func(index int) {
		runOnLoop(func(n *node.Node) error {
			records := decodeRecords(n, updates.pages[index])
			updates.pages[index] = compact.Update{}
			return n.Replica.MergeRecords(records, fleetLink)
		})
	})
	measurePhase(b, host, "idle", 100, func(int) {})
	measurePhase(b, host, "epoch", len(updates.deltas), func(index int) {
		runOnLoop(func(n *node.Node) error {
			var delta epoch.Delta
			require.NoError(b, codec.Decode(updates.deltas[index], &delta))
			return n.Replica.StoreDelta(&delta, fleetLink)
		})
	})
	measurePhase(b, host, "wave", len(updates.waves), func(index int) {
		runOnLoop(func(n *node.Node) error {
			wave := updates.waves[index]
			updates.waves[index] = replica.Wave{}
			wave.Records = decodeRecords(n, wave.Encoded)
			return n.Replica.MergeWave(wave, fleetLink)
		})
	})
	measurePhase(b, host, "status", 50, func(int) {
		status, err := client.Get[api.Status](b.Context(), host.Client, api.StatusPath)
		require.NoError(b, err)
		require.GreaterOrEqual(b, status.RangeCount, fleetRangeCount*9/10)
	})
	measurePhase(b, host, "overview", 20, func(int) { host.GetOverview() })
	measurePhase(b, host, "members", 10, func(int) {
		require.NoError(b, discardReply(b.Context(), host, api.MembersPath))
	})
	measurePhase(b, host, "allocation", 20, func(index int) { host.MustAllocate(fmt.Sprint("container", index)) })
	measurePhase(b, host, "snapshot", 5, func(int) { require.NoError(b, host.Daemon.SaveSnapshot()) })
	require.NoError(b, silent.Close())
	measurePhase(b, host, "isolated", 1, func(int) { time.Sleep(isolationDuration) })
}
