package wakeup

import (
	"encoding/binary"
	"os"

	"golang.org/x/sys/unix"
)

// Yielder lets one goroutine with a long backlog give way to those whose sockets have become ready. After
// runtime.Gosched, a busy process polls its sockets only every 10 ms, and a sleep would give up the processor.
// The zero value is ready for use.
type Yielder struct {
	eventFile *os.File
}

// AwaitPoll returns once the runtime has polled the sockets, which it does when no goroutine is runnable.
// It returns at once if the process has no free descriptor.
func (y *Yielder) AwaitPoll() {
	if y.eventFile == nil {
		descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
		if err != nil {
			return
		}
		y.eventFile = os.NewFile(uintptr(descriptor), "eventfd")
	}
	raw, _ := y.eventFile.SyscallConn() // It fails only for a nil file.
	hasSignaled := false
	// The poller is edge-triggered, so nothing has to be read.
	_ = raw.Read(func(descriptor uintptr) (isDone bool) {
		if hasSignaled {
			return true
		}
		hasSignaled = true
		_, err := unix.Write(int(descriptor), binary.NativeEndian.AppendUint64(nil, 1))
		return err != nil
	})
}

// Close releases the descriptor, if there is one.
func (y *Yielder) Close() {
	if y.eventFile != nil {
		_ = y.eventFile.Close()
		y.eventFile = nil
	}
}
