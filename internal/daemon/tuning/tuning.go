// Package tuning adapts the Go runtime to a daemon that mostly waits for its
// disk. journal/local-path.md has the measurements.
package tuning

import "sync"

var once sync.Once

// TuneRuntime applies the settings to the whole process. Further calls do nothing.
func TuneRuntime() {
	once.Do(func() {
		throttleSystemMonitor()
		go releaseUnusedMemory()
	})
}
