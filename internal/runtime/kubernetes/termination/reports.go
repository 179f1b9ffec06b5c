package termination

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"time"

	"ringlet/internal/core/hostid"
)

const (
	// ReportsResource is the ConfigMap that the fence hook reads. Each key is a machine ID, and its value the Unix time
	// of the report.
	ReportsResource = "configmaps/ringlet-terminated"
	// reportLifetime is that of report-terminated.sh.
	reportLifetime = 72 * time.Hour
	// maxReportCount keeps the ConfigMap, whose keys etcd stores twice, below 1 MiB with provider IDs of 100 bytes.
	maxReportCount = 4000
)

func (r *Reporter) recordTerminations(ctx context.Context, machines []*machine) error {
	current, err := r.workload.GetDataObject(ctx, ReportsResource)
	if err != nil {
		return err
	}
	return r.workload.PatchData(ctx, ReportsResource, "", computeReportChanges(current.Data, machines, time.Now()))
}

// computeReportChanges returns the merge patch of reports that adds machines, and deletes the oldest entries.
func computeReportChanges(reports map[string]string, machines []*machine, now time.Time) map[string]*string {
	parseTime := func(key string) int64 {
		seconds, err := strconv.ParseInt(reports[key], 10, 64)
		if err != nil {
			return now.Unix() // An operator has written the entry by hand.
		}
		return seconds
	}
	changes := map[string]*string{}
	newestFirst := slices.SortedFunc(maps.Keys(reports), func(left, right string) int {
		return cmp.Or(cmp.Compare(parseTime(right), parseTime(left)), cmp.Compare(left, right))
	})
	for index, key := range newestFirst {
		if index+len(machines) >= maxReportCount || parseTime(key) < now.Add(-reportLifetime).Unix() {
			changes[key] = nil
		}
	}
	for _, m := range machines {
		changes[hostid.NormalizeMachineID(m.boundMachineID)] = new(strconv.FormatInt(now.Unix(), 10))
	}
	return changes
}
