package overlay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// A daemon of cluster version 2 sends the same hello whether it is provisional or confirmed.
func TestOlderDaemonIsNoConfirmedWitness(t *testing.T) {
	for version, isUnconfirmed := range map[replica.Version]bool{replica.Version2: true, replica.Version3: false} {
		rebooted := &localHost{boot: messaging.Boot{IsUnverified: true}}
		rebooted.recordPeerBoot(&hello{MaxVersion: version, Peer: messaging.Peer{Node: 1}})
		require.Equal(t, isUnconfirmed, rebooted.unconfirmedPeers[1], "version %d", version)
	}
}
