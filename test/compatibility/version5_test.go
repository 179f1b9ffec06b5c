package compatibility_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/hostport"
	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/statedir"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/timeline"
	"ringlet/internal/runtime/history"
	"ringlet/internal/testing/testbed/network"
)

const (
	// locationDirectoryName holds the location record of each host of a fixture, as NAME.json.
	locationDirectoryName = "location-records"
	// runtimeDirectoryName is a runtime directory that holds only the records of savedMappings.
	runtimeDirectoryName = "runtime"
	// mappingInterface is up in every network namespace.
	mappingInterface = "lo"
	// releasedID is an allocation that every surviving host of a fixture has made and released.
	releasedID = "released"
	// entryRequest is the allocator's log entry of a claim.
	entryRequest env.EntryKind = 0x63
)

// historyLimits keeps the segments of a fixture at any age.
var historyLimits = history.Limits{Retention: math.MaxInt64 / 2, MaxMiB: history.DefaultLimits.MaxMiB}

// savedMappings leads outside the fixtures' blocks. Never change it, because the fixtures hold its records.
var savedMappings = []hostport.Mapping{
	{Protocol: "tcp", Host: netip.MustParseAddrPort("0.0.0.0:8080"), Container: netip.MustParseAddrPort("10.99.0.2:80")},
	{Protocol: "udp", Host: netip.MustParseAddrPort("192.0.2.1:5353"), Container: netip.MustParseAddrPort("10.99.0.2:53")},
	{Protocol: "sctp", Host: netip.MustParseAddrPort("[::]:9000"), Container: netip.MustParseAddrPort("[fd00:99::2]:9001")},
}

// version5State is what a host saves only from cluster version 5, and the local API does not report.
type version5State struct {
	CheckpointCount int `json:"checkpoint_count"`
	// CheckpointHash covers the base, the ID and the uncovered addresses of each wave.
	CheckpointHash  string         `json:"checkpoint_hash"`
	ClaimedOffsets  []block.Offset `json:"claimed_offsets"`
	EndedOffsets    []block.Offset `json:"ended_offsets"`
	SealedAddresses []string       `json:"sealed_addresses"`
	// RecordedCounts is by host name.
	RecordedCounts map[string]uint64 `json:"recorded_counts"`
	// Segments describes the decoded content of each history segment.
	Segments []string `json:"segments"`
	// LocationRecord lists the decoded fields of the location record.
	LocationRecord string `json:"location_record"`
}

// readVersion5State reads the files of a stopped host, whose location record is at recordPath.
func readVersion5State(t *testing.T, host *daemontest.Host, recordPath string) *version5State {
	restored := restoreNode(t, host)
	state := &version5State{
		CheckpointCount: len(restored.Replica.History().ListCheckpoints()), CheckpointHash: hashCheckpoints(restored),
		EndedOffsets: restored.Replica.Plan().EndedOffsets, SealedAddresses: listSealedAddresses(restored),
		RecordedCounts: map[string]uint64{}, Segments: describeSegments(t, host), LocationRecord: describeLocationRecord(t, recordPath),
	}
	for _, newest := range restored.Replica.Epochs() {
		for _, member := range newest.Members {
			if member.ChangeCount > 0 {
				state.RecordedCounts[member.Name] = member.ChangeCount
			}
		}
	}
	restored.EmitSnapshot(func() {}, func(kind env.EntryKind, payload []byte) {
		if kind == entryRequest {
			state.ClaimedOffsets = append(state.ClaimedOffsets, binary.LittleEndian.Uint32(payload))
		}
	})
	return state
}

func hashCheckpoints(restored *node.Node) string {
	waves, hash := restored.Replica.History(), sha256.New()
	for _, checkpoint := range waves.ListCheckpoints() {
		uncovered, isBounded := waves.ListUncovered(checkpoint.Coverage, math.MaxInt32)
		_, _ = fmt.Fprintln(hash, checkpoint.Base, checkpoint.ID, isBounded, block.NewSet(uncovered...).ToArray())
	}
	return fmt.Sprintf("%.8x", hash.Sum(nil))
}

func listSealedAddresses(restored *node.Node) (addresses []string) {
	for _, newest := range restored.Replica.Epochs() {
		if sealed := newest.CollectSealed(); sealed != nil {
			for span := range sealed.Spans() {
				addresses = append(addresses, fmt.Sprintf("%s-%s", restored.Replica.Plan().ToAddress(span.First), restored.Replica.Plan().ToAddress(span.End-1)))
			}
		}
	}
	return addresses
}

// describeSegments hashes the decoded fields, so that a later release may add others.
func describeSegments(t *testing.T, host *daemontest.Host) (descriptions []string) {
	store := history.NewStore(host.Config.Storage.DataDirectory, historyLimits)
	require.NoError(t, store.Load())
	for _, segment := range store.List() {
		data, err := store.Read(segment.ID, 0, segment.Size)
		require.NoError(t, err)
		hash, eventCount := sha256.New(), 0
		for batch := range timeline.DecodeBatches(data) {
			_, _ = fmt.Fprintln(hash, int64(batch.End), batch.HostName, batch.Site)
			if batch.Cluster != 0 {
				_, _ = fmt.Fprintln(hash, batch.Cluster, batch.IsDiscontinuous)
			}
			for _, event := range batch.Events {
				eventCount++
				if event.Identity != 0 {
					_, _ = fmt.Fprintln(hash, event.Identity)
				}
				_, _ = fmt.Fprintln(hash, uint8(event.Kind), int64(event.Time), event.Offset, event.End, event.RecordVersion, event.ID, event.Name, event.PodUID)
				if diagnosis := event.Diagnosis; diagnosis != nil {
					_, _ = fmt.Fprintln(hash, diagnosis.Code, diagnosis.Cause, diagnosis.Total, diagnosis.Disk, diagnosis.Gate, diagnosis.Peers)
				}
			}
		}
		descriptions = append(descriptions, fmt.Sprintf("start=%d node=%016x events=%d sha256=%.8x",
			int64(segment.ID.Start), uint64(segment.ID.Source.Node), eventCount, hash.Sum(nil)))
	}
	return descriptions
}

// describeLocationRecord reads a copy of the record at recordPath as a starting daemon does. The file's name is part of the format.
func describeLocationRecord(t *testing.T, recordPath string) string {
	directory, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	config := statedir.Config{
		DataDirectory: filepath.Join(directory, "data"), RuntimeDirectory: filepath.Join(directory, "run"), LocationDirectory: directory,
		FileSystem: filesystem.OS{}, Machine: statedir.MachineIdentity{MachineID: "machine"}, Logger: slog.New(slog.DiscardHandler),
	}
	copyFile(t, recordPath, filepath.Join(directory, fmt.Sprintf("ringlet-location-%016x.json", xxh3.HashString("machine\n"+config.RuntimeDirectory))))
	directories, err := statedir.Lock(config)
	require.NoError(t, err)
	defer directories.Unlock()
	found, err := directories.Observe()
	require.NoError(t, err)
	require.NoError(t, found.RecordError)
	record := found.Record
	require.NotZero(t, record.StateID)
	fields := []any{
		record.StateID, record.MarkerBirth, record.ResolvedPath, record.MountPoint, record.DirectoryBirth,
		record.StartSequence, record.MinSequence, record.IsPending, record.IsAdopted,
	}
	if record.DiskHash != 0 {
		fields = append(fields, record.DiskHash)
	}
	return fmt.Sprint(fields)
}

func getRecordPath(fixtureDirectory, hostName string) string {
	return filepath.Join(fixtureDirectory, locationDirectoryName, hostName+".json")
}

func copyFile(t *testing.T, sourcePath, destinationPath string) {
	content, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Dir(destinationPath), 0o700))
	require.NoError(t, os.WriteFile(destinationPath, content, 0o600))
}

// requireReleasesInHistory checks that searcher, which has no segment of that time, finds the releasedID of each host.
func requireReleasesInHistory(t *testing.T, searcher *daemontest.Host, hosts []*daemontest.Host) {
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		found, err := client.Post[api.History](t.Context(), searcher.Client, api.HistoryPath, api.HistoryRequest{Name: releasedID})
		require.NoError(attempt, err)
		for _, host := range hosts {
			assert.True(attempt, slices.ContainsFunc(found.Allocations, func(past api.PastAllocation) bool {
				return past.Host.Name == host.Config.Name && past.State == api.AllocationReleased
			}), host.Config.Name)
		}
	}, waitTimeout, pollInterval)
}

// After an upgrade within one boot, the daemon restores the rules from the earlier release's records.
func TestSavedPortMappingsAreRestored(t *testing.T) {
	if !network.IsInNamespace() {
		t.Skip("the test writes nftables rules, so it needs a network namespace of its own")
	}
	savedDirectories, err := filepath.Glob(filepath.Join("testdata", "*", runtimeDirectoryName))
	require.NoError(t, err)
	require.NotEmpty(t, savedDirectories)
	for _, savedDirectory := range savedDirectories {
		owner := hostport.Owner{RuntimeDirectory: t.TempDir(), HostInterface: mappingInterface}
		require.NoError(t, os.CopyFS(owner.RuntimeDirectory, os.DirFS(savedDirectory)))
		require.Error(t, owner.CheckMappings(savedMappings))
		require.NoError(t, hostport.Repair(owner.RuntimeDirectory, func(string, netip.Addr) bool { return true }))
		require.NoError(t, owner.CheckMappings(savedMappings), savedDirectory)
		_, err = owner.SetMappings(nil)
		require.NoError(t, err)
	}
}
