package schedule

import (
	"time"

	"ringlet/internal/testing/simulator"
)

// reinstallMachine wipes a machine and reports its machine ID, truthfully and for good. The new
// host has the same name and machine ID. It then has an outage, during which a script repeats its reclaim.
func (r *run) reinstallMachine() {
	wiped := r.drawHost()
	if !r.isRemovable(wiped) {
		return
	}
	for _, host := range r.FilterHosts(func(host *simulator.Host) bool { return host.Machine == wiped.Machine }) {
		r.destroyHost(host)
	}
	r.ReportedMachineIDs[wiped.Config.MachineID] = true
	r.declareEvidence(r.survivor)
	r.RunFor(r.drawDuration(time.Second, 20*time.Second))
	reinstalled := wiped.Reinstall()
	r.configureHost(reinstalled)
	r.requestFor(r.drawDuration(10*time.Millisecond, 5*time.Second), reinstalled)
	reinstalled.Crash()
	r.survivor.ReclaimName(wiped.Config.Name)
	r.scheduleUndo(reinstalled.Start)
}

// reportByMistake reports the machine ID of a running host, which has an outage after the fence hook's next sweep.
func (r *run) reportByMistake() {
	const sweepTimeout = 15 * time.Second
	host := r.drawHost()
	r.ReportedMachineIDs[host.Config.MachineID] = true
	r.RunFor(sweepTimeout)
	host.Crash()
	r.RunFor(r.drawDuration(2*time.Second, 10*time.Second))
	host.Start()
}
