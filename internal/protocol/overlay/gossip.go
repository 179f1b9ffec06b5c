package overlay

import (
	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
)

func (o *Overlay) assembleGossip() {
	epochs := &epochExchange{localHost: o.localHost}
	o.tree = &pushTree{localHost: o.localHost, links: o.links, updatedAt: env.DistantPast, lostAt: env.DistantPast, ringChangedAt: env.DistantPast}
	o.fetcher = &epochFetcher{localHost: o.localHost, links: o.links, epochs: epochs, queues: o.queues}
	o.waves = &waveRelay{localHost: o.localHost, links: o.links, tree: o.tree, epochs: epochs}
	o.pulls = &puller{localHost: o.localHost, links: o.links, tree: o.tree, waves: o.waves, fetcher: o.fetcher, queues: o.queues, observers: o.observers}
	o.pushes = &pusher{localHost: o.localHost, links: o.links, tree: o.tree, waves: o.waves, epochs: epochs, pulls: o.pulls}
	o.waves.pushes, o.waves.pulls = o.pushes, o.pulls
	o.tree.handleRoleChange = o.pushes.handleRoleChange
	o.tree.handleUpdate = func() {
		o.waves.handleTreeUpdate()
		o.pulls.schedulePulls()
	}
	o.tree.task = env.NewTask(o.environment, o.tree.updateTree)
	o.fetcher.task = env.NewTask(o.environment, o.fetcher.fetchEpochs)
	o.waves.task = env.NewTask(o.environment, o.waves.startWave)
	o.pulls.task = env.NewTask(o.environment, o.pulls.startPulls)
	o.pushes.task = env.NewTask(o.environment, o.pushes.flushDueLinks)
}

func (o *Overlay) gossipChange(change replica.Change) {
	if change.HasDroppedRecords {
		// The frames in flight describe records of the dropped blocks.
		o.links.cancelLinks()
	}
	o.pulls.changedCount, o.pulls.changedAt = o.pulls.changedCount+len(change.Changed), o.environment.Now()
	if len(change.Changed) > 0 {
		o.tree.ringChangedAt = o.environment.Now()
	}
	o.pushes.queueChange(change)
	if change.Genesis != nil || change.Epoch != nil {
		o.fetcher.scheduleFetch()
		o.pulls.schedulePulls()
	}
	if change.Genesis != nil || change.Epoch != nil {
		o.tree.scheduleUpdate()
	}
}
