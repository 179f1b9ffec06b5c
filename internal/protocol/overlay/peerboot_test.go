package overlay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
)

func TestOnlyAConfirmedPeerIsAConfirmedWitness(t *testing.T) {
	for _, isUnverified := range []bool{true, false} {
		rebooted := &localHost{boot: messaging.Boot{IsUnverified: true}}
		rebooted.recordPeerBoot(&hello{Boot: messaging.Boot{IsUnverified: isUnverified}, Peer: messaging.Peer{Node: 1}})
		require.Equal(t, isUnverified, rebooted.unconfirmedPeers[1])
	}
}
