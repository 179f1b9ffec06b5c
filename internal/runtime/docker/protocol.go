package docker

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

const maxRequestBytes = 64 << 10

// request has the fields of every method's request.
type request struct {
	Pool, SubPool   string
	V6              bool
	PoolID, Address string
	Options         map[string]string
	// isDisconnected reports whether Docker has stopped waiting for the response.
	isDisconnected func() bool
}

type response map[string]any

// method handles one call of Docker's plugin protocol.
type method func(call request) (response, error)

// NewHandler returns the handler of the plugin protocol. It uses net/http,
// because fasthttp refuses the empty Host header that Docker 20.10 sends.
func (d *Driver) NewHandler() http.Handler {
	router := http.NewServeMux()
	for name, handler := range d.listMethods() {
		router.Handle("POST /"+name, handler)
	}
	return http.MaxBytesHandler(router, maxRequestBytes)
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

func (m method) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	writer.Header().Set("Content-Type", "application/vnd.docker.plugins.v1.2+json")
	reply, err := m.decodeAndCall(httpRequest)
	if err != nil {
		// Docker's plugin client reads Err, and its IPAM client reads Error.
		reply = response{"Err": err.Error(), "Error": err.Error()}
		writer.WriteHeader(http.StatusInternalServerError)
	}
	_ = json.NewEncoder(writer).Encode(reply) // It fails only if Docker has disconnected.
}

func (m method) decodeAndCall(httpRequest *http.Request) (response, error) {
	call := request{isDisconnected: func() bool { return httpRequest.Context().Err() != nil }}
	if err := json.NewDecoder(httpRequest.Body).Decode(&call); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("malformed request: %w", err)
	}
	return m(call)
}
