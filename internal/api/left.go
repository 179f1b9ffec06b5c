package api

import (
	"os"
	"path/filepath"
)

// GetLeftMarkerPath names an empty file that exists from the end of a leave until
// `ringlet reset`. The daemon does not start while HasLeft is true.
func GetLeftMarkerPath(dataDirectory string) string { return filepath.Join(dataDirectory, "left") }

// HasLeft reports whether the file at GetLeftMarkerPath exists, and no state does. A leave
// archives the state and removes its mirror, so a file beside either comes from a backup
// or from an interrupted leave, which the daemon resumes.
func HasLeft(dataDirectory, runtimeDirectory string) bool {
	return isPresent(GetLeftMarkerPath(dataDirectory)) && !HasState(dataDirectory, runtimeDirectory)
}

// HasState reports whether a state file or its mirror exists.
func HasState(dataDirectory, runtimeDirectory string) bool {
	return isPresent(filepath.Join(dataDirectory, "state.log")) || isPresent(filepath.Join(runtimeDirectory, "mirror", "state.log"))
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
