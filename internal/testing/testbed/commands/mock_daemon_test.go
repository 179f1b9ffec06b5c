package commands

import (
	"encoding/json"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/valyala/fasthttp"

	"ringlet/internal/testing/testbed/localapi"
)

// The test executable doubles as a mock of `ringlet`, with a defect that the
// environment selects. Host N of 10.32.0.0/22 statically owns 10.32.N.0/24.
const (
	defectVariable = "MOCK_DEFECT"
	mockHostCount  = 4
)

type mockDaemon struct {
	index     int
	defect    string
	statePath string
	mutex     sync.Mutex
	addresses map[string]netip.Addr
}

func runMockDaemon(arguments []string) error {
	flags := map[string]string{}
	for _, argument := range arguments {
		name, value, _ := strings.Cut(argument, "=")
		flags[name] = value
	}
	index, err := strconv.Atoi(strings.TrimPrefix(flags["--name"], "h"))
	if err != nil {
		return err
	}
	for _, directory := range []string{flags["--data-dir"], flags["--runtime-dir"]} {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
	}
	daemon := &mockDaemon{index: index, defect: os.Getenv(defectVariable), statePath: filepath.Join(flags["--data-dir"], "state"), addresses: map[string]netip.Addr{}}
	if saved, err := os.ReadFile(daemon.statePath); err == nil && daemon.defect != "no-persistence" {
		if err := json.Unmarshal(saved, &daemon.addresses); err != nil {
			return err
		}
	}
	socketPath := filepath.Join(flags["--runtime-dir"], "ringlet.sock")
	_ = os.Remove(socketPath)
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		return err
	}
	return fasthttp.Serve(listener, func(ctx *fasthttp.RequestCtx) {
		daemon.mutex.Lock()
		defer daemon.mutex.Unlock()
		status, body := daemon.handleRequest(string(ctx.Method()), string(ctx.Path()))
		if !ctx.IsGet() {
			state, _ := json.Marshal(daemon.addresses)
			_ = os.WriteFile(daemon.statePath+".tmp", state, 0o600)
			_ = os.Rename(daemon.statePath+".tmp", daemon.statePath)
		}
		ctx.SetStatusCode(status)
		_ = json.NewEncoder(ctx).Encode(body)
	})
}

func buildMockAddress(hostIndex, offset int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 32, byte(hostIndex), byte(offset)})
}

func (d *mockDaemon) handleRequest(method, path string) (status int, body any) {
	id := strings.TrimPrefix(path, "/v1/allocations/")
	switch {
	case path == "/v1/status":
		return fasthttp.StatusOK, localapi.Status{State: "serving", HostID: strconv.Itoa(d.index), RingDigest: "static", RangeCount: mockHostCount, OwnedCount: 256, FreeCount: 250 - len(d.addresses)}
	case path == "/v1/ring":
		var ranges []localapi.Range
		for index := range mockHostCount {
			ranges = append(ranges, localapi.Range{First: buildMockAddress(index, 0), Last: buildMockAddress(index, 255), Owner: strconv.Itoa(index)})
		}
		return fasthttp.StatusOK, map[string]any{"ranges": ranges}
	case method == fasthttp.MethodGet:
		var allocations []localapi.Allocation
		for id, address := range d.addresses {
			allocations = append(allocations, localapi.Allocation{ID: id, Address: address})
		}
		return fasthttp.StatusOK, map[string]any{"allocations": allocations}
	case method == fasthttp.MethodDelete:
		if d.defect != "ignored-release" {
			delete(d.addresses, id)
		}
		return fasthttp.StatusNoContent, nil
	}
	if _, exists := d.addresses[id]; !exists {
		d.addresses[id] = d.findFreeAddress()
	}
	return fasthttp.StatusOK, localapi.Allocation{ID: id, Address: d.addresses[id]}
}

func (d *mockDaemon) findFreeAddress() netip.Addr {
	isUsed := map[netip.Addr]bool{}
	for _, address := range d.addresses {
		isUsed[address] = true
	}
	address := buildMockAddress(d.index, 2)
	if d.defect == "shared-range" {
		address = buildMockAddress(0, 2)
	}
	for isUsed[address] {
		address = address.Next()
	}
	return address
}
