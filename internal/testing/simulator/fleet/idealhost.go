package fleet

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/membership"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/testing/simulator"
	"ringlet/internal/testing/simulator/clock"
	"ringlet/internal/testing/simulator/disk"
)

const (
	messageDelay            = time.Millisecond
	gossipLink   env.LinkID = 1
)

// idealHost is one host of an idealSite, and the messaging.Network of its membership.
type idealHost struct {
	// Network is nil. Only init and recover call the methods that idealHost lacks.
	messaging.Network
	site         *idealSite
	peer         messaging.Peer
	loop         *clock.Loop
	disk         disk.Disk
	handlers     [256]messaging.Handler
	observer     messaging.Observer
	appliedCount int
	// unreachable holds the hosts that this one has failed to dial.
	unreachable []hostid.Node

	replica    *replica.Replica
	allocator  *allocator.Allocator
	membership *membership.Membership
	ownership  *ownership.Ownership

	// adoptedSpans is valid while the allocator has appended adoptedVersion entries.
	adoptedSpans   []block.Span
	adoptedVersion uint64
}

func (s *idealSite) addHost() *idealHost {
	node := hostid.Node(s.random.Uint64())
	name := fmt.Sprint(s.name, "-", node)
	h := &idealHost{
		site: s, peer: messaging.Peer{Node: node, Name: name, Site: s.name, Endpoint: name + ":7946"},
		loop: clock.NewLoop(&s.Scheduler, 1, func() {}), disk: disk.Disk{DiscardsEntries: true},
	}
	environment := &env.Environment{Loop: h.loop, Random: s.random, Log: env.NewLog(&h.disk), Logger: slog.New(slog.DiscardHandler), Counters: env.Counters{}}
	h.replica = replica.New(s.genesis.Block, environment.Log)
	h.replica.SetIncarnation(1)
	h.replica.Subscribe(h.publishChange)
	h.allocator = allocator.New(s.genesis.Block, 0, h.loop, &h.disk)
	h.allocator.SetMode(allocator.Open)
	h.membership = membership.New(environment, h, h.replica, func(_ uint64, done func(error)) { done(nil) })
	h.membership.SetFenceHook(h.runFenceHook)
	h.ownership = ownership.New(environment, h.replica, h.membership, h.allocator)
	h.ownership.Subscribe(func() { h.loop.AfterFunc(time.Second, func() { h.ownership.Coalesce() }) })
	s.connectHost(h)
	return h
}

func (h *idealHost) describeAsFounder() *epoch.Member {
	return &epoch.Member{ID: hostid.ID{Domain: h.site.domain, Epoch: epoch.FounderEpoch, Node: h.peer.Node}, Name: h.peer.Name, Endpoint: h.peer.Endpoint}
}

// startProcess stores what a host's first link would bring. plan is nil for a founder.
func (h *idealHost) startProcess(plan *block.Plan, epochs []*epoch.Epoch, records ring.Records) {
	requireNoError(h.replica.StoreGenesis(h.site.genesis, gossipLink))
	requireNoError(h.replica.StorePlan(plan, gossipLink))
	for _, newest := range epochs {
		requireNoError(h.replica.StoreEpoch(newest, gossipLink))
	}
	requireNoError(h.replica.MergeRecords(records, gossipLink))
	h.membership.Start(h.peer)
	h.ownership.Start()
	h.observer.Connected(h.Neighbors()[0])
	if h.observer.Synchronized != nil {
		h.observer.Synchronized(h.Neighbors()[0])
	}
}

func (h *idealHost) publishChange(change replica.Change) {
	if len(change.Conflicts) > 0 {
		panic(fmt.Sprintf("equal versions differ: %v", change.Conflicts))
	}
	if change.Source == replica.Local {
		published := update{change.Delta, change.Changed}
		h.site.unexchanged = append(h.site.unexchanged, published)
		h.site.publishUpdates(published)
	}
}

func (h *idealHost) applyUpdates() {
	for ; h.appliedCount < len(h.site.updates); h.appliedCount++ {
		if next := h.site.updates[h.appliedCount]; next.delta != nil {
			requireNoError(h.replica.StoreDelta(next.delta, gossipLink))
		} else {
			requireNoError(h.replica.MergeRecords(next.records, gossipLink))
		}
	}
}

func (h *idealHost) runFenceHook(query membership.HookQuery, done func(membership.HookResult)) {
	result := simulator.AnswerHookQuery(query, func(member *epoch.Member) bool { return h.site.hasEvidence[member.ID.Node] })
	h.loop.Post(func() { done(result) })
}

func (h *idealHost) listAdoptedSpans() []block.Span {
	if version := h.disk.AppendCounts[env.AllocatorEntries>>4]; version != h.adoptedVersion {
		h.adoptedSpans, h.adoptedVersion = slices.Collect(h.allocator.CopySpace().Owned.Spans()), version
	}
	return h.adoptedSpans
}

// transferSpace gives up to half of the host's largest span, and at most maxCount addresses.
func (h *idealHost) transferSpace(recipient ownership.Recipient, maxCount int) {
	if spans := h.listAdoptedSpans(); len(spans) > 0 {
		span := slices.MaxFunc(spans, func(left, right block.Span) int { return cmp.Compare(left.Count(), right.Count()) })
		span.First = span.End - uint32(min(span.Count()/2, maxCount))
		h.ownership.Transfer([]block.Span{span}, recipient, func(ring.Records) {})
	}
}

func (h *idealHost) Send(to hostid.Node, kind messaging.Kind, body any) {
	h.Multicast(messaging.Site, []hostid.Node{to}, kind, body)
}

func (h *idealHost) SendThroughRelay(_, to hostid.Node, kind messaging.Kind, body any) {
	h.Send(to, kind, body)
}

func (h *idealHost) SendUnsynced(to hostid.Node, kind messaging.Kind, body any) {
	h.Send(to, kind, body)
}

func (h *idealHost) Multicast(_ messaging.Scope, to []hostid.Node, kind messaging.Kind, body any) {
	payload := codec.Encode(body)
	h.site.AfterFunc(messageDelay, func() {
		for _, node := range to {
			if receiver := h.site.byNode[node]; receiver != nil {
				receiver.applyUpdates()
				requireNoError(receiver.handlers[kind](h.peer.Node, payload))
			}
		}
	})
}

func (h *idealHost) Broadcast(scope messaging.Scope, kind messaging.Kind, body any) {
	nodes := make([]hostid.Node, len(h.site.hosts))
	for index, host := range h.site.hosts {
		nodes[index] = host.peer.Node
	}
	h.Multicast(scope, nodes, kind, body)
}

func (h *idealHost) SetHandler(kind messaging.Kind, handler messaging.Handler) {
	h.handlers[kind] = handler
}

func (h *idealHost) Subscribe(observer messaging.Observer) { h.observer = observer }

func (h *idealHost) IsUnreachable(node hostid.Node) bool {
	return slices.Contains(h.unreachable, node) && h.site.byNode[node] == nil && h.replica.HasMember(node)
}

func (h *idealHost) ListUnreachable() []hostid.Node {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(h.unreachable))), func(node hostid.Node) bool { return !h.IsUnreachable(node) })
}

func (h *idealHost) StartPresenceCheck() messaging.PresenceCheck { return h }

// Update finds every silent host absent, because the ideal network has no slow host.
func (h *idealHost) Update(messaging.PresenceRequest) map[hostid.Node]messaging.Presence { return nil }

// Neighbors arranges the connected hosts of the site as a star.
func (h *idealHost) Neighbors() (peers []messaging.Peer) {
	if center := h.site.hosts[0]; center != h {
		return []messaging.Peer{center.peer}
	}
	for _, host := range h.site.hosts[1:] {
		peers = append(peers, host.peer)
	}
	return peers
}

// DrawFloodDelay returns 0, because the ideal network has no capacity limit.
func (h *idealHost) DrawFloodDelay() time.Duration { return 0 }

// ComputeReadmissionDelay returns 0, because no ideal machine is saturated.
func (h *idealHost) ComputeReadmissionDelay() time.Duration { return 0 }
