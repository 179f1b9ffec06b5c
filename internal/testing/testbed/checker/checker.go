// Package checker judges a run from its history alone. It shares no code with
// the product. Every violation that it reports is proven by the records: where
// the outcome of a request is unknown, it assumes the product was right.
package checker

import (
	"fmt"
	"slices"
	"time"

	"ringlet/internal/testing/testbed/history"
)

// maxExampleCount limits the violations that one Verdict describes.
const maxExampleCount = 10

// The names of the verdicts. The first five are the product's promises.
const (
	Uniqueness   = "uniqueness"
	Durability   = "durability"
	LocalSpeed   = "local_speed"
	Refusal      = "refusal"
	Convergence  = "convergence"
	SpaceReturn  = "space_return"
	DaemonHealth = "daemon_health"
)

// Result is the outcome of one check.
type Result string

const (
	// Pass means that no violation was found.
	Pass Result = "pass"
	// Fail means that the history proves a violation.
	Fail Result = "fail"
	// Miss means that a latency target was missed. Latency depends on the
	// machine, so it fails a run only with Options.ShouldFailOnLatency.
	Miss Result = "miss"
)

// Options adjust a check.
type Options struct {
	// ClockSkew bounds the difference between the clocks of two machines.
	ClockSkew time.Duration
	// ExternalFaults were injected into a multi-machine run from outside.
	ExternalFaults      []ExternalFault
	ShouldFailOnLatency bool
	// AllowsSlowRefusals judges a refusal only by its need. It is for tests, whose machine may be overloaded.
	AllowsSlowRefusals bool
}

// Verdict is the result of checking one promise.
type Verdict struct {
	Name           string   `json:"name"`
	Result         Result   `json:"result"`
	Summary        string   `json:"summary"`
	ViolationCount int      `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
}

func newVerdict(name string) *Verdict { return &Verdict{Name: name, Result: Pass} }

func (v *Verdict) addViolation(format string, arguments ...any) {
	v.Result = Fail
	v.ViolationCount++
	if len(v.Examples) < maxExampleCount {
		v.Examples = append(v.Examples, fmt.Sprintf(format, arguments...))
	}
}

// Report holds the verdicts and the measurements of a run.
type Report struct {
	HasPassed    bool       `json:"passed"`
	Verdicts     []*Verdict `json:"verdicts"`
	CIDR         string     `json:"cidr"`
	NetworkMode  string     `json:"network_mode"`
	MachineCount int        `json:"machine_count"`
	FounderCount int        `json:"founder_count"`
	// ClockSkew is the allowance that was applied between machines.
	ClockSkew history.Microseconds `json:"clock_skew_us"`
	// TimedOffsetStride, if above 1, means that about one ring record in so many was timed.
	TimedOffsetStride uint32 `json:"timed_offset_stride,omitempty"`
	// OpCounts counts the requests and faults, warm-up included.
	OpCounts map[string]int `json:"op_counts"`

	Latency LatencyReport `json:"latency"`
	Supply  SupplyReport  `json:"supply"`
	Pools   *PoolReport   `json:"pools,omitempty"`
	// PropagationMilliseconds covers the ring records that no partition delayed.
	PropagationMilliseconds Distribution    `json:"propagation_ms"`
	Refusals                RefusalCounts   `json:"refusals"`
	Heals                   []HealReport    `json:"heals"`
	Bursts                  []BurstReport   `json:"bursts"`
	Lifecycle               LifecycleReport `json:"lifecycle"`
	Resources               ResourceReport  `json:"resources"`
	Machines                MachineReport   `json:"machines"`
	Time                    TimeReport      `json:"time"`
	Depots                  DepotReport     `json:"depots"`
	Partitions              []Interval      `json:"partitions"`
	RangeCounts             []RangeCount    `json:"range_counts"`
}

// FindVerdict returns the verdict called name, which must be a name of this package.
func (r *Report) FindVerdict(name string) *Verdict {
	return r.Verdicts[slices.IndexFunc(r.Verdicts, func(verdict *Verdict) bool { return verdict.Name == name })]
}

// CheckFiles checks one history, or the shards of one multi-machine run.
func CheckFiles(paths []string, options Options) (*Report, error) {
	r, err := loadRun(paths, options)
	if err != nil {
		return nil, err
	}
	report := &Report{
		CIDR:         r.header.CIDR.String(),
		NetworkMode:  r.shards[0].NetworkMode,
		MachineCount: r.shards[0].MachineCount,
		FounderCount: len(r.header.Hosts),
		ClockSkew:    r.skew,
		OpCounts:     r.opCounts,

		TimedOffsetStride: r.shards[0].TimedOffsetStride,
	}
	durability, spaceReturn := newVerdict(Durability), newVerdict(SpaceReturn)
	holdings := r.checkContainers(durability, spaceReturn)
	r.checkReclaims(spaceReturn)
	report.Latency = r.measureLatency()
	report.Verdicts = []*Verdict{
		r.checkUniqueness(holdings),
		durability,
		checkLocalSpeed(report.Latency, options.ShouldFailOnLatency),
		r.checkRefusals(&report.Refusals, options.AllowsSlowRefusals),
		r.checkConvergence(&report.Heals),
		spaceReturn,
		r.checkDaemonHealth(),
	}
	report.HasPassed = !slices.ContainsFunc(report.Verdicts, func(verdict *Verdict) bool { return verdict.Result == Fail })
	report.Bursts = r.measureBursts()
	report.Lifecycle = r.measureLifecycle()
	report.Resources = r.measureResources()
	report.Machines = r.measureMachines()
	report.Time = r.measureTime()
	report.Depots = r.measureDepots()
	report.Pools = r.measurePools()
	report.Supply = r.measureSupply(holdings, report.Resources.Counters)
	report.PropagationMilliseconds = r.measurePropagation()
	report.RangeCounts = r.listRangeCounts()
	for _, partition := range r.partitions {
		report.Partitions = append(report.Partitions, Interval{partition.From, min(partition.Until, r.end)})
	}
	return report, nil
}
