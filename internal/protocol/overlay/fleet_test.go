package overlay

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/testing/simulator/clock"
	"ringlet/internal/testing/simulator/disk"
	"ringlet/internal/testing/simulator/network"
)

const (
	causalKind    = messaging.KindProposal
	epochKind     = messaging.KindNotice
	nonCausalKind = messaging.KindSpaceRequest

	siteDelay      = 250 * time.Microsecond
	interSiteDelay = 40 * time.Millisecond
	// detectionTime is when the transport has failed every link across a cut.
	detectionTime = env.HeartbeatInterval + env.AcknowledgementTimeout
	// settleTime lets a topology finish its dials and close its surplus links.
	settleTime = 5 * time.Second
)

// fleet runs overlays and replicas, without the protocols above them, in virtual time.
type fleet struct {
	t         testing.TB
	scheduler clock.Scheduler
	network   *network.Network
	random    *rand.Rand
	block     block.Block
	counters  env.Counters
	hosts     []*host
	// version is that of a cluster at its founding.
	version replica.Version
	// lastCounter makes the version of every generated record unique.
	lastCounter uint32
	// handleMessage, if not nil, runs for every delivered message.
	handleMessage func(receiver *host, delivered delivery)
	// finishEvent runs after each event of a host.
	finishEvent func(*host)
}

type delivery struct {
	from  hostid.Node
	kind  messaging.Kind
	value int
}

type host struct {
	*Overlay
	startCount uint32
	peer       messaging.Peer
	block      block.Block
	seedList   []string
	machine    *network.Machine
	loop       *clock.Loop
	listener   *network.Transport
	disk       disk.Disk
	isRunning  bool

	logOutput   strings.Builder
	deliveries  []delivery
	unreachable map[hostid.Node]int
}

// newFleet returns stopped hosts in the sites "a", "b", ... The first three are the seeds.
func newFleet(t testing.TB, randomSeed uint64, cidr string, siteSizes ...int) *fleet {
	f := &fleet{t: t, random: rand.New(rand.NewPCG(randomSeed, 0)), block: parseBlock(t, cidr), counters: env.Counters{}, version: replica.MaxVersion}
	f.finishEvent = func(*host) {}
	f.network = network.New(&f.scheduler, f.random, siteDelay, interSiteDelay)
	for siteIndex, size := range siteSizes {
		for range size {
			f.addHost(string(rune('a' + siteIndex)))
		}
	}
	for _, current := range f.hosts {
		current.seedList = f.listSeeds()
	}
	return f
}

// startCluster returns a settled fleet whose hosts are all members.
func startCluster(t testing.TB, randomSeed uint64, cidr string, siteSizes ...int) *fleet {
	return startClusterAt(t, replica.MaxVersion, randomSeed, cidr, siteSizes...)
}

func startClusterAt(t testing.TB, version replica.Version, randomSeed uint64, cidr string, siteSizes ...int) *fleet {
	f := newFleet(t, randomSeed, cidr, siteSizes...)
	f.version = version
	f.startHosts(f.hosts...)
	f.foundCluster(1, f.hosts, f.hosts...)
	f.runFor(settleTime)
	return f
}

func parseBlock(t testing.TB, cidr string) block.Block {
	addresses, err := block.New(netip.MustParsePrefix(cidr), netip.Addr{}, nil)
	require.NoError(t, err)
	return addresses
}

func (f *fleet) addHost(site string) *host {
	name := fmt.Sprintf("%s-%04d", site, len(f.hosts))
	added := &host{block: f.block, seedList: f.listSeeds(), unreachable: map[hostid.Node]int{}}
	added.peer = messaging.Peer{Node: hostid.Node(f.random.Uint64()), Name: name, Site: site, MaxVersion: replica.MaxVersion}
	added.disk.SyncLatency = 200 * time.Microsecond
	f.setEndpoint(added, name+":7946")
	f.hosts = append(f.hosts, added)
	return added
}

func (f *fleet) setEndpoint(stopped *host, endpoint string) {
	stopped.peer.Endpoint, stopped.machine = endpoint, f.network.AddMachine(endpoint, stopped.peer.Site)
}

func (f *fleet) listSeeds() (endpoints []string) {
	for _, current := range f.hosts[:min(3, len(f.hosts))] {
		endpoints = append(endpoints, current.peer.Endpoint)
	}
	return endpoints
}

func (f *fleet) startHosts(hosts ...*host) {
	for _, h := range hosts {
		h.loop, h.isRunning = clock.NewLoop(&f.scheduler, 1, func() { f.finishEvent(h) }), true
		environment := &env.Environment{
			Loop: h.loop, Random: f.random, Log: env.NewLog(&h.disk), Counters: f.counters,
			Logger: slog.New(slog.NewTextHandler(&h.logOutput, nil)),
		}
		state := replica.New(h.block, environment.Log)
		h.startCount++
		state.SetIncarnation(h.startCount)
		h.listener = f.network.Listen(h.machine, h.loop, &h.disk)
		h.Overlay = New(environment, h.listener, state, h.seedList)
		h.listener.Handler = h.Overlay
		writeSnapshot := func(markCut func(), emit env.Emit) {
			markCut()
			state.EmitSnapshot(emit)
		}
		require.NoError(f.t, h.disk.Open(disk.Process{Loop: h.loop, Snapshot: writeSnapshot}, state.Restore))
		h.Subscribe(messaging.Observer{ReachabilityChanged: func(node hostid.Node) {
			if h.IsUnreachable(node) {
				h.unreachable[node]++
			}
		}})
		for _, kind := range []messaging.Kind{causalKind, epochKind, nonCausalKind} {
			messaging.Register(h, kind, func(from hostid.Node, value *int) error {
				h.deliveries = append(h.deliveries, delivery{from, kind, *value})
				if f.handleMessage != nil {
					f.handleMessage(h, delivery{from, kind, *value})
				}
				return nil
			})
		}
		h.Start(h.peer)
	}
}

// killHosts ends the processes. They lose their unsynced log entries.
func (f *fleet) killHosts(hosts ...*host) {
	for _, h := range hosts {
		h.isRunning = false
		h.listener.Shutdown()
		h.loop.Stop()
		h.disk.Crash(0)
	}
}

func (h *host) getID() hostid.ID {
	return hostid.ID{Domain: hostid.Domain([]rune(h.peer.Site)[0]) << 24, Epoch: 1, Node: h.peer.Node}
}

func (h *host) buildMember() *epoch.Member {
	return &epoch.Member{ID: h.getID(), Name: h.peer.Name, Endpoint: h.peer.Endpoint}
}

// buildEpoch returns the successor of previous, which may be nil, with new rows for added.
func buildEpoch(previous *epoch.Epoch, added ...*host) *epoch.Epoch {
	if previous == nil {
		previous = &epoch.Epoch{Domain: added[0].getID().Domain, Site: added[0].peer.Site}
	}
	rows := map[hostid.ID]*epoch.Member{}
	for _, member := range previous.Members {
		rows[member.ID] = member
	}
	for _, current := range added {
		rows[current.getID()] = current.buildMember()
	}
	return &epoch.Epoch{
		Domain: previous.Domain, Site: previous.Site, Number: previous.Number + 1, Generation: 1,
		Members: slices.SortedFunc(maps.Values(rows), func(a, b *epoch.Member) int { return a.ID.Compare(b.ID) }),
	}
}

// foundCluster stores a genesis and the first epochs of founders on each of holders.
func (f *fleet) foundCluster(cluster replica.ClusterID, founders []*host, holders ...*host) {
	bySite := map[string][]*host{}
	for _, founder := range founders {
		bySite[founder.peer.Site] = append(bySite[founder.peer.Site], founder)
	}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		first := buildEpoch(nil, bySite[site]...)
		for _, holder := range holders {
			require.NoError(f.t, holder.State.StoreGenesis(&replica.Genesis{Cluster: cluster, Block: holder.block}, replica.Local))
			require.NoError(f.t, holder.State.RaiseVersion(f.version))
			f.storeEpoch(holder, first)
		}
	}
}

func (f *fleet) storeEpoch(author *host, next *epoch.Epoch) {
	require.NoError(f.t, author.State.StoreEpoch(next, replica.Local))
	author.Environment.Log.RaiseBarrier()
}

// admitHosts makes author decide an epoch with new rows for hosts of one site.
func (f *fleet) admitHosts(author *host, added ...*host) {
	f.storeEpoch(author, buildEpoch(author.State.Epoch(added[0].getID().Domain), added...))
}

func (f *fleet) pickHost() *host { return f.hosts[f.random.IntN(len(f.hosts))] }

// generateRecords returns grants of up to 16 addresses from author to random hosts.
func (f *fleet) generateRecords(author *host, count int) (records ring.Records) {
	for range count {
		first := f.random.Uint32N(f.block.Size() - 16)
		f.lastCounter++
		records = append(records, ring.Record{
			Span: block.NewSpan(first, first+1+f.random.Uint32N(16)),
			Register: ring.Register{
				Version: ring.Version{Generation: 1, Counter: f.lastCounter},
				Owner:   f.pickHost().getID(), Author: author.getID(), AuthorEpoch: 1,
			},
		})
	}
	author.State.NumberRecords(records)
	return records
}

func (f *fleet) writeRecords(author *host, count int) {
	require.NoError(f.t, author.State.WriteRecords(f.generateRecords(author, count)))
}

// countPulls returns the number of pulls so far that needed a query.
func (f *fleet) countPulls() uint64 {
	return f.counters["overlay.catch_ups"] + f.counters["overlay.ring_comparisons"]
}

// partitionHosts cuts the groups off from each other and from all other hosts.
func (f *fleet) partitionHosts(groups ...[]*host) {
	sides := map[*network.Machine]int{}
	for index, group := range groups {
		for _, current := range group {
			sides[current.machine] = index + 1
		}
	}
	f.network.SetFilter(func(from, to *network.Machine) bool { return sides[from] != sides[to] })
}

func (f *fleet) healNetwork() { f.network.SetFilter(nil) }

func (f *fleet) pauseHosts(hosts ...*host) {
	for _, current := range hosts {
		current.loop.Pause()
	}
	f.network.UpdateLinks()
}

func (f *fleet) healFaults() {
	for _, current := range f.hosts {
		if current.loop.IsPaused() {
			current.loop.Resume()
		}
	}
	f.healNetwork()
}

func (f *fleet) listSite(site string) []*host {
	return slices.DeleteFunc(slices.Clone(f.hosts), func(current *host) bool { return current.peer.Site != site })
}

func (f *fleet) runFor(duration time.Duration) { runScheduler(&f.scheduler, duration) }

func runScheduler(scheduler *clock.Scheduler, duration time.Duration) {
	deadline := scheduler.Now() + duration
	for scheduler.RunNext(deadline) {
	}
}

// runUntil returns the virtual time until condition holds, and fails the test after timeout.
func (f *fleet) runUntil(timeout time.Duration, description string, condition func() bool) time.Duration {
	f.t.Helper()
	start := f.scheduler.Now()
	for !condition() {
		require.Less(f.t, f.scheduler.Now()-start, timeout, "timeout: %s", description)
		f.runFor(5 * time.Millisecond)
	}
	return f.scheduler.Now() - start
}

func (f *fleet) listRunning() []*host {
	return slices.DeleteFunc(slices.Clone(f.hosts), func(current *host) bool { return !current.isRunning })
}

func (f *fleet) isConverged() bool {
	running := f.listRunning()
	first := running[0]
	return !slices.ContainsFunc(running, func(other *host) bool {
		return other.State.Ring().Digest() != first.State.Ring().Digest() || other.GetCluster() != first.GetCluster() ||
			other.State.Flags() != first.State.Flags() || !maps.Equal(other.ListEpochNumbers(), first.ListEpochNumbers())
	})
}

// measureDepth returns the number of hops from hosts[0] to the farthest of hosts,
// over gossip links among them, or -1 if they are not connected.
func measureDepth(hosts []*host) int {
	unvisited := map[hostid.Node]*host{}
	for _, current := range hosts[1:] {
		unvisited[current.peer.Node] = current
	}
	depth := 0
	for frontier := hosts[:1]; len(unvisited) > 0; depth++ {
		var next []*host
		for _, current := range frontier {
			for _, neighbor := range current.Neighbors() {
				if found := unvisited[neighbor.Node]; found != nil {
					next = append(next, found)
					delete(unvisited, neighbor.Node)
				}
			}
		}
		if frontier = next; len(next) == 0 {
			return -1
		}
	}
	return depth
}

func isConnected(hosts []*host) bool { return measureDepth(hosts) >= 0 }

type edge struct{ low, high messaging.Peer }

func (f *fleet) listEdges() map[edge]bool {
	edges := map[edge]bool{}
	for _, current := range f.listRunning() {
		for _, neighbor := range current.Neighbors() {
			if current.peer.Node < neighbor.Node {
				edges[edge{current.peer, neighbor}] = true
			}
		}
	}
	return edges
}

func (f *fleet) findMaxDegree() (degree int) {
	for _, current := range f.listRunning() {
		degree = max(degree, len(current.Neighbors()))
	}
	return degree
}

// measureTraffic returns what all hosts send during action.
func (f *fleet) measureTraffic(action func()) network.Traffic {
	sumTraffic := func() (total network.Traffic) {
		for _, current := range f.hosts {
			total.Bytes += current.machine.Sent.Bytes
			total.Frames += current.machine.Sent.Frames
			total.Dials += current.machine.Sent.Dials
			total.Handshakes += current.machine.Sent.Handshakes
		}
		return total
	}
	before := sumTraffic()
	action()
	return sumTraffic().Subtract(before)
}

// runGrants writes records on random hosts at the given rate.
func (f *fleet) runGrants(grantsPerSecond int, duration time.Duration) {
	for range int(duration.Seconds() * float64(grantsPerSecond)) {
		if author := f.pickHost(); !author.loop.IsPaused() {
			f.writeRecords(author, 1)
		}
		f.runFor(time.Second / time.Duration(grantsPerSecond))
	}
}

func (f *fleet) shuffleHosts() []*host {
	hosts := slices.Clone(f.hosts)
	f.random.Shuffle(len(hosts), func(a, b int) { hosts[a], hosts[b] = hosts[b], hosts[a] })
	return hosts
}

// findNonNeighbor returns a host to which origin has no gossip link.
func (f *fleet) findNonNeighbor(origin *host) *host {
	return f.hosts[slices.IndexFunc(f.hosts, func(other *host) bool {
		return other != origin && origin.links.FindGossipLink(other.peer.Node) == nil
	})]
}
