package cluster

import (
	"errors"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
)

// driverNiceDecrement gives each thread of the testbed the scheduling weight of
// about 28 daemon threads.
const driverNiceDecrement = 15

// daemonNice is the nice value that this process had before RaisePriority.
var daemonNice atomic.Pointer[int]

// RaisePriority lets this process keep its schedule while thousands of daemon
// threads compete for the processors. Daemons keep the original priority. It
// needs CAP_SYS_NICE.
func RaisePriority() error {
	priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err != nil {
		return err
	}
	nice := 20 - priority // the system call returns 20 - nice
	daemonNice.Store(&nice)
	// Linux keeps a nice value per thread, and new threads inherit it.
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, parseErr := strconv.Atoi(thread.Name())
		err = errors.Join(err, parseErr, syscall.Setpriority(syscall.PRIO_PROCESS, threadID, nice-driverNiceDecrement))
	}
	return err
}

// restorePriority undoes what the process group leader pid inherited from RaisePriority.
func restorePriority(pid int) {
	if nice := daemonNice.Load(); nice != nil {
		_ = syscall.Setpriority(syscall.PRIO_PGRP, pid, *nice) // fails only if the process has exited
	}
}
