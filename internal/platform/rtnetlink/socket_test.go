package rtnetlink

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The kernel flags only the messages after the change, which may be just the last one.
func TestInterruptedDumpFails(t *testing.T) {
	kinds := []uint16{unix.RTM_NEWADDR, unix.NLMSG_DONE}
	for _, flaggedKind := range kinds {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0)
		require.NoError(t, err)
		defer unix.Close(pair[0])
		defer unix.Close(pair[1])
		for _, kind := range kinds {
			reply := struct {
				unix.NlMsghdr
				Payload uint32
			}{NlMsghdr: unix.NlMsghdr{Len: unix.NLMSG_HDRLEN + 4, Type: kind, Flags: unix.NLM_F_MULTI}}
			if kind == flaggedKind {
				reply.Flags |= unix.NLM_F_DUMP_INTR
			}
			datagram, err := binary.Append(nil, binary.NativeEndian, reply)
			require.NoError(t, err)
			_, err = unix.Write(pair[1], datagram)
			require.NoError(t, err)
		}
		socket := Socket{pair[0], make([]byte, DatagramBytes)}
		require.ErrorIs(t, socket.Send(Request{Kind: unix.RTM_GETADDR, Flags: unix.NLM_F_DUMP}), ErrInterrupted)
	}
}
