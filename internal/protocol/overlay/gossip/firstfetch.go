package gossip

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

// A new host needs only its own site's member tables for its admission and its first grant. In a large site
// it fetches those first, and the rest of the replica afterwards, whose merge would delay every step.
const (
	// DefaultLargeSiteMemberCount is the size from which a site has no borrowed voter, and is a hub.
	DefaultLargeSiteMemberCount = 256
	// maxFetchDeferral ends the deferral of the rest if no grant arrives.
	maxFetchDeferral = 250 * time.Millisecond
)

// firstFetch is the part of the epochFetcher that splits the first fetch.
type firstFetch struct {
	largeSiteMemberCount int
	// handleSiteTables is nil unless the host asks for its site's tables first.
	handleSiteTables func()
	// deferral is scheduled while the host fetches nothing further.
	deferral *env.Task
}

// SetLargeSiteMemberCount replaces DefaultLargeSiteMemberCount.
func (r *Replicator) SetLargeSiteMemberCount(count int) { r.fetcher.largeSiteMemberCount = count }

// FetchSiteFirst is for a node ID that no earlier process has had. If a peer sends only the tables of the host's site,
// handleSiteTables runs before they are stored, and the rest of the replica waits for ResumeFetch.
func (r *Replicator) FetchSiteFirst(handleSiteTables func()) {
	r.fetcher.handleSiteTables = handleSiteTables
}

// ResumeFetch fetches the rest of the replica now, if that is deferred.
func (r *Replicator) ResumeFetch() { r.fetcher.endDeferral() }

// HasWholeSource reports whether a neighbor is confirmed and has a whole replica.
func (r *Replicator) HasWholeSource() bool {
	return slices.ContainsFunc(r.links.gossipPeers, func(l *peerLink) bool { return l.PeerCluster != 0 && l.IsPeerConfirmed && !l.IsPeerPartial })
}

// IsUnconfirmedSource reports whether node is a neighbor that has a whole replica, but is not confirmed.
func (r *Replicator) IsUnconfirmedSource(node hostid.Node) bool {
	return slices.ContainsFunc(r.links.gossipPeers, func(l *peerLink) bool {
		return l.Peer.Node == node && l.PeerCluster != 0 && !l.IsPeerConfirmed && !l.IsPeerPartial
	})
}

// AnnounceWholeReplica follows the end of replica.Replica.IsPartial. No earlier summary has synchronized a peer.
func (r *Replicator) AnnounceWholeReplica() {
	for _, l := range r.links.gossipPeers {
		r.pushes.sendSummaryAs(l, false)
	}
}

// AnnounceConfirmation follows the end of this host's verification.
func (r *Replicator) AnnounceConfirmation() {
	for _, l := range r.links.ListAll() {
		l.HasOutdatedBoot = true
	}
	for _, l := range r.links.gossipPeers {
		r.pushes.sendConfirmation(l)
	}
}

// sendConfirmation repeats the summary to a partial peer that has not accepted the earlier ones as those of a whole replica.
func (p *pusher) sendConfirmation(l *peerLink) {
	if l.HasOutdatedBoot && l.IsPeerPartial {
		l.HasOutdatedBoot = false
		p.links.SendConfirmation(l.Link)
		p.sendSummaryAs(l, false)
	}
}

// isWholeSource reports whether the replica of the peer of l synchronizes this host. A partial host that
// runs confirmed would otherwise fetch the ring of an old disk, and then witness that same disk.
// A daemon of an earlier cluster version does not announce its confirmation.
func (p *puller) isWholeSource(l *peerLink) bool {
	isWhole := p.State.Genesis() != nil && !p.State.IsPartial()
	return !l.IsPeerPartial && (l.IsPeerConfirmed || isWhole || !p.Boot.IsConfirmed() || !l.PeerVersion.Supports(replica.FeatureEarlyAdmission))
}

func (f *epochFetcher) endDeferral() {
	if f.deferral.IsScheduled() {
		f.deferral.ScheduleWithin(0)
	}
}

func (f *epochFetcher) buildQuery() Query {
	body := Query{NeedsEpochs: true, Epochs: f.ListEpochNumbers()}
	if f.handleSiteTables != nil && f.State.Genesis() == nil {
		body.Site = f.Self.Site
	}
	return body
}

// listSiteTables returns the tables of site, or nil if the peer of l must fetch the whole replica before its admission:
// a founder has its share in a table, and an import or a closure concerns the whole ring.
func (f *epochFetcher) listSiteTables(l *peerLink, site string) []*epoch.Epoch {
	state := f.State
	if site == "" || !state.Supports(replica.FeatureEarlyAdmission) || state.HasPeer(l.Peer.Node) || state.IsImporting() || state.HasUnreleasedClosure() {
		return nil
	}
	tables := slices.DeleteFunc(slices.Clone(state.AllEpochs()), func(newest *epoch.Epoch) bool { return newest.Site != site })
	if !slices.ContainsFunc(state.Epochs(), func(newest *epoch.Epoch) bool {
		return newest.Site == site && len(newest.Members) >= f.largeSiteMemberCount
	}) {
		return nil
	}
	return tables
}

// beginPartialReplica precedes the merge of an answer with only the tables of the host's site.
func (f *epochFetcher) beginPartialReplica() {
	if f.handleSiteTables != nil && f.State.Genesis() == nil {
		f.CountEvent("overlay.site_tables_first")
		f.deferral.Reschedule(maxFetchDeferral)
		f.handleSiteTables()
	}
}
