//go:build amd64 || arm64

package priority

// realTimePriority is the sched_param of startProcess.
var realTimePriority int32 = 1 //nolint:unused // The assembly reads it.

// startProcess selects SCHED_RR, which every later thread inherits, and jumps to the runtime's entry point. The
// system call changes nothing without CAP_SYS_NICE, or in a cgroup that has no real-time budget.
func startProcess() //nolint:unused // The flag -E of the linker names it.
