package server

import (
	"runtime/pprof"
	"time"

	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
)

const maxProfileSeconds = 300

// ServeProfile replies with the pprof profile that the query parameter "name" selects.
func ServeProfile(request *fasthttp.RequestCtx) error {
	name := string(request.QueryArgs().Peek("name"))
	if profile := pprof.Lookup(name); profile != nil {
		return profile.WriteTo(request, 0)
	}
	if name != "cpu" {
		return api.NewError(api.InvalidRequest, "unknown profile name %q; use cpu, heap, allocs or goroutine", name)
	}
	seconds := request.QueryArgs().GetUintOrZero("seconds")
	if seconds < 1 || seconds > maxProfileSeconds {
		return api.NewError(api.InvalidRequest, "a cpu profile needs the query parameter \"seconds\", from 1 to %d", maxProfileSeconds)
	}
	if err := pprof.StartCPUProfile(request); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	select {
	case <-time.After(time.Duration(seconds) * time.Second):
	case <-request.Done():
	}
	return nil
}
