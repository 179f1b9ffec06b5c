// Package fdtable sizes the process's file descriptor table in advance.
//
// Linux doubles the table on demand, and in a process with several threads each
// doubling waits for an RCU grace period. That blocks accept or connect for tens
// to hundreds of milliseconds, just when a burst opens its connections.
package fdtable

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// ReserveSlots grows the table to count slots, or to RLIMIT_NOFILE if that is
// lower. The table never shrinks. The call blocks for one grace period.
func ReserveSlots(count uint64) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	descriptor, err := unix.FcntlInt(uintptr(unix.Stdin), unix.F_DUPFD_CLOEXEC, int(min(count, limit.Cur))-1)
	if err != nil {
		return fmt.Errorf("reserve %d file descriptors: %w", count, err)
	}
	return os.NewSyscallError("close", unix.Close(descriptor))
}
