// Package tuning adapts the Go runtime to a daemon that mostly waits for its
// disk. journal/local-path.md has the measurements.
package tuning

import (
	"sync"

	"ringlet/internal/platform/fdtable"
)

// descriptorCount covers the limits on local connections and on peer links.
const descriptorCount = 8192

var once sync.Once

// TuneRuntime applies the settings to the whole process. Further calls do nothing.
func TuneRuntime() {
	once.Do(func() {
		throttleSystemMonitor()
		go releaseUnusedMemory()
		go func() { _ = fdtable.ReserveSlots(descriptorCount) }() // After a failure the table grows on demand.
	})
}
