package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/platform/clusterkey"
	"ringlet/internal/platform/storage"
	"ringlet/internal/platform/wakeup"
)

const eventTimeout = 30 * time.Second

type linkEvent struct {
	link  env.LinkID
	isUp  bool
	frame []byte
	cause error
	pause time.Duration
}

// testHost uses the test's goroutine as its event loop: posted callbacks run
// inside receiveEvent.
type testHost struct {
	*Transport
	t                        *testing.T
	callbacks, bulkCallbacks chan func()
	events                   []linkEvent
	lastAccepted             env.LinkID
	closesAcceptedDials      bool
}

func (h *testHost) Post(callback func()) { h.callbacks <- callback }

func (h *testHost) PostBulk(callback func()) { h.bulkCallbacks <- callback }

func (h *testHost) IsBulkFrame(frame []byte) bool { return string(frame) == "push" }

func (h *testHost) HandleDialAccepted(link env.LinkID) {
	h.lastAccepted = link
	if h.closesAcceptedDials {
		h.Close(link)
	}
}

func (h *testHost) HandleLocalPause(duration time.Duration) {
	h.events = append(h.events, linkEvent{pause: duration})
}

func (h *testHost) HandleLinkUp(link env.LinkID, _ bool) {
	h.events = append(h.events, linkEvent{link: link, isUp: true})
}

func (h *testHost) HandleFrame(link env.LinkID, frame []byte) {
	h.events = append(h.events, linkEvent{link: link, frame: frame})
}

func (h *testHost) HandleLinkDown(link env.LinkID, cause error) {
	h.events = append(h.events, linkEvent{link: link, cause: cause})
}

func (h *testHost) receiveEvent() linkEvent {
	h.t.Helper()
	for len(h.events) == 0 {
		select {
		case callback := <-h.callbacks:
			callback()
		case <-time.After(eventTimeout):
			h.t.Fatalf("no link event within %s", eventTimeout)
		}
	}
	event := h.events[0]
	h.events = h.events[1:]
	return event
}

func startHost(t *testing.T, address string, syncLog func(uint64) error, keys ...clusterkey.Key) *testHost {
	host := &testHost{t: t, callbacks: make(chan func(), 4096), bulkCallbacks: make(chan func(), 4096)}
	var err error
	host.Transport, err = Listen(Config{ListenAddress: address + ":0", Keys: keys, Loop: host, SyncLog: syncLog})
	require.NoError(t, err)
	host.Start(host, func(env.LinkID) string { return "east" })
	t.Cleanup(host.Shutdown)
	return host
}

func skipSync(uint64) error { return nil }

func connectHosts(t *testing.T, client, server *testHost) (outbound, inbound env.LinkID) {
	t.Helper()
	outbound = client.Dial(server.Address().String(), env.DialTimeout)
	require.Equal(t, linkEvent{link: outbound, isUp: true}, client.receiveEvent())
	require.Equal(t, outbound, client.lastAccepted)
	event := server.receiveEvent()
	require.True(t, event.isUp)
	return outbound, event.link
}

var oldKey, newKey = clusterkey.Key{1}, clusterkey.Key{2}

func TestFramesArriveInOrderBeforeClose(t *testing.T) {
	client, server := startHost(t, "127.0.0.2", skipSync, oldKey), startHost(t, "127.0.0.3", skipSync, oldKey)
	outbound, inbound := connectHosts(t, client, server)
	require.Contains(t, server.findLink(inbound).session.Load().RemoteAddr().String(), "127.0.0.2:")
	frames := [][]byte{[]byte("first"), bytes.Repeat([]byte{7}, env.MaxFrameBytes), []byte("last")}
	for _, frame := range frames {
		client.Send(outbound, frame, 0)
	}
	client.Close(outbound)
	for _, expected := range frames {
		require.True(t, bytes.Equal(expected, server.receiveEvent().frame))
	}
	require.ErrorIs(t, server.receiveEvent().cause, io.EOF)
	traffic := server.Traffic()
	require.Greater(t, traffic.BytesReceived, uint64(env.MaxFrameBytes))
	require.Equal(t, map[string]uint64{"east": traffic.BytesSent}, traffic.BytesSentBySite)
}

func TestOnlyTheEventsOfOtherLinksOvertakeABulkFrame(t *testing.T) {
	client, server := startHost(t, "127.0.0.1", skipSync, oldKey), startHost(t, "127.0.0.1", skipSync, oldKey)
	gossip, _ := connectHosts(t, client, server)
	standing, _ := connectHosts(t, client, server)
	requireBulkFrame := func(callback func(), expected string) {
		callback()
		require.Equal(t, expected, string(server.receiveEvent().frame))
	}
	takeBulkCallback := func() (callback func()) {
		select {
		case callback = <-server.bulkCallbacks:
		case <-server.callbacks:
			t.Fatal("an event overtook a bulk frame of its link")
		}
		return callback
	}
	client.Send(gossip, []byte("push"), 0)
	client.Send(gossip, []byte("proposal"), 0)
	push, proposal := takeBulkCallback(), takeBulkCallback()
	client.Send(standing, []byte("grant"), 0)
	require.Equal(t, "grant", string(server.receiveEvent().frame))
	requireBulkFrame(push, "push")
	requireBulkFrame(proposal, "proposal")

	client.Send(gossip, []byte("poll"), 0)
	require.Equal(t, "poll", string(server.receiveEvent().frame), "the link has no bulk frame left")
	client.Send(gossip, []byte("push"), 0)
	client.Close(gossip)
	push, linkDown := takeBulkCallback(), takeBulkCallback()
	requireBulkFrame(push, "push")
	linkDown()
	require.ErrorIs(t, server.receiveEvent().cause, io.EOF)
}

func TestFrameNeverLeavesIfItsBarrierFails(t *testing.T) {
	errDisk := errors.New("disk failed")
	client := startHost(t, "127.0.0.1", func(barrier uint64) error {
		if barrier > 0 {
			return errDisk
		}
		return nil
	}, oldKey)
	server := startHost(t, "127.0.0.1", skipSync, oldKey)
	outbound, _ := connectHosts(t, client, server)
	client.Send(outbound, []byte("grant"), 5)
	client.Send(outbound, []byte("later"), 0)
	require.ErrorIs(t, client.receiveEvent().cause, errDisk)
	require.Error(t, server.receiveEvent().cause)
}

func TestFrameOutlastsAStallOfTheLog(t *testing.T) {
	var syncCount atomic.Int32
	client := startHost(t, "127.0.0.1", func(barrier uint64) error {
		if barrier > 0 && syncCount.Add(1) == 1 {
			return storage.ErrStalled
		}
		return nil
	}, oldKey)
	server := startHost(t, "127.0.0.1", skipSync, oldKey)
	outbound, _ := connectHosts(t, client, server)
	client.Send(outbound, []byte("grant"), 5)
	require.Equal(t, "grant", string(server.receiveEvent().frame))
	require.Greater(t, int(syncCount.Load()), 1)
}

func TestCloseFlushesNoFrameWhoseBarrierFails(t *testing.T) {
	isSyncing, resume := make(chan struct{}), make(chan struct{})
	signalSync := sync.OnceFunc(func() { close(isSyncing) })
	client := startHost(t, "127.0.0.1", func(barrier uint64) error {
		if barrier > 1 {
			return errors.New("disk failed")
		} else if barrier == 1 {
			signalSync()
			<-resume
		}
		return nil
	}, oldKey)
	server := startHost(t, "127.0.0.1", skipSync, oldKey)
	outbound, _ := connectHosts(t, client, server)
	// The writer blocks in its first sync, so it finds the grant and the close together.
	client.Send(outbound, []byte("first"), 1)
	<-isSyncing
	client.Send(outbound, []byte("grant"), 2)
	client.Close(outbound)
	close(resume)
	for event := server.receiveEvent(); event.cause == nil; event = server.receiveEvent() {
		require.Equal(t, "first", string(event.frame))
	}
}

func TestBatchWaitsForTheHighestBarrierOfItsFrames(t *testing.T) {
	for _, barriers := range [][]uint64{{9, 2, 3}, {2, 9, 3}, {2, 3, 9}} {
		syncs, resume := make(chan uint64, 8), make(chan struct{})
		resumeWriter := sync.OnceFunc(func() { close(resume) })
		client := startHost(t, "127.0.0.1", func(barrier uint64) error {
			if barrier > 0 {
				syncs <- barrier
				<-resume
			}
			return nil
		}, oldKey)
		t.Cleanup(resumeWriter)
		outbound, _ := connectHosts(t, client, startHost(t, "127.0.0.1", skipSync, oldKey))
		// The writer blocks in its first sync, so the later frames form one batch.
		client.Send(outbound, []byte("first"), 1)
		require.EqualValues(t, 1, <-syncs)
		for _, barrier := range barriers {
			client.Send(outbound, []byte("grant"), barrier)
		}
		resumeWriter()
		require.EqualValues(t, 9, <-syncs, "barriers %v", barriers)
	}
}

func TestEitherEndRefusesAnUnknownKey(t *testing.T) {
	for _, clientKeys := range []clusterkey.Keyring{{newKey}, {newKey, oldKey}} {
		client, server := startHost(t, "127.0.0.1", skipSync, clientKeys...), startHost(t, "127.0.0.1", skipSync, oldKey)
		client.Dial(server.Address().String(), env.DialTimeout)
		event := client.receiveEvent()
		if len(clientKeys) == 2 {
			event = client.receiveEvent() // The client accepts the server before it is refused.
		}
		require.ErrorIs(t, event.cause, clusterkey.ErrUnknownKey)
		require.Empty(t, server.callbacks)
	}
}

func TestDialOfAClosedPortReportsNoDaemon(t *testing.T) {
	client := startHost(t, "127.0.0.1", skipSync, oldKey)
	// A socket that is bound but does not listen keeps other processes from the port.
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer syscall.Close(socket)
	require.NoError(t, syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	address, err := syscall.Getsockname(socket)
	require.NoError(t, err)
	client.Dial(fmt.Sprint("127.0.0.1:", address.(*syscall.SockaddrInet4).Port), env.DialTimeout)
	require.ErrorIs(t, client.receiveEvent().cause, env.ErrNoDaemon)
}

func TestRotationKeepsLinksUntilTheirKeyIsRemoved(t *testing.T) {
	client, server := startHost(t, "127.0.0.1", skipSync, oldKey, newKey), startHost(t, "127.0.0.1", skipSync, newKey, oldKey)
	outbound, _ := connectHosts(t, client, server)
	require.NoError(t, client.SetKeys(clusterkey.Keyring{newKey}))
	client.Send(outbound, []byte("frame"), 0)
	require.Equal(t, "frame", string(server.receiveEvent().frame))
	require.NoError(t, server.SetKeys(clusterkey.Keyring{newKey}))
	require.ErrorIs(t, server.receiveEvent().cause, clusterkey.ErrUnknownKey)
	require.Error(t, client.receiveEvent().cause)
	connectHosts(t, client, server)
}

func TestOversizedFrameFailsTheLink(t *testing.T) {
	server := startHost(t, "127.0.0.1", skipSync, oldKey)
	session, err := tls.Dial("tcp", server.Address().String(), server.tlsConfig.Load())
	require.NoError(t, err)
	defer session.Close()
	_, err = session.Write(binary.AppendUvarint(nil, 1<<40))
	require.NoError(t, err)
	require.True(t, server.receiveEvent().isUp)
	require.ErrorContains(t, server.receiveEvent().cause, "the limit is")
}

func TestPeerThatNeverReadsFailsTheLink(t *testing.T) {
	client, server := startHost(t, "127.0.0.1", skipSync, oldKey), startHost(t, "127.0.0.1", skipSync, oldKey)
	outbound, _ := connectHosts(t, client, server)
	frame := make([]byte, 1<<20)
	for range 100 {
		client.Send(outbound, frame, 0)
	}
	require.ErrorContains(t, client.receiveEvent().cause, "reads too slowly")
}

func TestIdleConnectionsDoNotExcludeAPeer(t *testing.T) {
	client, server := startHost(t, "127.0.0.1", skipSync, oldKey), startHost(t, "127.0.0.1", skipSync, oldKey)
	for range 3 * maxHandshakeCount {
		socket, err := net.Dial("tcp", server.Address().String())
		require.NoError(t, err)
		defer socket.Close()
	}
	connectHosts(t, client, server)
	require.Less(t, server.CountLinks(), 2*maxHandshakeCount)
}

func TestSilentPeerFailsTheLinkButIdlePeerDoesNot(t *testing.T) {
	t.Parallel()
	resumed := make(chan struct{})
	defer close(resumed)
	client, idle := startHost(t, "127.0.0.1", skipSync, oldKey), startHost(t, "127.0.0.1", skipSync, oldKey)
	silent := startHost(t, "127.0.0.1", func(uint64) error {
		<-resumed
		return nil
	}, oldKey)
	idleLink, _ := connectHosts(t, client, idle)
	silentLink, _ := connectHosts(t, client, silent)
	event := client.receiveEvent()
	require.Equal(t, silentLink, event.link)
	require.ErrorIs(t, event.cause, os.ErrDeadlineExceeded)
	client.Send(idleLink, []byte("frame"), 0)
	require.Equal(t, []byte("frame"), idle.receiveEvent().frame)
}

func TestPauseIsReportedOnceBeforeTheFramesAfterIt(t *testing.T) {
	client, server := startHost(t, "127.0.0.2", skipSync, oldKey), startHost(t, "127.0.0.3", skipSync, oldKey)
	outbound, _ := connectHosts(t, client, server)
	server.pauses.mutex.Lock()
	server.pauses.RecordHeartbeat(wakeup.ReadClock() - time.Minute)
	server.pauses.mutex.Unlock()
	client.Send(outbound, []byte("first"), 0)
	client.Send(outbound, []byte("second"), 0)
	require.GreaterOrEqual(t, server.receiveEvent().pause, time.Minute)
	require.Equal(t, "first", string(server.receiveEvent().frame))
	require.Equal(t, "second", string(server.receiveEvent().frame))
}

func TestDialThatIsClosedOnAcceptanceSendsNoHandshake(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.3:0")
	require.NoError(t, err)
	defer listener.Close()
	client := startHost(t, "127.0.0.2", skipSync, oldKey)
	client.closesAcceptedDials = true
	client.Dial(listener.Addr().String(), env.DialTimeout)
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	reportAcceptance := <-client.callbacks
	time.Sleep(50 * time.Millisecond)
	reportAcceptance()
	received, err := io.ReadAll(socket)
	require.NoError(t, err)
	require.Empty(t, received)
}
