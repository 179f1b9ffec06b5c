package overlay

import (
	"fmt"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/replica"
)

// A preamble holds the replicated state that a host needs in order to understand
// any other. Whenever it has changed, it precedes the next frame on each link, and
// the receiver logs it before it handles that frame. A link to a daemon that does
// not support the cluster version closes instead.
type preamble struct {
	Cluster replica.ClusterID `cbor:"1,keyasint"`
	Version replica.Version   `cbor:"2,keyasint"`
	// Plan is nil while it is that of the genesis.
	Plan *block.Plan `cbor:"3,keyasint,omitempty"`
	// Closures is nil until a domain is closed.
	Closures *epoch.Closures `cbor:"4,keyasint,omitempty"`
}

// buildPreamble returns the zero value while the host has no cluster.
func buildPreamble(state *replica.Replica) preamble {
	if state.Genesis() == nil {
		return preamble{}
	}
	result := preamble{Cluster: state.Genesis().Cluster, Version: state.Version(), Closures: state.Closures()}
	if state.Plan().Revision > 0 {
		result.Plan = state.Plan()
	}
	return result
}

// storePreamble stores the peer's preamble, unless the host has no cluster yet.
func (l *link) storePreamble(state *replica.Replica) error {
	received := l.receivedPreamble
	if received == nil || state.Genesis() == nil {
		return nil
	}
	l.receivedPreamble = nil
	// A peer that runs commit 4c224661 may be below replica.MinPeerVersion until it has this host's preamble.
	if received.Version == 0 || received.Version > replica.MaxVersion {
		return fmt.Errorf("the preamble has cluster version %d, expected 1 to %d", received.Version, replica.MaxVersion)
	}
	if err := state.SetFlags(received.Version.Flags(), l.id); err != nil {
		return err
	}
	// The closures decide whether the plan may replace blocks.
	if err := state.StoreClosures(received.Closures, l.id); err != nil {
		return err
	}
	return state.StorePlan(received.Plan, l.id)
}

// storeDeferredPreambles runs when the genesis arrives, before any link's held messages are delivered.
func (t *linkTable) storeDeferredPreambles() {
	for _, l := range t.listAll() {
		if l.isClosed {
			continue
		}
		if err := l.storePreamble(t.state); err != nil {
			t.refuseLink(l, err)
		}
	}
}

func (t *linkTable) handlePreamble(l *link, body *preamble) error {
	if body.Cluster == 0 {
		return fmt.Errorf("the preamble of cluster version %d has no cluster ID", body.Version)
	}
	if err := t.checkCluster(l.peer.Name, body.Cluster); err != nil {
		return err
	}
	l.peerCluster, l.receivedPreamble = body.Cluster, body
	return l.storePreamble(t.state)
}

// checkVersion returns an error if a daemon that supports up to maxVersion must not link to a host at clusterVersion.
func checkVersion(name string, maxVersion, clusterVersion replica.Version) error {
	if maxVersion < replica.MinPeerVersion {
		return fmt.Errorf("the daemon of host %q supports only cluster version %d, and this release links only to daemons that support version %d; upgrade it",
			name, max(maxVersion, replica.Version1), replica.MinPeerVersion)
	}
	if maxVersion < clusterVersion {
		return fmt.Errorf("the cluster version is %d, but the daemon of host %q supports only up to %d; upgrade it, until when it serves only from its own space",
			clusterVersion, name, maxVersion)
	}
	return nil
}

// refuseOlderDaemons runs when the cluster version has risen. A dial whose hello
// has left with the previous version is canceled, because its peer is unknown.
func (t *linkTable) refuseOlderDaemons() {
	for _, l := range t.listAll() {
		if l.isEstablished {
			if err := checkVersion(l.peer.Name, l.peer.MaxVersion, t.state.Version()); err != nil {
				t.refuseLink(l, err)
			}
		} else if l.isUp && !l.isInbound {
			t.cancelLink(l)
		}
	}
}
