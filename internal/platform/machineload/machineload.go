// Package machineload reads the number of runnable threads.
package machineload

import (
	"fmt"
	"os"
	"runtime"
)

// IsBusy reports whether other threads occupy half of the processors at this moment.
// A machine that resumes from a pause has that much work queued up.
func IsBusy() bool {
	content, _ := os.ReadFile("/proc/loadavg") // Without it, the machine counts as idle.
	return 2*(parseRunnableCount(string(content))-1) >= runtime.NumCPU()
}

// parseRunnableCount returns the number of runnable threads in the text of /proc/loadavg, or 0.
func parseRunnableCount(text string) (count int) {
	var average float64
	_, _ = fmt.Sscanf(text, "%f %f %f %d/", &average, &average, &average, &count)
	return count
}
