package api

import (
	"os"
	"path/filepath"
)

// GetLeftMarkerPath names an empty file that exists from the end of a leave until
// `ringlet reset`. The daemon does not start while it exists.
func GetLeftMarkerPath(dataDirectory string) string { return filepath.Join(dataDirectory, "left") }

// HasLeft reports whether the file at GetLeftMarkerPath exists.
func HasLeft(dataDirectory string) bool {
	_, err := os.Stat(GetLeftMarkerPath(dataDirectory))
	return err == nil
}
