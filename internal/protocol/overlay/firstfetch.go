package overlay

// SetLargeSiteMemberCount is gossip.Replicator.SetLargeSiteMemberCount.
func (o *Overlay) SetLargeSiteMemberCount(count int) { o.gossip.SetLargeSiteMemberCount(count) }

// FetchSiteFirst is gossip.Replicator.FetchSiteFirst.
func (o *Overlay) FetchSiteFirst(handleSiteTables func()) { o.gossip.FetchSiteFirst(handleSiteTables) }

// ResumeFetch is gossip.Replicator.ResumeFetch.
func (o *Overlay) ResumeFetch() { o.gossip.ResumeFetch() }

// AnnounceWholeReplica is gossip.Replicator.AnnounceWholeReplica.
func (o *Overlay) AnnounceWholeReplica() { o.gossip.AnnounceWholeReplica() }
