package history

import (
	"context"
	"log/slog"

	"ringlet/internal/core/replica"
)

// LogRingChanges logs each merge at the debug level, as a list of first offset,
// end offset, generation and counter, and whether a peer sent it. The testbed times convergence from these lines.
func LogRingChanges(ctx context.Context, state *replica.Replica, logger *slog.Logger) {
	if !logger.Enabled(ctx, slog.LevelDebug) {
		return
	}
	state.Subscribe(func(change replica.Change) {
		records := make([][4]uint32, len(change.Changed))
		for index, record := range change.Changed {
			records[index] = [4]uint32{record.First, record.End, record.Version.Generation, record.Version.Counter}
		}
		if len(records) > 0 {
			logger.Debug("the ring changed", "received", change.Source != replica.Local, "records", records)
		}
	})
}
