package daemon

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/VictoriaMetrics/metrics"

	"ringlet/internal/api"
	"ringlet/internal/protocol/node"
)

// lateThreshold is the promised latency of an allocation.
const lateThreshold = 10 * time.Millisecond

var labelEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

// requestMetrics counts local requests. It is safe for concurrent use.
type requestMetrics struct {
	set                       *metrics.Set
	duration                  *metrics.PrometheusHistogram
	late, waited              *metrics.Counter
	releases, releaseFailures *metrics.Counter
}

func newRequestMetrics() *requestMetrics {
	set := metrics.NewSet()
	m := &requestMetrics{
		set: set,
		duration: set.NewPrometheusHistogramExt("ringlet_allocation_duration_seconds",
			[]float64{0.00025, 0.0005, 0.001, 0.0025, 0.005, lateThreshold.Seconds(), 0.05, 0.25, 1, 2}),
		late:            set.NewCounter("ringlet_allocations_late_total"),
		waited:          set.NewCounter("ringlet_allocations_waited_total"),
		releases:        set.NewCounter("ringlet_releases_total"),
		releaseFailures: set.NewCounter("ringlet_release_failures_total"),
	}
	// Prometheus sees the first increment only of a series that starts at zero.
	for _, code := range []api.Code{api.InvalidRequest, api.AddressInUse, api.NoSpace, api.NotReady, api.StorageFailed} {
		m.getFailureCounter(code)
	}
	return m
}

func (m *requestMetrics) getFailureCounter(code api.Code) *metrics.Counter {
	return m.set.GetOrCreateCounter(formatSeries("ringlet_allocation_failures_total", "code", string(code)))
}

func (m *requestMetrics) recordAllocation(duration time.Duration, hasWaited bool, err error) {
	m.duration.Update(duration.Seconds())
	if err != nil {
		m.getFailureCounter(api.ConvertError(err).Code).Inc()
	}
	if err != nil || duration > lateThreshold {
		m.late.Inc()
	}
	if hasWaited {
		m.waited.Inc()
	}
}

func (m *requestMetrics) recordRelease(err error) {
	m.releases.Inc()
	if err != nil {
		m.releaseFailures.Inc()
	}
}

// writeMetrics writes all metrics in the Prometheus text format.
func (m *requestMetrics) writeMetrics(writer io.Writer, overview *api.Overview) {
	writeGauge := func(series string, value int) { metrics.WriteGaugeUint64(writer, series, uint64(value)) }
	writeGauge(formatSeries("ringlet_build_info", "version", overview.Version), 1)
	writeGauge(formatSeries("ringlet_state", "state", overview.State), 1)
	writeGauge("ringlet_serving", convertBool(overview.State == string(node.Serving)))
	writeGauge("ringlet_storage_failed", convertBool(overview.StorageError != ""))
	writeGauge("ringlet_owned_addresses", overview.OwnedCount)
	writeGauge("ringlet_free_addresses", overview.FreeCount)
	writeGauge("ringlet_allocated_addresses", overview.AllocationCount)
	writeGauge("ringlet_ring_ranges", overview.RangeCount)
	writeGauge("ringlet_members", overview.MemberCount)
	writeGauge("ringlet_neighbors", overview.NeighborCount)
	writeGauge("ringlet_conflicts", len(overview.Conflicts))
	refusalCount := 0
	for _, problem := range overview.PeerProblems {
		refusalCount += convertBool(problem.IsRefusal)
	}
	writeGauge("ringlet_refused_peers", refusalCount)

	writeSiteGauges := func(name string, getValue func(api.Site) int) {
		for _, site := range overview.Sites {
			writeGauge(formatSeries(name, "site", site.Name), getValue(site))
		}
	}
	writeSiteGauges("ringlet_site_members", func(site api.Site) int { return site.MemberCount })
	writeSiteGauges("ringlet_site_unreachable_members", func(site api.Site) int { return site.UnreachableCount })
	writeSiteGauges("ringlet_site_owned_addresses", func(site api.Site) int { return site.OwnedCount })
	writeSiteGauges("ringlet_site_free_addresses", func(site api.Site) int { return site.FreeEstimate })
	writeSiteGauges("ringlet_site_stranded_addresses", func(site api.Site) int { return site.StrandedCount })

	metrics.WriteCounterUint64(writer, "ringlet_peer_sent_bytes_total", overview.BytesSent)
	metrics.WriteCounterUint64(writer, "ringlet_peer_received_bytes_total", overview.BytesReceived)
	writeCounters(writer, "ringlet_site_sent_bytes_total", "site", overview.BytesSentBySite)
	writeCounters(writer, "ringlet_events_total", "event", overview.Counters)
	m.set.WritePrometheus(writer)
	metrics.WriteProcMetrics(writer)
}

func writeCounters(writer io.Writer, name, label string, values map[string]uint64) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		metrics.WriteCounterUint64(writer, formatSeries(name, label, key), values[key])
	}
}

func formatSeries(name, label, value string) string {
	return fmt.Sprintf(`%s{%s="%s"}`, name, label, labelEscaper.Replace(value))
}

func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}
