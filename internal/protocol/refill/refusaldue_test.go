package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// Each request has 200 ms until its refusal is due, and an export takes longer.
func TestRequestIsRefusedBeforeItsDeadlineOnlyIfTheWholeFleetIsFull(t *testing.T) {
	const dueDelay = 200 * time.Millisecond
	for name, test := range map[string]struct {
		prepare            func(donor *simulator.Host)
		isServed, isTimely bool
	}{
		"full":           {func(*simulator.Host) {}, false, true},
		"free address":   {func(donor *simulator.Host) { releaseContainers(donor, 1) }, true, false},
		"pinned address": {func(donor *simulator.Host) { releaseStaticAddresses(donor, 1) }, true, false},
		"missing host":   {(*simulator.Host).Crash, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			options := simulator.Options{CIDR: "10.32.0.0/26", InterSiteDelay: 120 * time.Millisecond}
			cluster, sites := simulator.NewBootstrapped(t, options, 4, 4)
			fillEvenly(t, cluster)
			cluster.RunFor(refilltest.SettleTime)
			test.prepare(sites[1][3])
			cluster.RunFor(time.Second)
			host, startedAt, isDone := sites[0][3], cluster.Now(), false
			request := refill.Request{Request: allocator.Request{ID: "late"}, Done: func(_ allocator.Allocation, err error) {
				isDone = true
				require.Equal(t, test.isServed, err == nil)
				require.Equal(t, test.isTimely, cluster.Now()-startedAt <= dueDelay)
			}}
			request.RefusalDueAt, request.Deadline = startedAt+dueDelay, startedAt+900*time.Millisecond
			host.RunOnLoop("request", func() { host.Node.Enqueue(request) })
			require.True(t, cluster.RunUntil(time.Second, func() bool { return isDone }))
		})
	}
}
