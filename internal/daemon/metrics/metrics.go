// Package metrics exports Prometheus metrics. Every name gets the prefix "ringlet_".
//
// A value that is in the host's overview needs one declaration in overview.go:
//
//	var _ = defineGauge("members", "Hosts in the cluster.", func(o *api.Overview) int { return o.MemberCount })
//
// Code outside the event loop counts in a collector of the daemon's Registry.
//
// The package writes the HELP and TYPE lines itself, because its library has no
// help texts, and the Prometheus client costs 4 MB of resident memory (journal/metrics.md).
package metrics

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/VictoriaMetrics/metrics"

	"ringlet/internal/api"
)

const prefix = "ringlet_"

// The collectors of a Registry. They are safe for concurrent use.
type (
	Counter   = metrics.Counter
	Histogram = metrics.PrometheusHistogram
)

// Definition is one metric with its help text.
type Definition struct {
	name, kind, help string
	writeSamples     func(io.Writer, *api.Overview)
}

// definitions changes only during package initialization.
var definitions []*Definition

type number interface{ ~int | ~uint64 | ~float64 }

// defineGauge defines a gauge without labels.
func defineGauge[N number](name, help string, getValue func(*api.Overview) N) *Definition {
	return defineScalar("gauge", prefix+name, help, getValue)
}

// defineFlag defines a gauge that is 1 while isSet reports true, and otherwise 0.
func defineFlag(name, help string, isSet func(*api.Overview) bool) *Definition {
	return defineGauge(name, help, func(overview *api.Overview) int {
		if isSet(overview) {
			return 1
		}
		return 0
	})
}

// defineCounter defines a counter without labels. name must end in "_total".
func defineCounter[N number](name, help string, getValue func(*api.Overview) N) *Definition {
	return defineScalar("counter", prefix+name, help, getValue)
}

// defineLabeledGauge defines a gauge with one sample per value of label.
func defineLabeledGauge[N number](name, help, label string, getValues func(*api.Overview) map[string]N) *Definition {
	return defineVector("gauge", prefix+name, help, label, getValues)
}

// defineLabeledCounter defines a counter with one sample per value of label.
func defineLabeledCounter[N number](name, help, label string, getValues func(*api.Overview) map[string]N) *Definition {
	return defineVector("counter", prefix+name, help, label, getValues)
}

func defineScalar[N number](kind, name, help string, getValue func(*api.Overview) N) *Definition {
	return addDefinition(&Definition{name, kind, help, func(writer io.Writer, overview *api.Overview) {
		fmt.Fprintln(writer, name, getValue(overview))
	}})
}

func defineVector[N number](kind, name, help, label string, getValues func(*api.Overview) map[string]N) *Definition {
	return addDefinition(&Definition{name, kind, help, func(writer io.Writer, overview *api.Overview) {
		values := getValues(overview)
		for _, labelValue := range slices.Sorted(maps.Keys(values)) {
			fmt.Fprintln(writer, formatSeries(name, label, labelValue), values[labelValue])
		}
	}})
}

func addDefinition(definition *Definition) *Definition {
	definitions = append(definitions, definition)
	return definition
}

var labelEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

func formatSeries(name, label, value string) string {
	return fmt.Sprintf(`%s{%s="%s"}`, name, label, labelEscaper.Replace(value))
}

// Registry holds the collectors of one daemon. Its zero value is empty, and it is safe for concurrent use.
type Registry struct {
	mutex       sync.Mutex
	definitions []*Definition
}

// NewCounter registers a counter. name must end in "_total".
func (r *Registry) NewCounter(name, help string) *Counter {
	return r.registerFamily("counter", name, help).NewCounter(prefix + name)
}

// NewLabeledCounter registers a counter with one label, and returns its series by label value.
func (r *Registry) NewLabeledCounter(name, help, label string) (getCounter func(labelValue string) *Counter) {
	set := r.registerFamily("counter", name, help)
	return func(labelValue string) *Counter {
		return set.GetOrCreateCounter(formatSeries(prefix+name, label, labelValue))
	}
}

// NewHistogram registers a histogram with the given upper bounds.
func (r *Registry) NewHistogram(name, help string, buckets ...float64) *Histogram {
	return r.registerFamily("histogram", name, help).NewPrometheusHistogramExt(prefix+name, buckets)
}

func (r *Registry) registerFamily(kind, name, help string) *metrics.Set {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	set := metrics.NewSet()
	r.definitions = append(r.definitions, &Definition{prefix + name, kind, help, func(writer io.Writer, _ *api.Overview) { set.WritePrometheus(writer) }})
	return set
}

// WriteText writes the defined metrics of overview, and the collectors, in the Prometheus text format.
func (r *Registry) WriteText(writer io.Writer, overview *api.Overview) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, definition := range slices.Concat(definitions, r.definitions) {
		fmt.Fprintf(writer, "# HELP %[1]s %[2]s\n# TYPE %[1]s %[3]s\n", definition.name, definition.help, definition.kind)
		definition.writeSamples(writer, overview)
	}
}
