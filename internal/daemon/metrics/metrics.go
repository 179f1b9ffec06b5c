// Package metrics exports Prometheus metrics. Every name gets the prefix "ringlet_".
//
// A value that is in the host's overview needs one package-level declaration:
//
//	var _ = metrics.DefineGauge("members", "Hosts in the cluster.", func(o *api.Overview) int { return o.MemberCount })
//
// Code outside the event loop counts in a collector of the daemon's Registry.
package metrics

import (
	"io"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"

	"ringlet/internal/api"
)

const namespace = "ringlet"

// Definition is a metric whose samples come from the overview of each scrape.
type Definition struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	listSamples func(overview *api.Overview, emit func(value float64, labelValues ...string))
}

// definitions changes only during package initialization.
var definitions []*Definition

type number interface{ ~int | ~uint64 | ~float64 }

// DefineGauge defines a gauge without labels.
func DefineGauge[N number](name, help string, getValue func(*api.Overview) N) *Definition {
	return defineScalar(prometheus.GaugeValue, name, help, getValue)
}

// DefineFlag defines a gauge that is 1 while isSet reports true, and otherwise 0.
func DefineFlag(name, help string, isSet func(*api.Overview) bool) *Definition {
	return DefineGauge(name, help, func(overview *api.Overview) int {
		if isSet(overview) {
			return 1
		}
		return 0
	})
}

// DefineCounter defines a counter without labels. name must end in "_total".
func DefineCounter[N number](name, help string, getValue func(*api.Overview) N) *Definition {
	return defineScalar(prometheus.CounterValue, name, help, getValue)
}

// DefineLabeledGauge defines a gauge with one sample per value of label.
func DefineLabeledGauge[N number](name, help, label string, getValues func(*api.Overview) map[string]N) *Definition {
	return defineVector(prometheus.GaugeValue, name, help, label, getValues)
}

// DefineLabeledCounter defines a counter with one sample per value of label.
func DefineLabeledCounter[N number](name, help, label string, getValues func(*api.Overview) map[string]N) *Definition {
	return defineVector(prometheus.CounterValue, name, help, label, getValues)
}

func defineScalar[N number](valueType prometheus.ValueType, name, help string, getValue func(*api.Overview) N) *Definition {
	return define(valueType, name, help, nil, func(overview *api.Overview, emit func(float64, ...string)) {
		emit(float64(getValue(overview)))
	})
}

func defineVector[N number](valueType prometheus.ValueType, name, help, label string, getValues func(*api.Overview) map[string]N) *Definition {
	return define(valueType, name, help, []string{label}, func(overview *api.Overview, emit func(float64, ...string)) {
		for labelValue, value := range getValues(overview) {
			emit(float64(value), labelValue)
		}
	})
}

func define(valueType prometheus.ValueType, name, help string, labels []string, listSamples func(*api.Overview, func(float64, ...string))) *Definition {
	definition := &Definition{prometheus.NewDesc(prometheus.BuildFQName(namespace, "", name), help, labels, nil), valueType, listSamples}
	definitions = append(definitions, definition)
	return definition
}

// Registry holds the collectors of one daemon. It is safe for concurrent use.
type Registry struct{ collectors *prometheus.Registry }

// NewRegistry returns a registry that has the standard process metrics.
func NewRegistry() *Registry {
	registry := &Registry{prometheus.NewRegistry()}
	//nolint:staticcheck // Its replacement, package collectors, links database/sql and expvar.
	register(registry, prometheus.NewProcessCollector(prometheus.ProcessCollectorOpts{}))
	return registry
}

// NewCounter registers a counter. name must end in "_total".
func (r *Registry) NewCounter(name, help string) prometheus.Counter {
	return register(r, prometheus.NewCounter(prometheus.CounterOpts{Namespace: namespace, Name: name, Help: help}))
}

// NewLabeledCounter registers a counter with one label.
func (r *Registry) NewLabeledCounter(name, help, label string) *prometheus.CounterVec {
	return register(r, prometheus.NewCounterVec(prometheus.CounterOpts{Namespace: namespace, Name: name, Help: help}, []string{label}))
}

// NewGauge registers a gauge.
func (r *Registry) NewGauge(name, help string) prometheus.Gauge {
	return register(r, prometheus.NewGauge(prometheus.GaugeOpts{Namespace: namespace, Name: name, Help: help}))
}

// NewHistogram registers a histogram with the given upper bounds.
func (r *Registry) NewHistogram(name, help string, buckets ...float64) prometheus.Histogram {
	return register(r, prometheus.NewHistogram(prometheus.HistogramOpts{Namespace: namespace, Name: name, Help: help, Buckets: buckets}))
}

func register[C prometheus.Collector](registry *Registry, collector C) C {
	registry.collectors.MustRegister(collector)
	return collector
}

// WriteText writes the collectors, and the defined metrics of overview, in the Prometheus text format.
func (r *Registry) WriteText(writer io.Writer, overview *api.Overview) error {
	scrape := prometheus.NewRegistry()
	scrape.MustRegister(overviewCollector{overview})
	families, err := prometheus.Gatherers{r.collectors, scrape}.Gather()
	if err != nil {
		return err
	}
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(writer, family); err != nil {
			return err
		}
	}
	return nil
}

type overviewCollector struct{ overview *api.Overview }

// Describe sends nothing, which makes the collector an unchecked one.
func (overviewCollector) Describe(chan<- *prometheus.Desc) {}

func (c overviewCollector) Collect(samples chan<- prometheus.Metric) {
	for _, definition := range definitions {
		definition.listSamples(c.overview, func(value float64, labelValues ...string) {
			sample, err := prometheus.NewConstMetric(definition.description, definition.valueType, value, labelValues...)
			if err != nil {
				sample = prometheus.NewInvalidMetric(definition.description, err)
			}
			samples <- sample
		})
	}
}
