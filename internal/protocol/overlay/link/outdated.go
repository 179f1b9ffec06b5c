package link

import (
	"time"

	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// A daemon cannot open a state whose cluster version it does not support. So if a node has shown a version in a preamble,
// which follows the sync of that version, a later hello from a daemon without that version comes from an old disk.
// The daemon of commit 6a547762 takes a refusal for silence, and allocates from that disk. It does obey a clone.

// peerVersionRetention exceeds the downtime after which that daemon allocates nothing without a peer.
const peerVersionRetention = time.Hour

// versionedPeer is a process that has stored the cluster version.
type versionedPeer struct {
	messaging.Peer
	version replica.Version
}

func (t *Table) recordPeerVersion(l *Link) {
	if l.Purpose.IsGossip() {
		t.peerVersions.PutEntry(l.Peer.Node, versionedPeer{l.Peer, l.PeerVersion})
	}
}

// supersedeOldDisk reports whether request comes from such a disk. It then names the process that has stored the later version as the clone.
func (g *IncarnationGuard) supersedeOldDisk(l *Link, request *Hello) bool {
	later, found := g.links.peerVersions.GetEntry(request.Peer.Node)
	if !found || later.version <= request.Peer.MaxVersion || request.Cluster != g.GetCluster() {
		return false
	}
	g.CountEvent("overlay.old_disks_superseded")
	g.Environment.Logger.Warn("a host has booted from a disk that predates its cluster version; it must be upgraded, and join as a new host",
		"name", request.Peer.Name, "endpoint", request.Peer.Endpoint, "cluster_version", later.version)
	reply := g.buildHello()
	// The dialer checks MinVersion before Clone. The zero Boot has precedence over any other.
	reply.MinVersion, reply.Clone, reply.IsFull = request.Peer.MaxVersion, &cloneProcess{Peer: later.Peer}, true
	g.links.SendFrame(l, EncodeFrame(FrameHello, reply))
	g.links.CloseLink(l, nil)
	return true
}
