package metrics

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"ringlet/internal/api"
)

var startTime = time.Now()

// The standard process metrics. A value that cannot be read is 0.
var (
	_ = defineScalar("counter", "process_cpu_seconds_total", "User and system CPU time.", func(*api.Overview) float64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	})
	_ = defineScalar("gauge", "process_resident_memory_bytes", "Resident memory.", func(*api.Overview) int {
		var virtualPageCount, residentPageCount int
		contents, _ := os.ReadFile("/proc/self/statm")
		_, _ = fmt.Sscan(string(contents), &virtualPageCount, &residentPageCount)
		return residentPageCount * os.Getpagesize()
	})
	_ = defineScalar("gauge", "process_open_fds", "Open file descriptors.", func(*api.Overview) int {
		descriptors, _ := os.ReadDir("/proc/self/fd")
		return len(descriptors)
	})
	_ = defineScalar("gauge", "process_start_time_seconds", "Start of the process, in Unix time.", func(*api.Overview) int {
		return int(startTime.Unix())
	})
)
