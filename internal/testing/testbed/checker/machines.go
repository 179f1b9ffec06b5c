package checker

import "ringlet/internal/testing/testbed/history"

// MachineReport shows whether the machines, and not the daemons, limited the measured phase.
// Each distribution has one value per machine. Percentages are of all its processors.
type MachineReport struct {
	// HostCounts includes the hosts that joined or departed.
	HostCounts    Distribution `json:"host_counts"`
	IdlePercent   Distribution `json:"idle_percent"`
	StealPercent  Distribution `json:"steal_percent"`
	DriverPercent Distribution `json:"driver_percent"`
	// PeakBusyPercent is the highest share that was not idle in one sample.
	PeakBusyPercent Distribution `json:"peak_busy_percent"`
	// OutageCount counts the times at which a machine was frozen or off, so that its hosts counted as down.
	OutageCount int `json:"outage_count"`
}

func (r *run) measureMachines() (report MachineReport) {
	hostCounts := map[*shard]float64{}
	for _, h := range r.hosts {
		hostCounts[h.shard]++
	}
	var counts, idle, steal, driver, peakBusy []float64
	for _, s := range r.shards {
		counts = append(counts, hostCounts[s])
		report.OutageCount += len(s.outages)
		var sum history.CPUTicks
		var peak float64
		for _, load := range s.loads {
			ticks := load.CPUTicks
			if load.CompletedAt() <= history.FromTraceTime(r.header.MeasureFrom) || load.At >= s.settledAt {
				continue
			}
			sum.Total, sum.Idle = sum.Total+ticks.Total, sum.Idle+ticks.Idle
			sum.Steal, sum.Driver = sum.Steal+ticks.Steal, sum.Driver+ticks.Driver
			peak = max(peak, computePercent(ticks.Total-ticks.Idle, ticks.Total))
		}
		if sum.Total > 0 {
			idle, steal = append(idle, computePercent(sum.Idle, sum.Total)), append(steal, computePercent(sum.Steal, sum.Total))
			driver, peakBusy = append(driver, computePercent(sum.Driver, sum.Total)), append(peakBusy, peak)
		}
	}
	report.HostCounts, report.IdlePercent = summarizeValues(counts), summarizeValues(idle)
	report.StealPercent, report.DriverPercent = summarizeValues(steal), summarizeValues(driver)
	report.PeakBusyPercent = summarizeValues(peakBusy)
	return report
}

func computePercent(part, total int64) float64 { return 100 * computeShare(int(part), int(total)) }
