package replay

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"ringlet/internal/testing/testbed/history"
)

const (
	machineLoadInterval = 5 * time.Second
	// cpuTick is the unit of /proc/stat.
	cpuTick = 10 * time.Millisecond
)

// sampleMachineLoad records the use of the machine's processors until the run ends.
func (d *Driver) sampleMachineLoad() {
	at := d.clock.getElapsed()
	before, err := readCPUTicks()
	for err == nil && sleepFor(d.ctx, machineLoadInterval) {
		var after history.CPUTicks
		if after, err = readCPUTicks(); err != nil {
			break
		}
		record := history.Record{Op: history.MachineLoad, At: at, Duration: d.clock.getElapsed() - at}
		record.Detail = &history.Detail{CPUTicks: history.CPUTicks{
			Total: after.Total - before.Total, Idle: after.Idle - before.Idle,
			Steal: after.Steal - before.Steal, Driver: after.Driver - before.Driver,
		}}
		d.writer.Append(record)
		at, before = record.CompletedAt(), after
	}
	if err != nil {
		d.config.Logf("the machine's load is not recorded: %v", err)
	}
}

func readCPUTicks() (history.CPUTicks, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return history.CPUTicks{}, fmt.Errorf("read the CPU affinity: %w", err)
	}
	var driverTime unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &driverTime); err != nil {
		return history.CPUTicks{}, fmt.Errorf("read CLOCK_PROCESS_CPUTIME_ID: %w", err)
	}
	text, err := os.ReadFile("/proc/stat")
	ticks := parseCPUTicks(string(text), allowed.IsSet)
	ticks.Driver = driverTime.Nano() / int64(cpuTick)
	return ticks, err
}

// parseCPUTicks sums the lines of /proc/stat for the processors that isAllowed accepts.
func parseCPUTicks(text string, isAllowed func(processor int) bool) (ticks history.CPUTicks) {
	for line := range strings.Lines(text) {
		var processor int
		var user, nice, system, idle, ioWait, hardIRQ, softIRQ, steal int64
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d",
			&processor, &user, &nice, &system, &idle, &ioWait, &hardIRQ, &softIRQ, &steal)
		if err == nil && !strings.HasPrefix(line, "cpu ") && isAllowed(processor) {
			ticks.Total += user + nice + system + idle + ioWait + hardIRQ + softIRQ + steal
			ticks.Idle += idle + ioWait
			ticks.Steal += steal
		}
	}
	return ticks
}
