package localapi

import (
	"bufio"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/valyala/fasthttp"
)

// Connection is a blocking client that reuses its socket and buffers. It sends
// one request at a time, and dials on demand.
type Connection struct {
	SocketPath string
	Timeout    time.Duration

	socket   net.Conn
	reader   bufio.Reader
	request  []byte
	response fasthttp.Response
}

// Open dials the daemon, unless the connection is already open.
func (c *Connection) Open() (err error) {
	if c.socket == nil {
		c.socket, err = net.Dial("unix", c.SocketPath)
		c.reader.Reset(c.socket)
	}
	return err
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
	return c.sendRequest(AppendAllocation(c.request[:0], id, address), decodeAllocation)
}

// Release frees the address of id.
func (c *Connection) Release(id string) Reply {
	return c.sendRequest(AppendRelease(c.request[:0], id), decodeRelease)
}

func (c *Connection) sendRequest(request []byte, decode func(*fasthttp.Response) Reply) Reply {
	c.request = request
	err := c.Open()
	if err != nil {
		return Reply{Outcome: NotSent, Message: err.Error()}
	}
	if err = c.socket.SetDeadline(time.Now().Add(c.Timeout)); err == nil {
		_, err = c.socket.Write(request)
	}
	if err == nil {
		err = c.response.Read(&c.reader)
	}
	if err == nil {
		return decode(&c.response)
	}
	c.Close()
	if os.IsTimeout(err) {
		return Reply{Outcome: Timeout, Message: err.Error()}
	}
	return Reply{Outcome: ConnectionLost, Message: err.Error()}
}
