package daemon

import (
	"log/slog"

	"ringlet/internal/core/replica"
)

// logRingChanges logs each merge at the debug level, as a list of first offset,
// end offset, generation and counter. The testbed times convergence from these lines.
func (i *instance) logRingChanges() {
	if !i.logger.Enabled(i.lifetime, slog.LevelDebug) {
		return
	}
	i.node.Replica.Subscribe(func(change replica.Change) {
		records := make([][4]uint32, len(change.Changed))
		for index, record := range change.Changed {
			records[index] = [4]uint32{record.First, record.End, record.Version.Generation, record.Version.Counter}
		}
		if len(records) > 0 {
			i.logger.Debug("the ring changed", "records", records)
		}
	})
}
