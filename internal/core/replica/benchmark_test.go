package replica_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

// BenchmarkLargeReplica has 1,800 members and about 100,000 ranges, which 55,000 scattered grants have cut.
func BenchmarkLargeReplica(b *testing.B) {
	addresses, random := createBlock(b, "10.32.0.0/12"), rand.New(rand.NewPCG(1, 1))
	var log, snapshot memoryLog
	state := replica.New(addresses, env.NewLog(&log))
	require.NoError(b, state.StoreGenesis(&replica.Genesis{Cluster: 1, Block: addresses}, replica.Local))
	var epochs []*epoch.Epoch
	for domain := range hostid.Domain(3) {
		members := make([]*epoch.Member, 600)
		for index := range members {
			name := fmt.Sprintf("host-%d-%d.example.net", domain, index)
			members[index] = &epoch.Member{ID: hostid.ID{Domain: domain + 1, Node: hostid.Node(random.Uint64())}, Name: name, Endpoint: name + ":7946", MachineID: name}
		}
		epochs = append(epochs, epoch.NewFirst(domain+1, fmt.Sprint(domain), members, nil))
	}
	epoch.DivideBlock(addresses, epochs)
	for _, first := range epochs {
		require.NoError(b, state.StoreEpoch(first, replica.Local))
	}
	for range 550 {
		grants := make(ring.Records, 100)
		for index := range grants {
			offset := random.Uint32N(addresses.Size() - 1)
			previous := state.Ring().Lookup(offset)
			owner := state.Epoch(max(previous.Owner.Domain, 1)).Members[random.IntN(600)].ID
			grants[index] = ring.Record{Span: block.NewSpan(offset, offset+1), Register: ring.Register{
				Version: ring.Version{Generation: 1, Counter: previous.Version.Counter + 1}, Owner: owner, Author: owner, AuthorEpoch: 1,
			}}
		}
		require.NoError(b, state.MergeRecords(grants, 1))
	}
	state.EmitSnapshot(func(kind env.EntryKind, payload []byte) { snapshot.Append(kind, payload) })

	for name, entries := range map[string]*memoryLog{"restore_log": &log, "restore_snapshot": &snapshot} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				restored := replica.New(addresses, nil)
				for index, kind := range entries.kinds {
					require.NoError(b, restored.Restore(kind, entries.payloads[index]))
				}
			}
		})
	}
	b.Run("emit_snapshot", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			state.EmitSnapshot(func(env.EntryKind, []byte) {})
		}
	})
}
