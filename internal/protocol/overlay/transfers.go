package overlay

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/compact"
)

// pushOwnTransfers sends the host's transfers in change to every neighbor at once, also outside the tree.
// Below cluster version 4, only those records let a neighbor prove a quickly restored image of the host stale.
func (p *pusher) pushOwnTransfers(change replica.Change) {
	if change.Source != replica.Local || change.Epoch != nil || p.state.Supports(replica.FeatureChangeCounts) {
		return
	}
	for _, record := range change.Changed {
		if record.Author.Node != p.self.Node || record.Owner.Node == p.self.Node {
			continue
		}
		// The transfers of all events that are already queued share one frame.
		if p.unsentTransfers = append(p.unsentTransfers, record); len(p.unsentTransfers) == 1 {
			p.environment.Post(p.sendOwnTransfers)
		}
	}
}

func (p *pusher) sendOwnTransfers() {
	for batch := range slices.Chunk(p.unsentTransfers, pushBatchSize) {
		// The frame names no member table, because the neighbor may lack the newest.
		update := compact.Encode(batch, nil, func(hostid.Domain) *epoch.Epoch { return nil })
		for _, l := range p.links.gossip {
			if l.announcedCluster != 0 {
				p.links.sendFrame(l, encodeFrame(framePush, push{nil, update}))
			}
		}
	}
	p.unsentTransfers = nil
}
