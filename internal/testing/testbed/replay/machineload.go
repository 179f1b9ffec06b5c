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
	machineLoadInterval = time.Second
	// cpuTick is the unit of /proc/stat.
	cpuTick = 10 * time.Millisecond
)

// machineLoad holds the running totals of the machine at one instant.
type machineLoad struct {
	at             time.Time
	ticks          history.CPUTicks
	activity       history.Activity
	daemonCPUTimes map[int]time.Duration
}

// sampleMachineLoad records the use of the machine until the run ends.
func (d *Driver) sampleMachineLoad() {
	load, err := d.readMachineLoad()
	for err == nil && sleepFor(d.ctx, machineLoadInterval) {
		load, err = d.recordMachineLoad(load)
	}
	if err != nil {
		d.config.Logf("the machine's load is not recorded: %v", err)
	}
}

// recordMachineLoad records the period since before, and returns the totals at its end.
func (d *Driver) recordMachineLoad(before machineLoad) (machineLoad, error) {
	after, err := d.readMachineLoad()
	if err != nil {
		return after, err
	}
	var daemonTime time.Duration
	for pid, cpuTime := range after.daemonCPUTimes {
		daemonTime += max(0, cpuTime-before.daemonCPUTimes[pid])
	}
	d.writer.Append(history.Record{
		Op: history.MachineLoad, At: d.clock.toOffset(before.at), Duration: history.ToMicroseconds(after.at.Sub(before.at)),
		Detail: &history.Detail{
			CPUTicks: history.CPUTicks{
				Total: after.ticks.Total - before.ticks.Total, Idle: after.ticks.Idle - before.ticks.Idle,
				Steal: after.ticks.Steal - before.ticks.Steal, Driver: after.ticks.Driver - before.ticks.Driver,
				SoftIRQ: after.ticks.SoftIRQ - before.ticks.SoftIRQ, Daemons: int64(daemonTime.Round(cpuTick) / cpuTick),
			},
			Activity: history.Activity{
				CPUPressure:      after.activity.CPUPressure - before.activity.CPUPressure,
				IOPressure:       after.activity.IOPressure - before.activity.IOPressure,
				WrittenKibibytes: after.activity.WrittenKibibytes - before.activity.WrittenKibibytes,
				SentKibibytes:    after.activity.SentKibibytes - before.activity.SentKibibytes,
			},
		},
	})
	return after, nil
}

func (d *Driver) readMachineLoad() (machineLoad, error) {
	readText := func(path string) string {
		text, _ := os.ReadFile(path) // Not every kernel has the file.
		return string(text)
	}
	ticks, err := readCPUTicks()
	return machineLoad{at: time.Now(), ticks: ticks, daemonCPUTimes: d.cluster.ReadCPUTimes(), activity: history.Activity{
		CPUPressure:      parseIntegerAfter(readText("/proc/pressure/cpu"), "total=") / 1000,
		IOPressure:       parseIntegerAfter(readText("/proc/pressure/io"), "total=") / 1000,
		WrittenKibibytes: parseIntegerAfter(readText("/proc/vmstat"), "pgpgout "),
		SentKibibytes:    parseSentBytes(readText("/proc/net/dev")) >> 10,
	}}, err
}

// parseIntegerAfter returns the number after the first prefix in text, or 0.
func parseIntegerAfter(text, prefix string) (value int64) {
	_, rest, _ := strings.Cut(text, prefix)
	_, _ = fmt.Sscanf(rest, "%d", &value)
	return value
}

// parseSentBytes returns the largest count in /proc/net/dev apart from loopback. A sum would count tunnelled traffic twice.
func parseSentBytes(text string) (byteCount int64) {
	const sentBytesIndex = 8
	for line := range strings.Lines(text) {
		name, counts, _ := strings.Cut(line, ":")
		if fields := strings.Fields(counts); len(fields) > sentBytesIndex && strings.TrimSpace(name) != "lo" {
			byteCount = max(byteCount, parseIntegerAfter(fields[sentBytesIndex], ""))
		}
	}
	return byteCount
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
			ticks.SoftIRQ += softIRQ
		}
	}
	return ticks
}
