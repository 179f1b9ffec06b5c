package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringlet/internal/core/codec"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/testing/knownbug"
)

func countStateBytes(holder *host) (byteCount int) {
	for _, newest := range holder.State.Epochs() {
		byteCount += len(codec.Encode(newest))
	}
	return byteCount + 14*holder.State.Ring().CountRanges()
}

// startJoiners starts 16 hosts in the depot "b".
func (f *fleet) startJoiners() {
	f.network.AddDepot("b", depotKilobitsPerSecond)
	for range 16 {
		f.startHosts(f.addHost("b"))
	}
}

func TestJoinersOfADepotFetchAStateThatTakesLongerThanAQuery(t *testing.T) {
	t.Parallel()
	f := startLargeCluster(t, 16_000)
	f.startJoiners()
	duration := f.runUntil(90*time.Second, "the joiners have the state", f.isConverged)
	assert.Greater(t, duration, link.AnswerTimeout)
	assert.Less(t, int(f.network.Path("a", "b").Sent.Bytes), 3*countStateBytes(f.hosts[0])/2)
}

func TestFoundersOfADepotFetchTheStateOverItsLinkOnce(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, fleetCIDR, 60)
	f.startHosts(f.hosts...)
	f.startJoiners()
	f.runFor(3 * settleTime)
	previousBytes := f.network.Path("a", "b").Sent.Bytes
	f.foundCluster(1, f.hosts, f.hosts[0])
	f.storeEpoch(f.hosts[0], f.drawLargeTable(16_000))
	f.runUntil(90*time.Second, "the founders have the state", f.isConverged)
	assert.Less(t, int(f.network.Path("a", "b").Sent.Bytes-previousBytes), 3*countStateBytes(f.hosts[0])/2)
}

func TestJoinersOfADepotGetTheStateWithoutTheHostOfTheirUplink(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 300)
	endpoint := f.hosts[0].topology.SelectSpokeRedirect(f.addHost("b").peer)
	f.killHosts(f.hosts[slices.IndexFunc(f.hosts, func(candidate *host) bool { return candidate.peer.Endpoint == endpoint })])
	f.startJoiners()
	var violation error
	if duration := f.runUntil(time.Minute, "the joiners have the state", f.isConverged); duration > link.HandshakeTimeout {
		violation = fmt.Errorf("the joiners have waited %v for the dead host", duration)
	}
	knownbug.ExpectFailure(t, "N444", violation, "for the dead host")
}
