package plugin

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/valyala/fastjson"
	"golang.org/x/sys/unix"

	"ringlet/internal/api/poduid"
	"ringlet/internal/api/sendtime"
	"ringlet/internal/runtime/cni/spool"
)

const (
	socketName      = "ringlet.sock"
	allocationsPath = "/v1/allocations"
	// requestTimeout is the limit of ADD, CHECK and STATUS. It exceeds the daemon's
	// deadline, so that the error is the daemon's unless it is paused or stopped.
	requestTimeout = 1950 * time.Millisecond
	// verificationTimeout outlasts the wait of a rebooted daemon that reaches no peer.
	verificationTimeout = 15 * time.Second
	// deleteTimeout also covers the wait for an earlier command, and saveTimeout.
	deleteTimeout = 5 * time.Second
	// collectionTimeout is the limit of GC.
	collectionTimeout = time.Minute
	// reconnectInterval is the time between attempts to reach a daemon that restarts.
	reconnectInterval = 10 * time.Millisecond
	// minAttemptTime is the time that must remain for another attempt.
	minAttemptTime = 50 * time.Millisecond
	// maxReplyBytes allows a list of a million allocations.
	maxReplyBytes = 256 << 20
)

// notifyDaemon returns once the daemon has applied the spool.
func (c *invocation) notifyDaemon() error {
	_, err := c.callDaemon("POST", spool.NotificationPath, "")
	return err
}

// callDaemon sends a request to the local API and returns the body of its reply. Until c.verificationDeadline,
// it repeats a request that the daemon has refused during its wait after a reboot, or for a grant: few runtimes repeat a start.
func (c *invocation) callDaemon(method, path, body string) (*fastjson.Value, error) {
	reply, err := c.sendRequest(method, path, body)
	for (isVerificationPending(err) || isGrantPending(err)) && time.Now().Before(c.verificationDeadline) {
		time.Sleep(reconnectInterval)
		c.deadline = time.Now().Add(requestTimeout)
		reply, err = c.sendRequest(method, path, body)
	}
	return reply, err
}

// isGrantPending reports whether a daemon that is short of processor time still expects addresses from its peers.
func isGrantPending(err error) bool {
	coded, found := errors.AsType[*codedError](err)
	return found && coded.cause == "grant_pending"
}

func (c *invocation) formatRequest(method, path, body string) string {
	return method + " " + path + " HTTP/1.0\r\nHost: ringlet\r\n" + sendtime.Header + ": " + sendtime.FormatNow() +
		poduid.FormatHeader(findArgument(c.getenv("CNI_ARGS"), "K8S_POD_UID")) +
		"\r\nContent-Length: " + strconv.Itoa(len(body)) + "\r\n\r\n" + body
}

// sendRequest repeats the request while the daemon is unreachable, if c.retriesConnection is set.
func (c *invocation) sendRequest(method, path, body string) (*fastjson.Value, error) {
	socketPath := filepath.Join(c.runtimeDirectory, socketName)
	request := c.formatRequest(method, path, body)
	for {
		startTime := time.Now()
		timeout := max(min(c.deadline.Sub(startTime), c.replyTimeout), reconnectInterval)
		reply, err := c.exchangeMessages(socketPath, request, startTime.Add(timeout))
		switch {
		case err == nil:
			return parseReply(reply)
		case errors.Is(err, unix.EAGAIN):
			return nil, newError(codeTryAgainLater, "the ringlet daemon at %q did not reply within %s; it is paused, or the host is overloaded", socketPath, timeout.Round(time.Millisecond))
		case !c.retriesConnection || errors.Is(err, fs.ErrPermission) || time.Until(c.deadline) < minAttemptTime:
			return nil, newError(codeTryAgainLater, "cannot reach the ringlet daemon at %q: %v; start it, or correct %s", socketPath, err, c.formatSetting("runtimeDir"))
		}
		time.Sleep(reconnectInterval)
	}
}

// overlappedWork runs while the daemon serves a request. waitForReply returns
// nil once the reply has begun, and EAGAIN at its deadline.
type overlappedWork func(waitForReply func(deadline time.Time) error)

// exchangeMessages writes request and returns the reply, which HTTP/1.0 never chunks.
// All its steps share deadline, at which the error is EAGAIN.
func (c *invocation) exchangeMessages(socketPath, request string, deadline time.Time) ([]byte, error) {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(descriptor)
	// Connecting blocks while the daemon's backlog is full.
	err = retryInterrupted(func() error {
		timeout := unix.NsecToTimeval(max(time.Until(deadline), time.Millisecond).Nanoseconds())
		if err := unix.SetsockoptTimeval(descriptor, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &timeout); err != nil {
			return err
		}
		return unix.Connect(descriptor, &unix.SockaddrUnix{Name: socketPath})
	})
	if err != nil {
		return nil, err
	}
	// A request that the daemon can accept fits into the socket's buffer.
	if err := unix.Send(descriptor, []byte(request), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL); err != nil {
		return nil, err
	}
	if overlap := c.overlap; overlap != nil {
		c.overlap = nil
		overlap(func(deadline time.Time) error { return waitUntilReadable(descriptor, deadline) })
	}
	reply, err := readReply(descriptor, deadline)
	c.isReplyMissing = c.isReplyMissing || err != nil
	return reply, err
}

// waitUntilReadable succeeds even after deadline if data has arrived.
func waitUntilReadable(descriptor int, deadline time.Time) error {
	return retryInterrupted(func() error {
		timeout := unix.NsecToTimespec(max(time.Until(deadline), 0).Nanoseconds())
		count, err := unix.Ppoll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, &timeout, nil)
		if err == nil && count == 0 {
			return unix.EAGAIN
		}
		return err
	})
}

// readReply returns as soon as the body has its Content-Length, which is sooner
// than the daemon closes the connection.
func readReply(descriptor int, deadline time.Time) ([]byte, error) {
	var reply []byte
	for !isReplyComplete(reply) && len(reply) < maxReplyBytes {
		if err := waitUntilReadable(descriptor, deadline); err != nil {
			return nil, err
		}
		reply = slices.Grow(reply, bytes.MinRead)
		count, err := unix.Read(descriptor, reply[len(reply):cap(reply)])
		switch {
		case err != nil:
			return nil, err
		case count == 0 && len(reply) == 0:
			return nil, io.EOF
		case count == 0:
			return reply, nil
		}
		reply = reply[:len(reply)+count]
	}
	return reply, nil
}

func isReplyComplete(reply []byte) bool {
	header, content, hasHeader := bytes.Cut(reply, []byte("\r\n\r\n"))
	_, lengthText, _ := bytes.Cut(header, []byte("\r\nContent-Length: "))
	lengthText, _, _ = bytes.Cut(lengthText, []byte("\r\n"))
	length, err := strconv.Atoi(string(lengthText))
	return hasHeader && err == nil && len(content) >= length
}

func parseReply(reply []byte) (*fastjson.Value, error) {
	header, content, _ := bytes.Cut(reply, []byte("\r\n\r\n"))
	_, status, _ := bytes.Cut(header, []byte(" "))
	if bytes.HasPrefix(status, []byte("204")) {
		return nil, nil
	}
	body, err := fastjson.ParseBytes(content)
	if err != nil {
		return nil, newError(codeTryAgainLater, "the ringlet daemon's reply is incomplete or malformed: %.100q", reply)
	}
	if bytes.HasPrefix(status, []byte("200")) {
		return body, nil
	}
	apiCode := string(body.GetStringBytes("code"))
	message := apiCode + ": " + string(body.GetStringBytes("message"))
	return nil, &codedError{code: translateErrorCode(apiCode), message: message, cause: string(body.GetStringBytes("cause"))}
}

func translateErrorCode(apiCode string) int {
	switch apiCode {
	case "invalid_request":
		return codeInvalidConfig
	case "address_in_use":
		return codeAddressInUse
	case "not_found":
		return codeCheckFailed
	case "storage_failed":
		return codeIOFailure
	default:
		return codeTryAgainLater
	}
}
