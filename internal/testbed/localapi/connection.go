// Package localapi is the testbed's own client of the daemon's Unix socket. It
// shares no code with the product, and is cheap enough for 100,000 requests a
// second: a Connection reuses its socket and buffers.
package localapi

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"strconv"
	"time"

	"github.com/buger/jsonparser"
	"github.com/valyala/fasthttp"
)

// Outcome is the result of a request: OK, the daemon's error code, or a
// transport failure.
type Outcome string

// The outcomes that the testbed distinguishes.
const (
	OK            Outcome = "ok"
	NoSpace       Outcome = "no_space"
	NotReady      Outcome = "not_ready"
	StorageFailed Outcome = "storage_failed"
	AddressInUse  Outcome = "address_in_use"
	// NotSent means that the daemon did not receive the request.
	NotSent Outcome = "not_sent"
	// ConnectionLost means that the request may have taken effect.
	ConnectionLost Outcome = "connection_lost"
	// Timeout means that the request may have taken effect, or still may.
	Timeout Outcome = "timeout"
	// MalformedReply means that the reply violates the API.
	MalformedReply Outcome = "malformed_reply"
)

// IsIndeterminate reports whether the effect of the request is unknown.
func (o Outcome) IsIndeterminate() bool {
	return o == ConnectionLost || o == Timeout || o == MalformedReply
}

// Reply is the result of an allocation or a release.
type Reply struct {
	Outcome Outcome    `json:"outcome,omitempty"`
	Address netip.Addr `json:"address,omitzero"`
	// Waited is set if the daemon had to wait for a peer.
	Waited  bool   `json:"waited,omitempty"`
	Message string `json:"message,omitempty"`
}

// Connection sends one request at a time, and dials on demand.
type Connection struct {
	SocketPath string
	Timeout    time.Duration
	// ShouldExtendTimeout, if set, is called when Timeout expires before the
	// first byte of a reply. Returning true starts another Timeout.
	ShouldExtendTimeout func() bool

	socket   net.Conn
	reader   *bufio.Reader
	request  []byte
	response fasthttp.Response
}

const allocationsPath = "/v1/allocations/"

// Open dials the daemon, unless the connection is already open.
func (c *Connection) Open() error {
	if c.socket != nil {
		return nil
	}
	socket, err := net.DialUnix("unix", nil, &net.UnixAddr{Net: "unix", Name: c.SocketPath})
	if err != nil {
		return err
	}
	c.socket, c.reader = socket, bufio.NewReaderSize(socket, 2048)
	return nil
}

// Close closes the socket. The next request dials again.
func (c *Connection) Close() {
	if c.socket != nil {
		_ = c.socket.Close()
		c.socket = nil
	}
}

// Allocate requests an address for id: address if it is valid, otherwise any.
func (c *Connection) Allocate(id string, address netip.Addr) Reply {
	var body []byte
	if address.IsValid() {
		body = fmt.Appendf(nil, `{"address":%q}`, address)
	}
	reply := c.sendRequest(fasthttp.MethodPut, allocationsPath, id, body, fasthttp.StatusOK)
	if reply.Outcome != OK {
		return reply
	}
	text, _ := jsonparser.GetUnsafeString(c.response.Body(), "address") // a missing field fails to parse
	allocated, err := netip.ParseAddr(text)
	if err != nil {
		return c.describeMalformedReply()
	}
	waited, _ := jsonparser.GetBoolean(c.response.Body(), "waited") // the field is optional
	return Reply{Outcome: OK, Address: allocated, Waited: waited}
}

// Release frees the address of id.
func (c *Connection) Release(id string) Reply {
	return c.sendRequest(fasthttp.MethodDelete, allocationsPath, id, nil, fasthttp.StatusNoContent)
}

func (c *Connection) sendRequest(method, path, id string, body []byte, expectedStatus int) Reply {
	c.request = c.request[:0]
	for _, part := range [...]string{method, " ", path, url.PathEscape(id), " HTTP/1.1\r\nHost: ringlet\r\nContent-Length: ", strconv.Itoa(len(body)), "\r\n\r\n"} {
		c.request = append(c.request, part...)
	}
	c.request = append(c.request, body...)

	isReused := c.socket != nil
	err := c.writeRequest()
	if err != nil && isReused {
		// A write to a Unix socket that its peer has closed fails at once.
		err = c.writeRequest()
	}
	if err != nil {
		return Reply{Outcome: NotSent}
	}
	if err := c.readResponse(); err != nil {
		c.Close()
		if os.IsTimeout(err) {
			return Reply{Outcome: Timeout}
		}
		return Reply{Outcome: ConnectionLost}
	}
	if c.response.ConnectionClose() {
		c.Close()
	}
	if c.response.StatusCode() == expectedStatus {
		return Reply{Outcome: OK}
	}
	code, codeErr := jsonparser.GetString(c.response.Body(), "code")
	message, messageErr := jsonparser.GetString(c.response.Body(), "message")
	if codeErr != nil || messageErr != nil {
		return c.describeMalformedReply()
	}
	return Reply{Outcome: Outcome(code), Message: message}
}

func (c *Connection) writeRequest() error {
	if err := c.Open(); err != nil {
		return err
	}
	_, err := c.socket.Write(c.request)
	if err != nil {
		c.Close()
	}
	return err
}

func (c *Connection) readResponse() error {
	for {
		if err := c.socket.SetReadDeadline(time.Now().Add(c.Timeout)); err != nil {
			return err
		}
		_, err := c.reader.Peek(1)
		if err == nil {
			return c.response.Read(c.reader)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || c.ShouldExtendTimeout == nil || !c.ShouldExtendTimeout() {
			return err
		}
	}
}

func (c *Connection) describeMalformedReply() Reply {
	return Reply{Outcome: MalformedReply, Message: fmt.Sprintf("status %d, body %.200q", c.response.StatusCode(), c.response.Body())}
}
