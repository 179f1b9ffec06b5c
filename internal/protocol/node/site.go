package node

import (
	"ringlet/internal/core/codec"
	"ringlet/internal/core/replica"
)

// watchFoundingSite stores the site in which the first state names the host. The host may have answered
// an init before a restart with another site, and only the decision shows whether that answer counts.
func (n *Node) watchFoundingSite() {
	if n.Replica.Genesis() != nil || !n.Founder.HasVoted() || n.config.HandleSiteConflict == nil {
		return
	}
	n.Replica.Subscribe(func(change replica.Change) {
		if added := change.Epoch; added != nil && n.stored.Site == n.config.Site && added.Site != n.stored.Site &&
			len(added.ListNodeMembers(n.stored.Node)) > 0 {
			n.stored.Site = added.Site
			n.environment.Log.AppendDurable(entryNode, codec.Encode(n.stored))
			n.config.HandleSiteConflict()
		}
	})
}
