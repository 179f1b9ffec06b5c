// Package priority provides an entry point that gives a process the lowest real-time priority before the Go runtime
// starts. That start is half of a CNI command's few milliseconds of work, and on saturated cores each of its threads
// would wait for other processes. An executable that imports the package selects the entry point with the
// linker flags that packaging/plugin-ldflags.sh prints. See journal/busy-host.md.
package priority

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// RestoreDefault ends the real-time priority. It must precede long computations, and the start of another program,
// which would inherit the priority.
func RestoreDefault() {
	if policy, _, _ := unix.RawSyscall(unix.SYS_SCHED_GETSCHEDULER, 0, 0, 0); policy == unix.SCHED_RR {
		var parameter int32
		// Lowering the priority needs no privilege.
		_, _, _ = syscall.AllThreadsSyscall(unix.SYS_SCHED_SETSCHEDULER, 0, unix.SCHED_NORMAL, uintptr(unsafe.Pointer(&parameter)))
	}
}
