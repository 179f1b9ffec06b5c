package checker

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/jsonlines"
	"ringlet/internal/testing/testbed/trace"
)

// minUnixMilliseconds is in the year 2001. It rejects a time given in seconds.
const minUnixMilliseconds = 1e12

// ExternalFault is a fault that was injected into whole machines from outside.
// It took effect between At and Done, in milliseconds since the Unix epoch.
type ExternalFault struct {
	At   float64 `json:"at_unix_ms"`
	Done float64 `json:"done_unix_ms"`
	// Op is partition, heal, pause, resume, kill, restart or destroy.
	Op       trace.Op `json:"op"`
	Machines []int    `json:"machines"`
	// Groups list sites, or machines as "machine:INDEX".
	Groups [][]string `json:"groups"`
	OneWay bool       `json:"one_way"`
}

// ReadExternalFaults decodes one ExternalFault per line.
func ReadExternalFaults(input io.Reader) ([]ExternalFault, error) {
	var faults []ExternalFault
	for decoder := jsonlines.NewDecoder(input); ; {
		var fault ExternalFault
		err := decoder.Decode(&fault)
		if errors.Is(err, io.EOF) {
			slices.SortStableFunc(faults, func(first, second ExternalFault) int { return cmp.Compare(first.At, second.At) })
			return faults, nil
		}
		if err == nil {
			err = fault.validateFields()
		}
		if err != nil {
			return nil, fmt.Errorf("fault file line %d: %w", decoder.LineNumber(), err)
		}
		faults = append(faults, fault)
	}
}

func (f ExternalFault) validateFields() error {
	if f.At < minUnixMilliseconds {
		return fmt.Errorf("at_unix_ms is %.0f, expected milliseconds since the Unix epoch", f.At)
	}
	switch f.Op {
	case trace.Heal:
		return nil
	case trace.Partition:
		return trace.ValidateGroups(f.Groups)
	case trace.Pause, trace.Resume, trace.Kill, trace.Restart, trace.Destroy:
		if len(f.Machines) == 0 {
			return fmt.Errorf(`op %q needs "machines", a list of machine indexes`, f.Op)
		}
		return nil
	}
	return fmt.Errorf("op %q is not one of partition, heal, pause, resume, kill, restart and destroy", f.Op)
}

func (r *run) applyExternalFaults(faults []ExternalFault) {
	toOffset := func(unixMilliseconds float64) history.Microseconds {
		return history.Microseconds(int64(unixMilliseconds*1000) - r.shards[0].Origin.UnixMicro())
	}
	for _, fault := range faults {
		at, done := toOffset(fault.At), toOffset(max(fault.At, fault.Done))
		if fault.Op.IsNetworkFault() {
			detail := &history.Detail{Groups: fault.Groups, OneWay: fault.OneWay}
			r.networkFaults = append(r.networkFaults, history.Record{Op: fault.Op, At: at, Duration: done - at, Detail: detail})
			continue
		}
		for _, machineIndex := range fault.Machines {
			r.opCounts["machine_"+string(fault.Op)]++
			target := cmp.Or(r.findShard(machineIndex), &shard{})
			switch fault.Op {
			case trace.Pause, trace.Kill:
				target.outages.openInterval(at - r.skew)
			case trace.Resume, trace.Restart:
				target.outages.closeInterval(done + r.skew)
			case trace.Destroy:
				target.destroyedAt, r.isMachineDestroyed[machineIndex] = at-r.skew, true
			}
		}
	}
}
