package metrics

import (
	"time"

	"ringlet/internal/api"
	"ringlet/internal/runtime/savedstate"
)

// Requests counts local requests. It is safe for concurrent use.
type Requests struct {
	*Registry
	duration                  *Histogram
	getFailureCounter         func(code string) *Counter
	late, waited, SlowSyncs   *Counter
	releases, releaseFailures *Counter
	DroppedHistoryLines       *Counter
}

// NewRequests returns the collectors in a new Registry.
func NewRequests() *Requests {
	registry := new(Registry)
	m := &Requests{
		Registry: registry,
		duration: registry.NewHistogram("allocation_duration_seconds", "Time from sending an allocation request to its durable result.",
			0.00025, 0.0005, 0.001, 0.0025, 0.005, savedstate.LateThreshold.Seconds(), 0.05, 0.25, 1, 2),
		getFailureCounter:   registry.NewLabeledCounter("allocation_failures_total", "Failed allocation requests, by error code.", "code"),
		late:                registry.NewCounter("allocations_late_total", "Allocation requests that failed or took over 10 ms."),
		waited:              registry.NewCounter("allocations_waited_total", "Allocations that waited for admission or for a peer."),
		SlowSyncs:           registry.NewCounter("requests_delayed_by_disk_total", "Local requests that waited over 10 ms for the disk of the data directory."),
		releases:            registry.NewCounter("releases_total", "Release requests."),
		releaseFailures:     registry.NewCounter("release_failures_total", "Release requests that failed."),
		DroppedHistoryLines: registry.NewCounter("allocation_log_dropped_total", "Log lines about allocations and releases that were lost."),
	}
	// Prometheus sees the first increment only of a series that starts at zero.
	for _, code := range []api.Code{api.InvalidRequest, api.AddressInUse, api.NoSpace, api.NotReady, api.StorageFailed} {
		m.getFailureCounter(string(code))
	}
	return m
}

// RecordAllocation counts an allocation request. err, unless nil, must have its API code.
func (m *Requests) RecordAllocation(duration time.Duration, hasWaited bool, err error) {
	m.duration.Update(duration.Seconds())
	if err != nil {
		m.getFailureCounter(string(api.ConvertError(err).Code)).Inc()
	}
	if err != nil || duration > savedstate.LateThreshold {
		m.late.Inc()
	}
	if hasWaited {
		m.waited.Inc()
	}
}

// RecordRelease counts a release request.
func (m *Requests) RecordRelease(err error) {
	m.releases.Inc()
	if err != nil {
		m.releaseFailures.Inc()
	}
}
