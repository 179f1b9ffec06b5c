package node

import "ringlet/internal/core/replica"

// migrateState raises a restored state of an earlier release to replica.MinPeerVersion. It runs before any link or
// request, so no other code handles a lower cluster version.
//
// The raise is one log entry, so a crash leaves the old state or the raised one. It needs no agreement, because
// versions merge by maximum. It changes no closure, promise or epoch, so an unfinished recovery of an earlier
// release still blocks takeovers and commands until `ringlet recover` completes it.
func (n *Node) migrateState() error {
	if n.Replica.Genesis() == nil {
		return nil
	}
	return n.Replica.RaiseVersion(replica.MinPeerVersion)
}
