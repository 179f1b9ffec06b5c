package tuning

import (
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const monitorTimerSlack = time.Millisecond

// throttleSystemMonitor raises the timer slack of the runtime's sysmon thread,
// which otherwise wakes every 70 µs for as long as an fdatasync runs.
//
// No goroutine can run on that thread, so the function changes all threads and
// then restores the others. A thread that it misses, or that sysmon starts later,
// has timers that are late by up to monitorTimerSlack.
func throttleSystemMonitor() {
	originalSlack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil || time.Duration(originalSlack) >= monitorTimerSlack {
		return
	}
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(monitorTimerSlack), 0); errno != 0 {
		return // The executable was built with cgo.
	}
	// Locked goroutines occupy distinct threads, and the runtime reuses idle threads first.
	threadCount, _ := runtime.ThreadCreateProfile(nil)
	var restored sync.WaitGroup
	restored.Add(threadCount)
	restoreSlack := func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		setTimerSlack(originalSlack)
		restored.Done()
		restored.Wait()
	}
	// The first LockOSThread clones this thread as the template of later ones.
	setTimerSlack(originalSlack)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for range threadCount - 1 {
		go restoreSlack()
	}
	restoreSlack()
}

func setTimerSlack(nanoseconds int) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(nanoseconds), 0, 0, 0) // The same call has just succeeded.
}
