package docker

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/valyala/fasthttp"

	"ringlet/internal/api/server"
	"ringlet/internal/protocol/request"
)

// errEmptyBody answers a retry: Docker has consumed the body in the first attempt.
var errEmptyBody = errors.New("the ringlet daemon was stopped or too slow for Docker's first attempt, and Docker repeated the request without its content; run the docker command again")

// methodCall has the fields of every method's request.
type methodCall struct {
	Pool, SubPool   string
	V6              bool
	PoolID, Address string
	Options         map[string]string
	caller          request.Caller
}

type response map[string]any

// method handles one call of Docker's plugin protocol.
type method struct {
	// constant, if not nil, is the reply to any call.
	constant response
	handle   func(call methodCall) (response, error)
}

// Listen refuses a socket that is in use, since the lock on the runtime directory does not cover it.
func Listen(path string) (net.Listener, error) {
	if connection, err := net.Dial("unix", path); err == nil {
		_ = connection.Close()
		return nil, fmt.Errorf("another process serves %s; choose another --docker-plugin-socket", path)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return server.ListenUnix(path)
}

// AddRoutes registers the methods of the plugin protocol.
func (d *Driver) AddRoutes(target *server.Server) {
	target.AcceptEmptyHost()
	for name, handler := range d.listMethods() {
		target.AddRoute(fasthttp.MethodPost, "/"+name, handler.serveRequest)
	}
}

func (d *Driver) listMethods() map[string]method {
	return map[string]method{
		"Plugin.Activate": {constant: response{"Implements": []string{"IpamDriver"}}},
		// ipvlan refuses the MAC address that RequiresMACAddress makes Docker generate.
		// Without it, a replayed request would look like a second claim of the address.
		"IpamDriver.GetCapabilities":         {constant: response{"RequiresMACAddress": false, "RequiresRequestReplay": false}},
		"IpamDriver.GetDefaultAddressSpaces": {constant: response{"LocalDefaultAddressSpace": addressSpace, "GlobalDefaultAddressSpace": addressSpace}},
		"IpamDriver.RequestPool":             {handle: d.requestPool},
		"IpamDriver.ReleasePool":             {handle: d.releasePool},
		"IpamDriver.RequestAddress":          {handle: d.requestAddress},
		"IpamDriver.ReleaseAddress":          {handle: d.releaseAddress},
	}
}

func (m method) serveRequest(exchange *fasthttp.RequestCtx) error {
	// Requests are not idempotent, so none may race with the close of an idle connection.
	exchange.SetConnectionClose()
	reply, err := m.decodeAndCall(exchange.PostBody(), server.GetCaller(exchange))
	if err != nil {
		// Docker's plugin client reads Err, and its IPAM client reads Error.
		reply = response{"Err": err.Error(), "Error": err.Error()}
		exchange.SetStatusCode(fasthttp.StatusInternalServerError)
	}
	err = server.WriteJSON(exchange, reply)
	exchange.SetContentType("application/vnd.docker.plugins.v1.2+json")
	return err
}

func (m method) decodeAndCall(body []byte, caller request.Caller) (response, error) {
	if m.constant != nil {
		return m.constant, nil
	}
	if len(body) == 0 {
		return nil, errEmptyBody
	}
	call := methodCall{caller: caller}
	if err := json.Unmarshal(body, &call); err != nil {
		return nil, fmt.Errorf("malformed request: %w", err)
	}
	return m.handle(call)
}
