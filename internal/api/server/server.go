// Package server is the HTTP layer of the daemon: sockets, limits, routing
// and JSON encoding.
package server

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"ringlet/internal/api"
	"ringlet/internal/api/sendtime"
)

const (
	// transferTimeout limits the time to read one request or to write one reply.
	transferTimeout = 30 * time.Second
	idleTimeout     = 10 * time.Minute
	// shutdownTimeout exceeds the deadline of an allocation.
	shutdownTimeout = 2500 * time.Millisecond
	// writeBufferBytes holds the whole reply to a typical allocation.
	writeBufferBytes = 1024
	// maxQueryCount limits the running GET requests whose reply may be large. Others
	// wait for up to api.RequestTimeout.
	maxQueryCount = 16
)

// Handler serves one request. An error becomes the reply, by api.ConvertError.
type Handler func(request *fasthttp.RequestCtx) error

// Server routes requests. All routes must be added before Start.
type Server struct {
	http   fasthttp.Server
	logger *slog.Logger
	// routes is indexed by path, then by method.
	routes           map[string]map[string]Handler
	connections      *connectionTable
	acceptsEmptyHost bool
	longQueryPaths   []string
	queries          *semaphore.Weighted
	largeBodyPaths   []string
	largeBodies      *semaphore.Weighted
}

// New returns a server without routes that accepts up to maxConnectionCount connections.
func New(logger *slog.Logger, maxConnectionCount int) *Server {
	s := &Server{
		logger: logger, routes: make(map[string]map[string]Handler), connections: newConnectionTable(maxConnectionCount),
		largeBodies: semaphore.NewWeighted(maxLargeBodyCount), queries: semaphore.NewWeighted(maxQueryCount),
	}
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

// AllowLongQueries exempts GET requests that wait for an event from maxQueryCount.
func (s *Server) AllowLongQueries(paths ...string) {
	s.longQueryPaths = append(s.longQueryPaths, paths...)
}

// Start serves the connections of listener. The returned function closes it, and
// waits up to shutdownTimeout for running requests.
func (s *Server) Start(listener net.Listener) (stop func()) {
	result := make(chan error, 1)
	lifetime, stopClock := context.WithCancel(context.Background())
	go s.connections.clock.readWhileIdle(lifetime)
	go func() {
		result <- s.http.Serve(&limitedListener{Listener: listener, server: s, poller: newSocketPoller(listener)})
	}()
	return func() {
		stopClock()
		deadline, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		shutdownErr := s.http.ShutdownWithContext(deadline)
		_ = listener.Close() // Shutdown does not know a listener that Serve has yet to register.
		if err := errors.Join(shutdownErr, <-result); err != nil {
			s.logger.Warn("the server did not stop cleanly", "address", listener.Addr().String(), "error", err)
		}
	}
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

// runHandler serves a request that has been read completely.
func (s *Server) runHandler(request *fasthttp.RequestCtx, path []byte, handler Handler) error {
	current := request.Conn().(*connection)
	if !current.beginRequest() {
		return net.ErrClosed
	}
	defer func() { current.endRequest(detachLargeBody(&request.Response)) }()
	if !request.IsGet() {
		current.queueTime = sendtime.MeasureAge(request.Request.Header.Peek(sendtime.Header))
		s.connections.clock.beginRequest()
		defer s.connections.clock.endRequest()
	} else if !isAllocationTarget(path) && !slices.Contains(s.longQueryPaths, string(path)) {
		ctx, cancel := context.WithTimeout(context.Background(), api.RequestTimeout)
		defer cancel()
		if s.queries.Acquire(ctx, 1) != nil {
			return api.NewError(api.NotReady, "the daemon has reached its limit of %d concurrent queries; retry shortly", maxQueryCount)
		}
		defer s.queries.Release(1)
	}
	return handler(request)
}

// detachLargeBody returns the memory that response holds. It takes a large buffer
// from fasthttp, which would keep it for as long as the connection.
func detachLargeBody(response *fasthttp.Response) (byteCount int) {
	if response.IsBodyStream() {
		return streamedReplyBytes
	}
	if len(response.Body()) <= maxSmallReplyBytes {
		return 0
	}
	body := response.SwapBody(nil)
	response.SetBodyRaw(body)
	return cap(body)
}

// convertReadError describes the failure to read part of a request. A timeout says nothing about its validity.
func convertReadError(part string, err error) *api.Error {
	if timeout, isNetworkError := errors.AsType[net.Error](err); isNetworkError && timeout.Timeout() {
		return api.NewError(api.NotReady, "the HTTP %s was not read within %s, and has had no effect; retry on a new connection",
			part, transferTimeout)
	}
	return api.NewError(api.InvalidRequest, "malformed HTTP %s: %.200v", part, err)
}

func reportMalformedRequest(request *fasthttp.RequestCtx, err error) {
	failure := convertReadError("request", err)
	if _, isTooLong := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLong {
		failure = api.NewError(api.InvalidRequest, "the request line and headers exceed %d bytes; an allocation ID has at most %d bytes",
			api.MaxHeaderBytes, api.MaxIDBytes)
	}
	writeError(&request.Response, failure)
}
