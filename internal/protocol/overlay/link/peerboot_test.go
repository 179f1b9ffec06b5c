package link

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
)

func TestOnlyAConfirmedPeerIsAConfirmedWitness(t *testing.T) {
	for _, isUnverified := range []bool{true, false} {
		rebooted := &Host{Boot: messaging.Boot{IsUnverified: true}}
		rebooted.recordPeerBoot(&Hello{Boot: messaging.Boot{IsUnverified: isUnverified}, Peer: messaging.Peer{Node: 1}})
		require.Equal(t, isUnverified, rebooted.UnconfirmedPeers[1])
	}
}
