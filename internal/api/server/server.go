// Package server is the HTTP layer of the daemon: sockets, limits, routing
// and JSON encoding.
package server

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"ringlet/internal/api"
)

const (
	// transferTimeout limits the time to read one request or to write one reply.
	transferTimeout = 30 * time.Second
	idleTimeout     = 10 * time.Minute
	// shutdownTimeout exceeds the deadline of an allocation.
	shutdownTimeout = 2500 * time.Millisecond
	// writeBufferBytes holds the whole reply to a typical allocation.
	writeBufferBytes = 1024
)

// Handler serves one request. An error becomes the reply, by api.ConvertError.
type Handler func(request *fasthttp.RequestCtx) error

// Server routes requests. All routes must be added before Serve.
type Server struct {
	http fasthttp.Server
	// routes is indexed by path, then by method.
	routes             map[string]map[string]Handler
	maxConnectionCount int
	largeBodyPaths     []string
	largeBodies        *semaphore.Weighted
}

// New returns a server without routes that accepts up to maxConnectionCount connections.
func New(logger *slog.Logger, maxConnectionCount int) *Server {
	s := &Server{routes: make(map[string]map[string]Handler), maxConnectionCount: maxConnectionCount, largeBodies: semaphore.NewWeighted(maxLargeBodyCount)}
	s.http = fasthttp.Server{
		Handler:                      s.serveRequest,
		ErrorHandler:                 reportMalformedRequest,
		Logger:                       slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ReadBufferSize:               api.MaxHeaderBytes,
		WriteBufferSize:              writeBufferBytes,
		ReadTimeout:                  transferTimeout,
		WriteTimeout:                 transferTimeout,
		IdleTimeout:                  idleTimeout,
		NoDefaultServerHeader:        true,
		NoDefaultDate:                true, // The Date header needs a goroutine that wakes every second.
		NoDefaultContentType:         true,
		DisablePreParseMultipartForm: true,
		CloseOnShutdown:              true,
		StreamRequestBody:            true,
		MaxRequestBodySize:           maxSmallBodyBytes, // With streaming, this limits only the read-ahead.
	}
	return s
}

// AddRoute registers handler for an exact path, which may be followed by a query.
func (s *Server) AddRoute(method, path string, handler Handler) {
	if s.routes[path] == nil {
		s.routes[path] = make(map[string]Handler)
	}
	s.routes[path][method] = handler
}

// Serve handles the connections of listener until Shutdown.
func (s *Server) Serve(listener net.Listener) error {
	return s.http.Serve(limitedListener{listener, s})
}

// Shutdown closes the listeners and waits up to shutdownTimeout for running requests.
func (s *Server) Shutdown() error {
	deadline, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	return s.http.ShutdownWithContext(deadline)
}

func (s *Server) serveRequest(request *fasthttp.RequestCtx) {
	// The raw target is used because normalization would map distinct IDs, such
	// as "a//b" and "a/b", to one allocation.
	path, _, _ := bytes.Cut(request.Request.Header.RequestURI(), []byte("?"))
	if isAllocationTarget(path) {
		path = path[:len(api.AllocationPrefix)]
	}
	handlers := s.routes[string(path)]
	handler := handlers[string(request.Method())]
	switch {
	case handlers == nil:
		writeError(&request.Response, api.NewError(api.NotFound, "unknown path %q", path))
	case handler == nil:
		writeError(&request.Response, api.NewError(api.InvalidRequest, "path %q does not support method %q", path, request.Method()))
	default:
		if err := s.serveWithBody(request, path, handler); err != nil {
			writeError(&request.Response, api.ConvertError(err))
		}
	}
}

func reportMalformedRequest(request *fasthttp.RequestCtx, err error) {
	failure := api.NewError(api.InvalidRequest, "malformed HTTP request: %.200v", err)
	if _, isTooLong := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLong {
		failure = api.NewError(api.InvalidRequest, "the request line and headers exceed %d bytes; an allocation ID has at most %d bytes",
			api.MaxHeaderBytes, api.MaxIDBytes)
	}
	writeError(&request.Response, failure)
}
