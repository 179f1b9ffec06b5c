// Package client calls the daemon's local API.
package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"net/url"
	"time"

	"github.com/valyala/fasthttp"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/api/sendtime"
)

const (
	// requestTimeout exceeds the time for which the daemon delays a watch.
	requestTimeout = 30 * time.Second
	// operationTimeout applies to POST requests, which may wait for the fleet.
	operationTimeout = api.OperationTimeout + time.Minute
)

// Client opens one connection per request. It is safe for concurrent use.
type Client struct {
	socketPath string
}

// New returns a client of the daemon that uses runtimeDirectory.
func New(runtimeDirectory string) *Client {
	return &Client{socketPath: api.GetSocketPath(runtimeDirectory)}
}

// Allocate assigns requested to id, or any address if requested is zero.
func (c *Client) Allocate(ctx context.Context, id string, requested netip.Addr) (api.Allocation, error) {
	return c.AllocateFromPool(ctx, id, "", requested)
}

// AllocateFromPool is Allocate for an address of pool.
func (c *Client) AllocateFromPool(ctx context.Context, id, pool string, requested netip.Addr) (api.Allocation, error) {
	body := api.AllocationRequest{Pool: pool}
	if requested.IsValid() {
		body.Address = &requested
	}
	return c.putAllocation(ctx, id, body)
}

// Import assigns to id the address that its container already has.
func (c *Client) Import(ctx context.Context, id string, address netip.Addr) (api.Allocation, error) {
	return c.putAllocation(ctx, id, api.AllocationRequest{Address: &address, IsConfigured: true, IsImported: true})
}

// putAllocation repeats the request for as long as the daemon expects a grant, up to requestTimeout.
func (c *Client) putAllocation(ctx context.Context, id string, body api.AllocationRequest) (allocation api.Allocation, err error) {
	for deadline := time.Now().Add(requestTimeout); ; {
		err = c.Do(ctx, fasthttp.MethodPut, api.AllocationPrefix+url.PathEscape(id), body, &allocation)
		if failure, isReply := errors.AsType[*api.Error](err); !isReply || failure.Cause != advice.CauseGrantPending || time.Now().After(deadline) {
			return allocation, err
		}
	}
}

// Release frees the address of id, if it holds one.
func (c *Client) Release(ctx context.Context, id string) error {
	return c.Do(ctx, fasthttp.MethodDelete, api.AllocationPrefix+url.PathEscape(id), nil, nil)
}

// Get returns the reply to a GET request.
func Get[Reply any](ctx context.Context, c *Client, path string) (Reply, error) {
	var reply Reply
	err := c.Do(ctx, fasthttp.MethodGet, path, nil, &reply)
	return reply, err
}

// Post returns the reply to a POST request.
func Post[Reply any](ctx context.Context, c *Client, path string, body any) (Reply, error) {
	var reply Reply
	err := c.Do(ctx, fasthttp.MethodPost, path, body, &reply)
	return reply, err
}

// Do sends body as JSON and decodes the reply into reply. Either may be nil. An
// error that the daemon reports is an *api.Error.
func (c *Client) Do(ctx context.Context, method, path string, body, reply any) error {
	var encoded []byte
	if body != nil {
		var err error
		if encoded, err = json.Marshal(body); err != nil {
			return err
		}
	}
	timeout := requestTimeout
	if method == fasthttp.MethodPost {
		timeout = operationTimeout
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %s", timeout))
	defer cancel()
	var request fasthttp.Request
	request.Header.SetMethod(method)
	request.Header.SetRequestURI(path)
	request.Header.SetHost("ringlet")
	request.Header.Set(sendtime.Header, sendtime.FormatNow())
	request.SetConnectionClose()
	request.SetBodyRaw(encoded)
	var response fasthttp.Response
	if err := c.sendRequest(ctx, &request, &response); err != nil {
		return err
	}
	return decodeResponse(&response, reply)
}

func (c *Client) sendRequest(ctx context.Context, request *fasthttp.Request, response *fasthttp.Response) error {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", c.socketPath)
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("cannot reach the daemon: %w; run the command as the daemon's user, normally root", err)
	} else if err != nil {
		return fmt.Errorf("cannot reach the daemon: %w; start `ringlet daemon`, or correct --runtime-dir", err)
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()

	// The daemon may refuse a request, and close, before it has read all of it.
	_, writeErr := request.WriteTo(connection)
	// fasthttp would report every error before the first byte as EOF.
	reader := bufio.NewReader(connection)
	if _, err = reader.Peek(1); err == nil {
		err = response.Read(reader)
	}
	if err != nil {
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return fmt.Errorf("no reply from the daemon at %s, so the request may or may not have taken effect: %w", c.socketPath, errors.Join(writeErr, err))
	}
	return nil
}

func decodeResponse(response *fasthttp.Response, reply any) error {
	if response.StatusCode() >= fasthttp.StatusBadRequest {
		failure := new(api.Error)
		if json.Unmarshal(response.Body(), failure) != nil || failure.Code == "" {
			return fmt.Errorf("the daemon replied with status %d and body %.200q", response.StatusCode(), response.Body())
		}
		return failure
	}
	if reply == nil {
		return nil
	}
	if err := json.Unmarshal(response.Body(), reply); err != nil {
		return fmt.Errorf("decode the daemon's reply: %w", err)
	}
	return nil
}
