package overlay

import "ringlet/internal/core/hostid"

// SetLargeSiteMemberCount is gossip.Replicator.SetLargeSiteMemberCount.
func (o *Overlay) SetLargeSiteMemberCount(count int) { o.gossip.SetLargeSiteMemberCount(count) }

// FetchSiteFirst is gossip.Replicator.FetchSiteFirst.
func (o *Overlay) FetchSiteFirst(handleSiteTables func()) { o.gossip.FetchSiteFirst(handleSiteTables) }

// HasWholeSource is gossip.Replicator.HasWholeSource.
func (o *Overlay) HasWholeSource() bool { return o.gossip.HasWholeSource() }

// IsUnconfirmedSource is gossip.Replicator.IsUnconfirmedSource.
func (o *Overlay) IsUnconfirmedSource(node hostid.Node) bool {
	return o.gossip.IsUnconfirmedSource(node)
}

// ResumeFetch is gossip.Replicator.ResumeFetch.
func (o *Overlay) ResumeFetch() { o.gossip.ResumeFetch() }

// AnnounceWholeReplica is gossip.Replicator.AnnounceWholeReplica.
func (o *Overlay) AnnounceWholeReplica() { o.gossip.AnnounceWholeReplica() }
