package schedule

import "ringlet/internal/testing/simulator"

// requireCleanCheck runs `ringlet check` on the idle cluster. An identity fault may have left a true alarm.
func (r *run) requireCleanCheck() {
	call := r.drawHost().CheckFleet().Wait()
	if result := call.Result; call.Err != nil || len(result.Duplicates)+len(result.Disagreeing)+len(result.Unreached)+len(result.SitesWithoutQuorum) > 0 {
		r.ReportViolation(simulator.Liveness, "check fails on an idle cluster: %+v, error %v", result, call.Err)
	}
}
