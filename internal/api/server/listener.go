package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"

	"ringlet/internal/api"
	"ringlet/internal/platform/wakeup"
)

const (
	// maxSocketPathBytes is the size of sockaddr_un.sun_path, less its terminator.
	maxSocketPathBytes = 107
	acceptRetryDelay   = 10 * time.Millisecond
	// maxBacklogTime limits the assumed wait in a backlog that never empties, but may be short.
	maxBacklogTime = 500 * time.Millisecond
	// acceptBatchSize connections of a backlog take about a millisecond of processor time.
	acceptBatchSize = 8
)

// ListenUnix creates a socket that only its owner can use. It replaces a socket
// that is already at path, so the caller must hold a lock that excludes other daemons.
func ListenUnix(path string) (net.Listener, error) {
	if len(path) > maxSocketPathBytes {
		return nil, fmt.Errorf("socket path %q has %d bytes, and Linux allows %d; use a shorter --runtime-dir", path, len(path), maxSocketPathBytes)
	}
	if existing, err := os.Lstat(path); err == nil {
		if existing.Mode().Type() != fs.ModeSocket {
			return nil, fmt.Errorf("%s exists and is not a socket; remove it", path)
		}
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	// Linux creates the file with the mode that the descriptor has at bind, so
	// there is no instant at which another user can connect.
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		var modeErr error
		controlErr := socket.Control(func(descriptor uintptr) { modeErr = syscall.Fchmod(int(descriptor), 0o600) })
		return errors.Join(controlErr, modeErr)
	}}
	return config.Listen(context.Background(), "unix", path)
}

// limitedListener makes room for each connection by closing an idle one, when its
// server is at its limit or the process is out of file descriptors.
type limitedListener struct {
	net.Listener
	server *Server
	poller *socketPoller
	// backlogArrival is the earliest arrival of a connection in the listener's backlog.
	backlogArrival time.Duration
	// backlogCount counts the connections that have been accepted since the backlog was last empty.
	backlogCount int
	yielder      wakeup.Yielder
}

// yieldDuringBacklog lets the process read its peers' answers between the batches of a long backlog.
// On a saturated machine, reading all requests first takes longer than their deadline.
func (l *limitedListener) yieldDuringBacklog(hasBacklog bool) {
	if l.backlogCount++; !hasBacklog {
		l.backlogCount = 0
	} else if l.backlogCount%acceptBatchSize == 0 {
		l.yielder.AwaitPoll()
	}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		hasBacklog := l.poller.pollEvents()&unix.POLLIN != 0
		l.yieldDuringBacklog(hasBacklog)
		accepted, err := l.Listener.Accept()
		if arrival := l.server.connections.clock.estimateArrival(); !hasBacklog {
			l.backlogArrival = arrival
		} else {
			l.backlogArrival = max(l.backlogArrival, arrival-maxBacklogTime)
		}
		switch {
		case errors.Is(err, net.ErrClosed):
			l.yielder.Close()
			return nil, err
		case err != nil:
			if errors.Is(err, syscall.EMFILE) {
				l.server.connections.evictOldest()
			}
			time.Sleep(acceptRetryDelay)
		default:
			added := l.server.connections.addConnection(accepted)
			if added == nil {
				l.refuseConnection(accepted)
				continue
			}
			added.arrival, added.hasEarlyInput = l.backlogArrival, added.poller.pollEvents()&unix.POLLIN != 0
			added.isUnused = !added.hasEarlyInput
			if l.server.acceptsEmptyHost {
				added.input = &emptyHostReader{connection: accepted}
			}
			return added, nil
		}
	}
}

// refuseConnection does not block, because the reply fits in an empty socket buffer.
func (l *limitedListener) refuseConnection(connection net.Conn) {
	var response fasthttp.Response
	response.SetConnectionClose()
	writeError(&response, api.NewError(api.NotReady, "the daemon has reached its limit of %d running requests; retry shortly",
		l.server.connections.maxCount))
	_, _ = response.WriteTo(connection)
	_ = connection.Close()
}
