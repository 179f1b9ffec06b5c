package cluster_test

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/platform/storage"
	"ringlet/internal/platform/storage/statedir"
	"ringlet/internal/runtime/savedstate"
	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/network"
	"ringlet/internal/testing/testbed/trace"
)

const (
	largeFleetSiteCount, largeFleetSiteSize = 8, 2000
	largeFleetRecordCount                   = 98000
	// benchmarkRingletVariable names another executable for the daemons, such as an earlier release.
	benchmarkRingletVariable = "RINGLET_BENCHMARK_EXECUTABLE"
)

// BenchmarkJoinLargeFleet times new daemons from their launch to their first address. 22 real founders, with a round
// trip of 2 ms, hold generated member tables of 16,000 hosts and a ring of 98,000 records.
func BenchmarkJoinLargeFleet(b *testing.B) {
	if !network.IsInNamespace() {
		b.Skip("the daemons dial the generated members, which needs a network namespace")
	}
	directory := os.Getenv(binaryDirectoryVariable)
	config := cluster.Config{
		CIDR: netip.MustParsePrefix("10.32.0.0/12"), NetworkMode: network.ModeProxy, Delays: network.Delays{InsideSite: time.Millisecond},
		RingletPath: cmp.Or(os.Getenv(benchmarkRingletVariable), filepath.Join(directory, "ringlet")),
		TestbedPath: filepath.Join(directory, "ringlet-testbed"), WorkDirectory: b.TempDir(), DaemonArguments: []string{"--fence-hook="},
	}
	for index := range epoch.MaxVoterCount + 1 {
		config.Founders = append(config.Founders, trace.Host{Name: fmt.Sprint("a", index), Site: "a"})
	}
	daemons, err := cluster.New(config)
	require.NoError(b, err)
	defer func() { require.NoError(b, daemons.Close()) }()
	require.NoError(b, daemons.StartDaemons(b.Context()))
	require.NoError(b, daemons.RunInit(b.Context()))
	require.NoError(b, daemons.WaitUntilServing(b.Context()))
	require.NoError(b, daemons.KillDaemons())
	for _, host := range daemons.Hosts() {
		enlargeSavedState(b, host, config.CIDR)
	}
	require.NoError(b, daemons.StartDaemons(b.Context()))
	time.Sleep(8 * time.Second)

	samples := map[string][]float64{}
	for index := 0; b.Loop(); index++ {
		name := fmt.Sprint("joiner", index)
		require.NoError(b, daemons.AddHost(name, "a"))
		joiner, launchedAt := daemons.FindHost(name), time.Now()
		recordTime := func(unit string) { samples[unit] = append(samples[unit], time.Since(launchedAt).Seconds()*1000) }
		require.NoError(b, joiner.Start(b.Context()))
		recordTime("socket-ms")
		for !joiner.Allocate("first").Address.IsValid() {
			require.Less(b, time.Since(launchedAt), waitTimeout, joiner.ReadLogTail())
		}
		recordTime("address-ms")
		time.Sleep(time.Second + rand.N(time.Second))
		usage, err := joiner.ReadUsage()
		require.NoError(b, err)
		samples["cpu-ms"] = append(samples["cpu-ms"], usage.CPUTime.Seconds()*1000)
		samples["peak-MB"] = append(samples["peak-MB"], float64(usage.PeakResidentBytes)/1e6)
		ranges, err := joiner.GetRing()
		require.NoError(b, err)
		require.Greater(b, len(ranges), largeFleetRecordCount*9/10)
	}
	for unit, values := range samples {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], unit)
	}
	b.ReportMetric(slices.Max(samples["address-ms"]), "max-address-ms")
	b.ReportMetric(0, "ns/op")
}

// enlargeSavedState appends the same generated members and records to the log of any stopped founder. The members
// that it adds to the founders' site are fenced, so every host that a joiner dials is real.
func enlargeSavedState(b *testing.B, host *cluster.Host, cidr netip.Prefix) {
	b.Helper()
	machine, err := statedir.ReadMachineIdentity()
	require.NoError(b, err)
	store, err := savedstate.Open(storage.Options{
		DataDirectory: host.DataDirectory, RuntimeDirectory: host.RuntimeDirectory, LocationDirectory: filepath.Dir(host.Flags["key-file"]), Machine: machine,
	}, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	addresses, err := block.New(cidr, netip.Addr{}, nil)
	require.NoError(b, err)
	log := env.NewLog(store)
	state := replica.New(addresses, log)
	require.NoError(b, store.Replay(func(kind env.EntryKind, payload []byte) error {
		if kind&env.ComponentMask != env.ReplicaEntries {
			return nil
		}
		return state.Restore(kind, payload)
	}))

	random, local := rand.New(rand.NewPCG(1, 2)), *state.Epochs()[0]
	var generated []hostid.ID
	generateMembers := func(domain hostid.Domain, memberState epoch.State) (members []*epoch.Member) {
		for range largeFleetSiteSize {
			index := len(generated)
			generated = append(generated, hostid.ID{Domain: domain, Node: hostid.Node(random.Uint64())})
			members = append(members, &epoch.Member{
				ID: generated[index], Name: fmt.Sprintf("generated-%05d", index), State: memberState,
				Endpoint: fmt.Sprintf("127.200.%d.%d:7946", index/256, index%256), MachineID: fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64()),
			})
		}
		return members
	}
	absent := generateMembers(local.Domain, epoch.Fenced)
	absent[0].State = epoch.Suspended // It blocks the retirement of the others.
	local.Members, local.Records = slices.Concat(local.Members, absent), nil
	slices.SortFunc(local.Members, func(first, second *epoch.Member) int { return first.ID.Compare(second.ID) })
	// A later epoch would show answers that the founders have not logged, so the table replaces their first one.
	replacement := replica.New(addresses, log)
	require.NoError(b, replacement.StoreGenesis(state.Genesis(), replica.Local))
	require.NoError(b, replacement.SetFlags(state.Flags(), replica.Local))
	require.NoError(b, replacement.StoreEpoch(&local, replica.Local))
	state = replacement
	for site := 1; site < largeFleetSiteCount; site++ {
		domain := hostid.Domain(site)
		require.NoError(b, state.StoreEpoch(epoch.NewFirst(domain, fmt.Sprint("site", site), generateMembers(domain, epoch.Active), nil), replica.Local))
	}
	// The founders keep one of 16 aligned spans of 1,024 addresses.
	var records ring.Records
	for index := range uint32(largeFleetRecordCount * 16 / 15) {
		first := uint32(uint64(index) * uint64(addresses.Size()) / (largeFleetRecordCount * 16 / 15))
		if len(records) > 0 && records[len(records)-1].End == 0 {
			records[len(records)-1].End = first
		}
		if first/1024%16 != 15 {
			owner := generated[len(absent)+random.IntN(len(generated)-len(absent))]
			version := ring.Version{Generation: 1, Counter: 1 + random.Uint32N(20)}
			records = append(records, ring.Record{Span: block.Span{First: first}, Register: ring.Register{Version: version, Owner: owner, Author: owner}})
		}
	}
	require.NoError(b, state.WriteRecords(records))
	require.NoError(b, store.Sync(log.Barrier()))
	require.NoError(b, store.Close())
}
