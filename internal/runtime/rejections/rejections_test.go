package rejections

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/clusterkey"
)

func TestEachRecentlyRefusedHostIsListedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var list List
		for index := range 2 * maxRejectionCount {
			for port := range 2 {
				list.Add(&net.TCPAddr{IP: net.IPv4(192, 0, 2, byte(index)), Port: port}, clusterkey.ErrUnknownKey)
			}
			require.Len(t, list.ListRecent(), min(index+1, maxRejectionCount))
		}
		time.Sleep(rejectionRetention)
		require.Empty(t, list.ListRecent())
	})
}
