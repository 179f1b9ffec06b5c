package supervisor

import "log/slog"

// WarningLog logs the errors of a loop that repeats its steps. It is for one goroutine.
type WarningLog struct {
	Logger      *slog.Logger
	LastWarning string
}

// LogWarning logs err unless it is nil or repeats LastWarning.
func (w *WarningLog) LogWarning(err error) {
	if err != nil && err.Error() != w.LastWarning {
		w.LastWarning = err.Error()
		w.Logger.Warn(w.LastWarning)
	}
}
