package simulator

import (
	"fmt"
	"os"
	"time"
)

// Property names something that the simulator checks.
type Property string

// The properties.
const (
	// Uniqueness: no address is held or adopted twice, or reassigned while it is adopted.
	Uniqueness Property = "uniqueness"
	// Durability: acknowledged allocations and releases persist, and stored state can be restored.
	Durability Property = "durability"
	// Agreement: each epoch number and each version of an address has one value.
	Agreement Property = "agreement"
	// Causality: a causal message arrives after the state that its sender had.
	Causality Property = "causality"
	// Liveness: calls return, and a healed cluster converges, idles and recovers all space.
	Liveness Property = "liveness"
)

// Violation is a failed check.
type Violation struct {
	Property Property
	Seed     uint64
	Time     time.Duration
	Detail   string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%s violation, seed %d at %.6f s: %s", v.Property, v.Seed, v.Time.Seconds(), v.Detail)
}

// ReportViolation ends the simulation. It does not return.
func (c *Cluster) ReportViolation(property Property, format string, arguments ...any) {
	violation := &Violation{property, c.Options.Seed, c.Now(), fmt.Sprintf(format, arguments...)}
	c.Tracef("%v", violation)
	c.TraceState()
	if c.Options.HandleViolation != nil {
		c.Options.HandleViolation(violation)
	}
	panic(violation)
}

// NewForTest is New for a cluster whose violations fail test, a testing.TB. It
// writes a trace to standard output if the environment variable RINGLET_TRACE is set.
func NewForTest(test interface{ Fatal(...any) }, options Options) *Cluster {
	options.HandleViolation = func(violation *Violation) { test.Fatal(violation) }
	if os.Getenv("RINGLET_TRACE") != "" {
		options.Trace = os.Stdout
	}
	return New(options)
}
