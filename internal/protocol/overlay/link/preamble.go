package link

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
type Preamble struct {
	Cluster replica.ClusterID `cbor:"1,keyasint"`
	Version replica.Version   `cbor:"2,keyasint"`
	// Plan is nil while it is that of the genesis.
	Plan *block.Plan `cbor:"3,keyasint,omitempty"`
	// Closures is nil until a domain is closed.
	Closures *epoch.Closures `cbor:"4,keyasint,omitempty"`
	// IsPartial is replica.Replica.IsPartial.
	IsPartial bool `cbor:"5,keyasint,omitempty"`
	// IsConfirmed is set only by SendConfirmation.
	IsConfirmed bool `cbor:"6,keyasint,omitempty"`
}

// buildPreamble returns the zero value while the host has no cluster.
func buildPreamble(state *replica.Replica) Preamble {
	if state.Genesis() == nil {
		return Preamble{}
	}
	result := Preamble{Cluster: state.Genesis().Cluster, Version: state.Version(), Closures: state.Closures(), IsPartial: state.IsPartial()}
	if state.Plan().Revision > 0 {
		result.Plan = state.Plan()
	}
	return result
}

// storePreamble stores the peer's preamble, unless the host has no cluster yet.
func (l *Link) storePreamble(state *replica.Replica) error {
	received := l.receivedPreamble
	if received == nil || state.Genesis() == nil {
		return nil
	}
	l.receivedPreamble = nil
	// A peer that runs commit 4c224661 may be below replica.MinPeerVersion until it has this host's preamble.
	if received.Version == 0 || received.Version > replica.MaxVersion {
		return fmt.Errorf("the preamble has cluster version %d, expected 1 to %d", received.Version, replica.MaxVersion)
	}
	if err := state.SetFlags(received.Version.Flags(), l.ID); err != nil {
		return err
	}
	// The closures decide whether the plan may replace blocks.
	if err := state.StoreClosures(received.Closures, l.ID); err != nil {
		return err
	}
	return state.StorePlan(received.Plan, l.ID)
}

// StoreDeferredPreambles runs when the genesis arrives, before any link's held messages are delivered.
func (t *Table) StoreDeferredPreambles() {
	for _, l := range t.ListAll() {
		if l.IsClosed {
			continue
		}
		if err := l.storePreamble(t.State); err != nil {
			t.RefuseLink(l, err)
		}
	}
}

func (t *Table) handlePreamble(l *Link, body *Preamble) error {
	if body.Cluster == 0 {
		return fmt.Errorf("the preamble of cluster version %d has no cluster ID", body.Version)
	}
	if err := t.CheckCluster(l.Peer.Name, body.Cluster); err != nil {
		return err
	}
	l.PeerCluster, l.PeerVersion, l.IsPeerPartial, l.receivedPreamble = body.Cluster, body.Version, body.IsPartial, body
	l.IsPeerConfirmed = l.IsPeerConfirmed || body.IsConfirmed
	t.recordPeerVersion(l)
	return l.storePreamble(t.State)
}

// SendConfirmation tells the peer of l that this host has been confirmed since its hello.
func (t *Table) SendConfirmation(l *Link) {
	body := buildPreamble(t.State)
	body.IsConfirmed = true
	t.SendFrame(l, EncodeFrame(FramePreamble, body))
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

// RefuseOlderDaemons runs when the cluster version has risen. A dial whose hello
// has left with the previous version is canceled, because its peer is unknown.
func (t *Table) RefuseOlderDaemons() {
	for _, l := range t.ListAll() {
		if l.IsEstablished {
			if err := checkVersion(l.Peer.Name, l.Peer.MaxVersion, t.State.Version()); err != nil {
				t.RefuseLink(l, err)
			}
		} else if l.IsUp && !l.IsInbound {
			t.CancelLink(l)
		}
	}
}
