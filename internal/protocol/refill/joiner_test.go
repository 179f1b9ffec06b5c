package refill_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/protocol/view"
)

func TestIdleJoinerGetsItsReserveRightAfterItsAdmission(t *testing.T) {
	t.Parallel()
	for _, siteSize := range []int{20, 100} {
		cluster := refilltest.StartCluster(t, "10.32.0.0/22", siteSize)
		for range 5 {
			joiner := cluster.AddHost("a")
			require.True(t, cluster.RunUntil(5*time.Second, joiner.IsServing))
			assert.True(t, cluster.RunUntil(10*time.Millisecond, func() bool { return refilltest.CountFree(joiner) > 0 }))
			cluster.RunFor(time.Second)
		}
	}
}

func TestJoinerHasSpaceWhenItReportsServing(t *testing.T) {
	t.Parallel()
	cluster := refilltest.StartCluster(t, "10.32.0.0/22", 20)
	joiner := cluster.AddHost("a")
	isReportedServing := func() bool { return joiner.IsServing() && view.BuildStatus(joiner.Node).State == string(node.Serving) }
	require.True(t, cluster.RunUntil(5*time.Second, isReportedServing))
	assert.Positive(t, refilltest.CountFree(joiner))
}

func TestJoinerOfAFullBlockReportsServingWithoutSpace(t *testing.T) {
	t.Parallel()
	cluster := refilltest.StartCluster(t, "10.32.0.0/27", 3)
	for _, founder := range cluster.Hosts {
		for index := 0; refilltest.CountFree(founder) > 0; index++ {
			founder.Allocate(strconv.Itoa(index))
			cluster.RunFor(100 * time.Millisecond)
		}
	}
	joiner := cluster.AddHost("a")
	require.True(t, cluster.RunUntil(5*time.Second, joiner.IsServing))
	cluster.RunFor(500 * time.Millisecond)
	assert.EqualValues(t, node.Serving, view.BuildStatus(joiner.Node).State)
	assert.Zero(t, refilltest.CountFree(joiner))
}
