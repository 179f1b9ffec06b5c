package server

import (
	"bytes"
	"net/netip"
	"net/url"
	"strings"

	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
	"ringlet/internal/api/poduid"
)

// AllocationService is the durable store behind the allocation routes. Its
// methods run concurrently, on the goroutines of the connections.
type AllocationService interface {
	// Allocate assigns an address to id. request is valid.
	Allocate(id string, request api.AllocationRequest, caller Caller) (api.Allocation, error)
	Release(id string, caller Caller) error
	GetAllocation(id string) (api.Allocation, error)
	ListAllocations() (api.AllocationList, error)
}

// AddAllocationRoutes registers the routes under api.AllocationsPath.
func (s *Server) AddAllocationRoutes(service AllocationService) {
	for method, handle := range map[string]func(*fasthttp.RequestCtx, AllocationService, string) error{
		fasthttp.MethodPut:    putAllocation,
		fasthttp.MethodGet:    getAllocation,
		fasthttp.MethodDelete: deleteAllocation,
	} {
		s.AddRoute(method, api.AllocationPrefix, func(request *fasthttp.RequestCtx) error {
			id, err := parseID(request.Request.Header.RequestURI()[len(api.AllocationPrefix):])
			if err != nil {
				return err
			}
			return handle(request, service, id)
		})
	}
	s.AddRoute(fasthttp.MethodGet, api.AllocationsPath, func(request *fasthttp.RequestCtx) error {
		list, err := service.ListAllocations()
		if err != nil {
			return err
		}
		return WriteJSON(request, list)
	})
}

func isAllocationTarget(target []byte) bool {
	return bytes.HasPrefix(target, []byte(api.AllocationPrefix))
}

func parseID(encoded []byte) (id string, err error) {
	if id = string(encoded); strings.Contains(id, "?") || strings.Contains(id, "#") {
		return "", api.NewError(api.InvalidRequest, "an allocation path takes no query or fragment; write \"?\" as %%3F and \"#\" as %%23 in an ID")
	}
	if id, err = url.PathUnescape(id); err != nil {
		return "", api.NewError(api.InvalidRequest, "the allocation ID is not percent-encoded: %v", err)
	}
	return id, api.ValidateID(id)
}

func isEmptyAddress(address *netip.Addr) bool { return address != nil && !address.IsValid() }

// putAllocation serves an api.AllocationRequest for id, which must be valid.
func putAllocation(request *fasthttp.RequestCtx, service AllocationService, id string) error {
	var body api.AllocationRequest
	if err := ReadJSON(request, &body); err != nil {
		return err
	}
	if isEmptyAddress(body.Address) || isEmptyAddress(body.IPv6Address) {
		return api.NewError(api.InvalidRequest, "\"address\" or \"ipv6_address\" is empty; omit it to request any address")
	}
	if err := body.Validate(); err != nil {
		return err
	}
	if podUID := request.Request.Header.Peek(poduid.Header); poduid.IsValid(string(podUID)) {
		body.PodUID = string(podUID)
	}
	body.IsTimed = len(request.Request.Header.Peek(api.TimingHeader)) > 0
	allocation, err := service.Allocate(id, body, GetCaller(request))
	if err != nil {
		return err
	}
	return WriteJSON(request, &allocation)
}

func getAllocation(request *fasthttp.RequestCtx, service AllocationService, id string) error {
	allocation, err := service.GetAllocation(id)
	if err != nil {
		return err
	}
	return WriteJSON(request, &allocation)
}

func deleteAllocation(request *fasthttp.RequestCtx, service AllocationService, id string) error {
	request.SetStatusCode(fasthttp.StatusNoContent)
	return service.Release(id, GetCaller(request))
}
