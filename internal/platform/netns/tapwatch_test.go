package netns

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// listWatchedTaps returns the number of tun interfaces that watch finds, and whether it has dumped the links.
func listWatchedTaps(t *testing.T, watch *tapWatch, duringDump func()) (tapCount int, hasDumped bool) {
	require.NoError(t, scanner.index.applyEvents())
	links, err := watch.listTunLinks(scanner.index.buffer, func() ([]link, error) {
		hasDumped = true
		if duringDump != nil {
			duringDump()
			return nil, nil
		}
		return scanner.index.readLinks(scanner.index.byID[noPeerID], tunKind)
	})
	require.NoError(t, err)
	return len(links), hasDumped
}

func requireWatchedTaps(t *testing.T, watch *tapWatch, expectedCount int, expectsDump bool) {
	t.Helper()
	tapCount, hasDumped := listWatchedTaps(t, watch, nil)
	require.Equal(t, expectedCount, tapCount)
	require.Equal(t, expectsDump, hasDumped)
}

// N457: each dump waited for the RTNL mutex, and a restarted daemon assigns no address before its first scan.
func TestScanDumpsLinksOnlyWhileATapMayExist(t *testing.T) {
	runIsolated(t, func() {
		var watch tapWatch
		requireWatchedTaps(t, &watch, 0, !hasOnlyLoopback())
		runScript(t, "ip link add first type veth peer name second")
		listWatchedTaps(t, &watch, nil)
		runScript(t, "ip link add third type veth peer name fourth")
		requireWatchedTaps(t, &watch, 0, false)

		tap := openTap(t, "tap0")
		requireWatchedTaps(t, &watch, 1, true)
		requireWatchedTaps(t, &watch, 1, true)
		requireWatchedTaps(t, new(tapWatch), 1, true)
		require.NoError(t, unix.Close(tap))
		requireWatchedTaps(t, &watch, 0, true)
		requireWatchedTaps(t, &watch, 0, false)

		runScript(t, "ip netns add other; ip -n other tuntap add moved mode tap; ip -n other link set moved netns 1")
		requireWatchedTaps(t, &watch, 1, true)
	})
}

func TestScanFindsATapAfterItsAnnouncementWasLost(t *testing.T) {
	runIsolated(t, func() {
		var watch tapWatch
		runScript(t, "ip link add first type veth peer name second")
		listWatchedTaps(t, &watch, nil)
		require.NoError(t, unix.SetsockoptInt(watch.linkEvents.Descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, 1))
		runScript(t, "for i in 1 2 3 4 5 6 7 8; do ip link add type veth; done; ip tuntap add tap0 mode tap")
		requireWatchedTaps(t, &watch, 1, true)
	})
}

func TestScanFindsATapAfterAnInterruptedDumpSkippedIt(t *testing.T) {
	runIsolated(t, func() {
		var watch tapWatch
		runScript(t, "ip link add first type veth peer name second; ip tuntap add tap0 mode tap")
		listWatchedTaps(t, &watch, func() { runScript(t, "ip link del first") })
		requireWatchedTaps(t, &watch, 1, true)
	})
}
