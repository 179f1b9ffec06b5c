package overlay

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringlet/internal/core/messaging"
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
	f.runFor(maxFloodBacklog)
	assert.Zero(t, sameSite.DrawFloodDelay())
}
