package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/router"
)

func TestFloodsOverBudgetPostponeOnlyTheirScopeAndOnlyBriefly(t *testing.T) {
	f := startCluster(t, 1, smallCIDR, 300, 3)
	sameSite, otherSite := f.hosts[299], f.hosts[301]
	floodSite := func(count int) {
		for _, sender := range f.hosts[:count] {
			sender.Broadcast(messaging.Site, nonCausalKind, 0)
		}
		f.takeReceivers()
	}
	floodSite(10)
	assert.Zero(t, sameSite.DrawFloodDelay())
	floodSite(299)
	assert.Positive(t, sameSite.DrawFloodDelay())
	assert.Zero(t, otherSite.DrawFloodDelay())
	f.runFor(router.MaxFloodBacklog)
	assert.Zero(t, sameSite.DrawFloodDelay())
}

func TestFloodedClaimsAreBoundedAndPostponeNoOtherFlood(t *testing.T) {
	f := startCluster(t, 1, smallCIDR, 300)
	observer, receivedCount := f.hosts[299], 0
	observer.SetHandler(messaging.KindClaimRequest, func(hostid.Node, []byte) error {
		receivedCount++
		assert.Zero(t, observer.DrawFloodDelay())
		return nil
	})
	for _, sender := range f.hosts[:299] {
		assert.True(t, sender.CanFloodClaim())
		sender.Multicast(messaging.Fleet, []hostid.Node{observer.peer.Node}, messaging.KindClaimRequest, 0)
	}
	f.runFor(500 * time.Millisecond)
	assert.False(t, observer.CanFloodClaim())
	assert.Greater(t, receivedCount, 100)
	assert.Greater(t, int(f.counters["overlay.claims_dropped"]), 100*len(f.hosts), "each host relays about 120 of the 299")
	f.runFor(router.MaxClaimBacklog)
	assert.True(t, observer.CanFloodClaim())
}
