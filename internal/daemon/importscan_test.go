package daemon

import (
	"log/slog"
	"net/netip"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/env"
	"ringlet/internal/core/quarantine"
	"ringlet/internal/platform/eventloop"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/node"
	"ringlet/internal/runtime/gc"
	"ringlet/internal/runtime/runtimetest"
	"ringlet/internal/runtime/scan"
)

// scanFixture is an instance with only an allocator and a gate, whose scans all return scan.
type scanFixture struct {
	*instance
	scan gate.Scan
}

// newScanFixture has allocated offset 2, its only one, to "web".
func newScanFixture(t *testing.T, kind container.Kind, namespace allocator.Namespace) *scanFixture {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	loop, logger := eventloop.Start(), slog.New(slog.DiscardHandler)
	t.Cleanup(loop.Stop)
	local := allocator.New(addresses, 0, loop, discardingAppender{})
	f := &scanFixture{instance: &instance{loop: loop, lifetime: t.Context(), node: &node.Node{Allocator: local}}}
	f.runtimes.gcStore = gc.NewLocalStore(runtimetest.NewHost(t), 1, logger)
	f.runOnLoop(func() {
		scanner := func(_ quarantine.Ticket, done func(gate.Scan)) { done(f.scan) }
		f.node.Gate = gate.New(&env.Environment{Loop: loop, Logger: logger, Counters: env.Counters{}}, local, scanner, gate.Host{IsImporting: func() bool { return false }})
		local.SetMode(allocator.Open)
		local.Adopt(block.NewSpan(2, 3))
		f.node.Gate.Start()
	})
	allocation, err := local.Allocate(allocator.Request{ID: "web"})
	require.NoError(t, err)
	local.SetAttributes(allocation, allocator.Attributes{Kind: kind, Namespace: namespace})
	return f
}

func (f *scanFixture) runOnLoop(action func()) {
	finished := make(chan struct{})
	f.loop.Post(func() {
		action()
		close(finished)
	})
	<-finished
}

func TestImportNeedsACompleteScanAndAnAddressForEachSandbox(t *testing.T) {
	sandboxes := []allocator.Namespace{{Path: "/run/first", Inode: 1}, {Path: "/run/second", Inode: 2}}
	for name, test := range map[string]struct {
		scan                 gate.Scan
		recorded             allocator.Namespace
		isForced, isAccepted bool
	}{
		"one sandbox":                {scan: gate.Scan{Sandboxes: sandboxes[:1]}, isAccepted: true},
		"two sandboxes":              {scan: gate.Scan{Sandboxes: sandboxes}},
		"two sandboxes with --force": {scan: gate.Scan{Sandboxes: sandboxes}, isForced: true, isAccepted: true},
		"the recorded sandbox":       {scan: gate.Scan{Sandboxes: sandboxes[:1]}, recorded: sandboxes[0], isAccepted: true},
		"another sandbox":            {scan: gate.Scan{Sandboxes: sandboxes[:1]}, recorded: sandboxes[1]},
		"configured elsewhere":       {scan: gate.Scan{Sandboxes: sandboxes[:1], Configured: map[block.Offset][]allocator.Namespace{2: sandboxes[1:]}}},
		"failed scan with --force":   {scan: gate.Scan{Err: os.ErrClosed}, isForced: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newScanFixture(t, container.KindImported, test.recorded)
			f.runOnLoop(func() { f.scan = test.scan })
			err := f.newImportHost("").ClaimConfigured(test.isForced)
			require.Equal(t, test.isAccepted, err == nil, "%s: %v", name, err)
		})
	}
}

func TestReleaseOfAStartingContainerIsGatedUntilItsRuntimeTimeout(t *testing.T) {
	known := allocator.Namespace{Path: "/run/web", Inode: 1}
	for _, test := range []struct {
		kind      container.Kind
		namespace allocator.Namespace
		// expected says whether the address is gated after 2.5 s, 25 s and 250 s.
		expected [3]bool
	}{
		{container.KindCNI, known, [3]bool{true}},
		{container.KindDocker, allocator.Namespace{}, [3]bool{true, true}},
		{kind: container.KindCNI},
		{kind: container.KindDocker, namespace: known},
		{kind: container.KindPlain},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, startTime := newScanFixture(t, test.kind, test.namespace), time.Now()
			scan.ProtectStartingContainer(f.node.Allocator, "web", f.loop.Now())
			f.node.Allocator.Release("web")
			for index, elapsed := range []time.Duration{2500 * time.Millisecond, 25 * time.Second, 250 * time.Second} {
				time.Sleep(elapsed - time.Since(startTime))
				_, isGated := f.node.Allocator.Quarantine.LookupGated(2)
				require.Equal(t, test.expected[index], isGated, "%+v after %s", test, elapsed)
			}
		})
	}
}
