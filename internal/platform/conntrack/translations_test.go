package conntrack

import (
	"encoding/binary"
	"net/netip"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
	"ringlet/internal/testing/prerequisite"
)

// createTranslatedFlows enters a new namespace, and adds UDP flows with both kinds of NAT and a mark.
func createTranslatedFlows(t testing.TB, flowCount int) {
	prerequisite.RequireRoot(t)
	runtime.LockOSThread() // The thread, and so its namespace, ends with the test.
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	socket, err := openSocket()
	require.NoError(t, err)
	defer socket.Close()
	for index := range flowCount {
		encodeTuple := func(client, server string) rtnetlink.Attributes {
			source := netip.AddrPortFrom(netip.MustParseAddr(client), uint16(1024+index))
			return tuple{source, netip.MustParseAddrPort(server), unix.IPPROTO_UDP}.encodeInverse()
		}
		flow := rtnetlink.Attributes{}.Add(originalTupleAttribute, parseTuple(encodeTuple("192.0.2.99", "192.0.2.1:30053")).encodeInverse()).
			Add(replyTupleAttribute, encodeTuple("192.0.2.1", "10.32.0.2:53")).
			Add(timeoutAttribute, binary.BigEndian.AppendUint32(nil, 600)).Add(markAttribute, []byte{0, 0, 0, 7})
		require.NoError(t, socket.Send(rtnetlink.Request{Kind: createMessage, Flags: unix.NLM_F_CREATE, Payload: copyFlow([]byte{unix.AF_INET, 0, 0, 0}, flow)}))
	}
}

func selectDestinations(cidr string) func(source, destination netip.Addr) bool {
	prefix := netip.MustParsePrefix(cidr)
	return func(_, destination netip.Addr) bool { return prefix.Contains(destination) }
}

func TestPinnedFlowKeepsItsTranslationsAndMark(t *testing.T) {
	createTranslatedFlows(t, 1)
	readFlow := func() (id uint32, fields []any) {
		require.NoError(t, visitFlows(func(_ []byte, flow rtnetlink.Attributes) {
			id = flow.FindUint32(idAttribute)
			fields = append(fields, parseTuple(flow.Find(originalTupleAttribute)), parseTuple(flow.Find(replyTupleAttribute)),
				flow.FindUint32(statusAttribute), flow.FindUint32(markAttribute))
		}))
		return id, fields
	}
	firstID, expected := readFlow()
	require.Len(t, expected, 4)
	require.NoError(t, PinTranslations(selectDestinations("10.33.0.0/16")))
	id, _ := readFlow()
	require.Equal(t, firstID, id, "a flow to another destination stays")
	require.NoError(t, PinTranslations(selectDestinations("10.32.0.0/16")))
	_, actual := readFlow()
	require.Equal(t, expected, actual)
}

func BenchmarkPinTranslations(b *testing.B) {
	createTranslatedFlows(b, 20_000)
	for b.Loop() {
		require.NoError(b, PinTranslations(selectDestinations("10.32.0.0/16")))
	}
}
