package refill_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

func TestReportThatArrivesAfterItsSenderHasLeftIsNoSource(t *testing.T) {
	t.Parallel()
	cluster, _, others := startWithMatchmakers(t, "10.32.0.0/22", 12)
	departed := others[0]
	var reports []*simulator.Message
	dropMessages(cluster, func(message *simulator.Message) bool {
		isHeld := message.From == departed && message.Kind == messaging.KindInventoryReport && len(reports) < 2
		if isHeld {
			reports = append(reports, message)
		}
		return isHeld
	})
	departed.AllocateMany(refilltest.CountFree(departed) / 2)
	cluster.RunFor(time.Second)
	require.Len(t, reports, 2)
	releaseContainers(departed, len(departed.ListContainers()))
	require.NoError(t, departed.Leave().Wait().Err)
	cluster.RunFor(time.Minute)

	for _, report := range reports {
		report.Deliver()
	}
	countUnroutable := func() (count uint64) {
		for _, host := range slices.DeleteFunc(slices.Clone(cluster.Hosts), func(host *simulator.Host) bool { return host == departed }) {
			count += host.Counters["overlay.messages_without_route"]
		}
		return count
	}
	unroutableCount := countUnroutable()
	others[1].AllocateMany(1021)
	require.Equal(t, unroutableCount, countUnroutable(), "messages went to the departed host")
}
