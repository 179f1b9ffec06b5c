package server

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
)

type connectionKey struct{}

// startStandardServer is Start with net/http. Allocations and releases use nothing of
// fasthttp. The other routes still pass through their fasthttp handlers.
func (s *Server) startStandardServer(listener net.Listener) (stop func()) {
	standard := &http.Server{
		Handler: http.HandlerFunc(s.serveStandardRequest), MaxHeaderBytes: api.MaxHeaderBytes,
		ReadTimeout: transferTimeout, WriteTimeout: transferTimeout, IdleTimeout: idleTimeout,
		ConnContext: func(ctx context.Context, accepted net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, accepted)
		},
	}
	go func() {
		_ = standard.Serve(&limitedListener{Listener: listener, server: s, poller: newSocketPoller(listener)})
	}()
	return func() {
		deadline, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		_ = standard.Shutdown(deadline)
	}
}

func (s *Server) serveStandardRequest(writer http.ResponseWriter, request *http.Request) {
	current := request.Context().Value(connectionKey{}).(*connection)
	writer.Header()["Date"] = nil
	encodedID, isAllocation := strings.CutPrefix(request.RequestURI, api.AllocationPrefix)
	if isChange := request.Method == http.MethodPut || request.Method == http.MethodDelete; !isAllocation || !isChange {
		s.forwardRequest(writer, request, current)
		return
	}
	if !current.beginRequest() {
		return
	}
	defer current.endRequest(0)
	current.queueTime = s.connections.clock.beginRequest() - current.arrival
	defer s.connections.clock.endRequest()
	if err := s.changeAllocation(writer, request, encodedID, Caller{current}); err != nil {
		failure := api.ConvertError(err)
		writer.WriteHeader(getHTTPStatus(failure.Code))
		_ = json.NewEncoder(writer).Encode(failure)
	}
}

func (s *Server) changeAllocation(writer http.ResponseWriter, request *http.Request, encodedID string, caller Caller) error {
	id, err := parseID([]byte(encodedID))
	if err != nil {
		return err
	}
	if request.Method == http.MethodDelete {
		if err = s.allocations.Release(id, caller); err == nil {
			writer.WriteHeader(http.StatusNoContent)
		}
		return err
	}
	var body api.AllocationRequest
	if request.ContentLength != 0 {
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxSmallBodyBytes))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&body); err != nil {
			return api.NewError(api.InvalidRequest, "invalid JSON body: %.300v", err)
		}
	}
	if err := body.Validate(); err != nil {
		return err
	}
	allocation, err := s.allocations.Allocate(id, body, caller)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", jsonContentType)
	return json.NewEncoder(writer).Encode(&allocation)
}

func (s *Server) forwardRequest(writer http.ResponseWriter, request *http.Request, current *connection) {
	var exchange fasthttp.RequestCtx
	exchange.Init2(current, s.http.Logger, false)
	body, _ := io.ReadAll(io.LimitReader(request.Body, api.MaxBodyBytes))
	exchange.Request.Header.SetMethod(request.Method)
	exchange.Request.Header.SetRequestURI(request.RequestURI)
	exchange.Request.Header.SetContentLength(len(body))
	exchange.Request.SetBodyRaw(body)
	s.serveRequest(&exchange)
	writer.WriteHeader(exchange.Response.StatusCode())
	_ = exchange.Response.BodyWriteTo(writer)
}
