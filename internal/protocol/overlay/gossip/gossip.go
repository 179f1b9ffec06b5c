// Package gossip keeps the replicas at the two ends of each link equal, and holds a causal
// message until the replica includes what its sender has described. Replicator is its interface.
//
//	pushTree                     selects the links that carry records
//	pusher, waveRelay            send changes up the tree, and waves down
//	puller                       fetches the records that a summary reveals as missing
//	epochFetcher, epochExchange  fetch and supply the genesis and the epochs
package gossip

import (
	"fmt"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
)

// Replicator connects the components of this package, and is its interface.
type Replicator struct {
	*link.Host
	links   *peerTable
	tree    *pushTree
	pushes  *pusher
	waves   *waveRelay
	pulls   *puller
	fetcher *epochFetcher
}

// New returns a replicator that needs SetRouter before its first link.
func New(links *link.Table, queues *link.MessageQueues, observers *link.ObserverList) *Replicator {
	r := &Replicator{Host: links.Host, links: &peerTable{Table: links, peers: make(map[env.LinkID]*peerLink)}}
	epochs := &epochExchange{Host: r.Host}
	r.tree = &pushTree{Host: r.Host, links: r.links, updatedAt: env.DistantPast, lostAt: env.DistantPast, ringChangedAt: env.DistantPast, isDemoted: true}
	r.fetcher = &epochFetcher{Host: r.Host, links: r.links, epochs: epochs, queues: queues}
	r.waves = &waveRelay{Host: r.Host, links: r.links, tree: r.tree, epochs: epochs}
	r.pulls = &puller{Host: r.Host, links: r.links, tree: r.tree, waves: r.waves, fetcher: r.fetcher, queues: queues, observers: observers}
	r.pushes = &pusher{Host: r.Host, links: r.links, tree: r.tree, waves: r.waves, epochs: epochs, pulls: r.pulls}
	r.waves.pushes, r.waves.pulls = r.pushes, r.pulls
	r.tree.handleRoleChange = r.pushes.handleRoleChange
	r.tree.handleUpdate = func() {
		r.waves.handleTreeUpdate()
		r.pulls.schedulePulls()
	}
	r.tree.task = env.NewTask(r.Environment, r.tree.updateTree)
	r.fetcher.task = env.NewTask(r.Environment, r.fetcher.fetchEpochs)
	r.fetcher.firstFetch = firstFetch{largeSiteMemberCount: DefaultLargeSiteMemberCount, deferral: env.NewTask(r.Environment, func() {
		r.fetcher.scheduleFetch()
		r.pulls.schedulePulls()
	})}
	r.waves.task = env.NewTask(r.Environment, r.waves.startWave)
	r.waves.initializeBackup()
	r.pulls.task = env.NewTask(r.Environment, r.pulls.startPulls)
	r.pushes.task = env.NewTask(r.Environment, r.pushes.flushDueLinks)
	return r
}

// HandleChange runs after each change of the replica.
func (r *Replicator) HandleChange(change replica.Change) {
	if change.HasDroppedRecords {
		// The frames in flight describe records of the dropped blocks.
		r.links.CancelLinks()
	}
	r.pulls.changedCount, r.pulls.changedAt = r.pulls.changedCount+len(change.Changed), r.Environment.Now()
	if len(change.Changed) > 0 {
		r.tree.ringChangedAt = r.Environment.Now()
	}
	r.pushes.queueChange(change)
	if change.Genesis != nil || change.Epoch != nil {
		r.fetcher.scheduleFetch()
		r.pulls.schedulePulls()
	}
	if change.Genesis != nil || change.Epoch != nil {
		r.tree.scheduleUpdate()
	}
}

// AddNeighbor runs after l has entered the table's gossip links.
func (r *Replicator) AddNeighbor(l *link.Link) {
	r.links.updateGossipPeers()
	r.pushes.startPushing(r.links.getPeer(l))
	r.tree.scheduleUpdate()
}

// RemoveLink runs after l has left the table. It drops the link's state, with the messages that this holds.
func (r *Replicator) RemoveLink(l *link.Link, wasNeighbor bool) {
	removed := r.links.getPeer(l)
	delete(r.links.peers, l.ID)
	if wasNeighbor {
		r.links.updateGossipPeers()
	}
	r.pulls.cancelPull(removed)
	r.fetcher.cancelFetch(removed)
	if wasNeighbor {
		r.tree.scheduleUpdate()
	}
}

// HandleFrame handles a summary, tree notice, push, query or answer. Any other kind is an error.
func (r *Replicator) HandleFrame(l *link.Link, kind link.FrameType, body []byte) error {
	source := r.links.getPeer(l)
	switch kind {
	case link.FrameSummary:
		return link.DecodeAndHandle(source, body, r.pulls.handleSummary)
	case link.FrameTreeNotice:
		return link.DecodeAndHandle(source, body, r.tree.handleNotice)
	case link.FramePush:
		return link.DecodeAndHandle(source, body, r.pushes.handlePush)
	case link.FrameWave:
		return r.pushes.handleWaveFrame(source, body)
	case link.FrameQuery:
		return link.DecodeAndHandle(source, body, r.pulls.handleQuery)
	case link.FrameAnswer:
		return link.DecodeAndHandle(source, body, r.pulls.handleAnswer)
	default:
		return fmt.Errorf("unknown frame type %d", kind)
	}
}

// ListAnswerDeadlines returns when each unanswered query on l times out.
func (r *Replicator) ListAnswerDeadlines(l *link.Link) (deadlines []time.Duration) {
	queried := r.links.peers[l.ID]
	if queried == nil {
		return nil
	}
	if queried.hasEpochQuery {
		deadlines = append(deadlines, queried.epochsQueriedAt+link.AnswerTimeout+r.links.EstimateTableTime(l))
	}
	if queried.activePull != nil {
		deadlines = append(deadlines, queried.queriedAt+link.AnswerTimeout)
	}
	return deadlines
}

// IsBusyTreeLink reports whether l leads to the parent or a child while the ring changes. Its end would then delay a subtree's records.
func (r *Replicator) IsBusyTreeLink(l *link.Link) bool {
	peer := r.links.getPeer(l)
	return (peer == r.tree.parent || peer.isChild) && r.Environment.Now() < r.tree.ringChangedAt+busyDuration
}

// DeferPulls postpones, while isDeferred, the pulls for which no message waits, and with defersHeldMessages all.
func (r *Replicator) DeferPulls(isDeferred, defersHeldMessages bool) {
	r.pulls.isDeferred, r.pulls.defersHeldMessages = isDeferred, defersHeldMessages
}

// ArePullsDeferred returns isDeferred of the last DeferPulls.
func (r *Replicator) ArePullsDeferred() bool { return r.pulls.isDeferred }

// SchedulePulls runs when a deferred pull may be able to start.
func (r *Replicator) SchedulePulls() { r.pulls.schedulePulls() }

// ScheduleTreeUpdate runs when the host has finished resuming.
func (r *Replicator) ScheduleTreeUpdate() { r.tree.scheduleUpdate() }
