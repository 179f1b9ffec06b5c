package server

import (
	"bytes"
	"io"
	"slices"

	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
)

const (
	// maxSmallBodyBytes limits the body on a path that does not allow large ones.
	maxSmallBodyBytes = api.MaxAllocationBodyBytes
	// maxLargeBodyCount limits the running requests whose body exceeds maxSmallBodyBytes.
	maxLargeBodyCount = 2
)

// AllowLargeBodies raises the body limit of paths to api.MaxBodyBytes.
func (s *Server) AllowLargeBodies(paths ...string) {
	s.largeBodyPaths = append(s.largeBodyPaths, paths...)
}

// serveWithBody reads the streamed body within the limits of path, and then calls handler.
func (s *Server) serveWithBody(request *fasthttp.RequestCtx, path []byte, handler Handler) error {
	length := request.Request.Header.ContentLength() // Negative for a chunked body.
	stream := request.RequestBodyStream()
	if stream == nil || length == 0 {
		return s.runHandler(request, path, handler)
	}
	maxBytes := maxSmallBodyBytes
	if slices.Contains(s.largeBodyPaths, string(path)) {
		maxBytes = api.MaxBodyBytes
	}
	body, err := io.ReadAll(io.LimitReader(stream, maxSmallBodyBytes+1))
	if err == nil && len(body) > maxSmallBodyBytes && max(length, len(body)) <= maxBytes {
		if !s.largeBodies.TryAcquire(1) {
			request.SetConnectionClose()
			return api.NewError(api.NotReady, "the daemon has reached its limit of %d concurrent bodies over %d bytes; retry shortly",
				maxLargeBodyCount, maxSmallBodyBytes)
		}
		defer s.largeBodies.Release(1)
		body, err = io.ReadAll(io.LimitReader(io.MultiReader(bytes.NewReader(body), stream), int64(maxBytes)+1))
	}
	if max(length, len(body)) > maxBytes {
		request.SetConnectionClose()
		return api.NewError(api.InvalidRequest, "the body is too large; the limit of path %q is %d bytes", path, maxBytes)
	}
	if err == nil && len(body) < length {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		request.SetConnectionClose()
		return convertReadError("body", err)
	}
	// Unlike fasthttp's own buffer, a raw body is not retained by an idle connection.
	request.Request.SetBodyRaw(body)
	return s.runHandler(request, path, handler)
}
