package docker

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/valyala/fasthttp"
)

var errUnknownMethod = errors.New("unknown plugin method")

// request has the fields of every method's request.
type request struct {
	Pool, SubPool   string
	V6              bool
	PoolID, Address string
	Options         map[string]string
}

type response map[string]any

// HandleRequest serves one call of Docker's plugin protocol.
func (d *Driver) HandleRequest(ctx *fasthttp.RequestCtx) {
	reply, err := d.callMethod(string(ctx.Path()), ctx.PostBody())
	if err != nil {
		// Docker's plugin client reads Err, and its IPAM client reads Error.
		reply = response{"Err": err.Error(), "Error": err.Error()}
		ctx.SetStatusCode(fasthttp.StatusInternalServerError)
	}
	if errors.Is(err, errUnknownMethod) {
		ctx.SetStatusCode(fasthttp.StatusNotFound)
	}
	ctx.SetContentType("application/vnd.docker.plugins.v1.2+json")
	if err := json.NewEncoder(ctx).Encode(reply); err != nil {
		ctx.Error(err.Error(), fasthttp.StatusInternalServerError)
	}
}

func (d *Driver) callMethod(method string, body []byte) (response, error) {
	var call request
	if len(bytes.TrimSpace(body)) > 0 {
		if err := json.Unmarshal(body, &call); err != nil {
			return nil, fmt.Errorf("malformed request for %q: %w", method, err)
		}
	}
	switch method {
	case "/Plugin.Activate":
		return response{"Implements": []string{"IpamDriver"}}, nil
	case "/IpamDriver.GetCapabilities":
		return response{"RequiresMACAddress": true, "RequiresRequestReplay": true}, nil
	case "/IpamDriver.GetDefaultAddressSpaces":
		return response{"LocalDefaultAddressSpace": addressSpace, "GlobalDefaultAddressSpace": addressSpace}, nil
	case "/IpamDriver.RequestPool":
		return d.requestPool(call)
	case "/IpamDriver.ReleasePool":
		return d.releasePool(), nil
	case "/IpamDriver.RequestAddress":
		return d.requestAddress(call)
	case "/IpamDriver.ReleaseAddress":
		return d.releaseAddress(call)
	default:
		return nil, fmt.Errorf("%w %q", errUnknownMethod, method)
	}
}
