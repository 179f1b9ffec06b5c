package docker

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/valyala/fasthttp"

	"ringlet/internal/apiserver"
)

// request has the fields of every method's request.
type request struct {
	Pool, SubPool   string
	V6              bool
	PoolID, Address string
	Options         map[string]string
}

type response map[string]any

// method handles one call of Docker's plugin protocol.
type method func(call request) (response, error)

// AddRoutes registers the methods of the plugin protocol.
func (d *Driver) AddRoutes(server *apiserver.Server) {
	for name, handle := range d.listMethods() {
		server.AddRoute(fasthttp.MethodPost, "/"+name, handle.serveRequest)
	}
}

func (d *Driver) listMethods() map[string]method {
	return map[string]method{
		"Plugin.Activate":                    newConstantMethod(response{"Implements": []string{"IpamDriver"}}),
		"IpamDriver.GetCapabilities":         newConstantMethod(response{"RequiresMACAddress": true, "RequiresRequestReplay": true}),
		"IpamDriver.GetDefaultAddressSpaces": newConstantMethod(response{"LocalDefaultAddressSpace": addressSpace, "GlobalDefaultAddressSpace": addressSpace}),
		"IpamDriver.RequestPool":             d.requestPool,
		"IpamDriver.ReleasePool":             d.releasePool,
		"IpamDriver.RequestAddress":          d.requestAddress,
		"IpamDriver.ReleaseAddress":          d.releaseAddress,
	}
}

func newConstantMethod(reply response) method {
	return func(request) (response, error) { return reply, nil }
}

func (m method) serveRequest(ctx *fasthttp.RequestCtx) error {
	reply, err := m.decodeAndCall(ctx.PostBody())
	if err != nil {
		// Docker's plugin client reads Err, and its IPAM client reads Error.
		reply = response{"Err": err.Error(), "Error": err.Error()}
		ctx.SetStatusCode(fasthttp.StatusInternalServerError)
	}
	return apiserver.WriteJSON(ctx, reply)
}

func (m method) decodeAndCall(body []byte) (response, error) {
	var call request
	if len(bytes.TrimSpace(body)) > 0 {
		if err := json.Unmarshal(body, &call); err != nil {
			return nil, fmt.Errorf("malformed request: %w", err)
		}
	}
	return m(call)
}
