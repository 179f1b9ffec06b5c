package gossip

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/testing/simulator/clock"
	"ringlet/internal/testing/simulator/disk"
)

var (
	localID  = hostid.ID{Domain: 1 << 24, Epoch: 1, Node: 1}
	remoteID = hostid.ID{Domain: 1 << 24, Epoch: 1, Node: 2}
)

// discardingTransport drops every frame. Its other methods panic.
type discardingTransport struct{ env.Transport }

func (discardingTransport) Send(env.LinkID, []byte, uint64) {}

// startIdleLink returns the puller of one of two members at version, and a link to the other, on which nothing is in progress.
func startIdleLink(t *testing.T, version replica.Version) (*puller, *peerLink) {
	environment := &env.Environment{
		Loop: clock.NewLoop(&clock.Scheduler{}, 1, func() {}), Random: rand.New(rand.NewPCG(1, 1)),
		Log: env.NewLog(&disk.Disk{}), Logger: slog.New(slog.DiscardHandler), Counters: env.Counters{},
	}
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/12"), netip.Addr{}, nil)
	require.NoError(t, err)
	state := replica.New(addresses, environment.Log)
	state.SetIncarnation(1)
	require.NoError(t, state.StoreGenesis(&replica.Genesis{Cluster: 1, Block: addresses}, replica.Local))
	require.NoError(t, state.RaiseVersion(version))
	members := []*epoch.Member{{ID: localID, Name: "local", Endpoint: "local:7946"}, {ID: remoteID, Name: "remote", Endpoint: "remote:7946"}}
	require.NoError(t, state.StoreEpoch(&epoch.Epoch{Domain: localID.Domain, Site: "a", Number: 1, Generation: 1, Members: members}, replica.Local))

	buildPeer := func(id hostid.ID) messaging.Peer {
		return messaging.Peer{Node: id.Node, Site: "a", MaxVersion: replica.MaxVersion}
	}
	links := link.NewTable(&link.Host{Environment: environment, State: state, Self: buildPeer(localID)}, discardingTransport{}, nil)
	r := New(links, link.NewMessageQueues(environment.Counters), link.NewObserverList(environment))
	state.SetRecorder(r.HandleChange)
	l := r.links.getPeer(&link.Link{ID: 1, Purpose: link.PurposeMember, Peer: buildPeer(remoteID), PeerCluster: 1, AnnouncedCluster: 1, IsUp: true, IsEstablished: true})
	l.hasPeerSummary = true
	return r.pulls, l
}

// recordGenerator returns records whose spans are disjoint and not adjacent.
type recordGenerator struct{ count uint32 }

func (g *recordGenerator) generateRecord(state *replica.Replica, author hostid.ID) ring.Records {
	g.count++
	records := ring.Records{{
		Span:     block.NewSpan(100*g.count, 100*g.count+16),
		Register: ring.Register{Version: ring.Version{Generation: 1, Counter: g.count}, Owner: remoteID, Author: author, AuthorEpoch: 1},
	}}
	state.NumberRecords(records)
	return records
}
