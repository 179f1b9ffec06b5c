package wakeup

import (
	"container/heap"
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// expiryTolerance is how late a timer may be, so that timers for the same tick share one expiry.
	expiryTolerance = 100 * time.Microsecond
	// maxDelay prevents the overflow of a deadline.
	maxDelay = 100 * 365 * 24 * time.Hour
)

// timerQueue runs timers from one timerfd, which the runtime's poller watches like a socket.
type timerQueue struct {
	descriptor int

	mutex  sync.Mutex
	timers timerHeap
	// armedDeadline is the timerfd's expiry, as a time since origin.
	armedDeadline time.Duration
}

type queuedTimer struct {
	queue    *timerQueue
	callback func()
	deadline time.Duration
	// heapIndex is -1 unless the timer is pending.
	heapIndex int
}

func startTimerQueue() (*timerQueue, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timerfd: %w", err)
	}
	file, err := os.NewFile(uintptr(descriptor), "timerfd").SyscallConn()
	if err != nil {
		return nil, fmt.Errorf("poll a timerfd: %w", err)
	}
	q := &timerQueue{descriptor: descriptor}
	go func() {
		// The poller is edge-triggered, and arming a timerfd resets it, so nothing has to be read.
		err := file.Read(func(uintptr) (isDone bool) {
			for callback := q.popExpired(); callback != nil; callback = q.popExpired() {
				callback()
			}
			return false
		})
		panic(fmt.Errorf("wait for the timerfd: %w", err))
	}()
	return q, nil
}

func (q *timerQueue) addTimer(delay time.Duration, callback func()) *queuedTimer {
	timer := &queuedTimer{queue: q, callback: callback, heapIndex: -1}
	timer.Reset(delay)
	return timer
}

// popExpired returns the callback of the earliest timer if that has expired. Otherwise it arms the timerfd.
func (q *timerQueue) popExpired() (callback func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.timers) > 0 && q.timers[0].deadline <= time.Since(origin) {
		return heap.Pop(&q.timers).(*queuedTimer).callback
	}
	q.armLocked()
	return nil
}

// armLocked makes the timerfd expire with the earliest timer, so that a stopped timer causes no wake-up.
func (q *timerQueue) armLocked() {
	if len(q.timers) == 0 {
		return
	}
	now := time.Since(origin)
	deadline := q.timers[0].deadline
	if q.armedDeadline > now && q.armedDeadline >= deadline && q.armedDeadline <= deadline+expiryTolerance {
		return
	}
	q.armedDeadline = deadline + expiryTolerance/2
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(1, q.armedDeadline-now)))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(q.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno != 0 {
		panic(fmt.Errorf("arm the timerfd: %w", errno))
	}
}

func (t *queuedTimer) Stop() (wasPending bool) {
	t.queue.mutex.Lock()
	defer t.queue.mutex.Unlock()
	index := t.heapIndex
	if index >= 0 {
		heap.Remove(&t.queue.timers, index)
	}
	if index == 0 {
		t.queue.armLocked()
	}
	return index >= 0
}

func (t *queuedTimer) Reset(delay time.Duration) (wasPending bool) {
	t.queue.mutex.Lock()
	defer t.queue.mutex.Unlock()
	index := t.heapIndex
	t.deadline = time.Since(origin) + min(delay, maxDelay)
	if index >= 0 {
		heap.Fix(&t.queue.timers, index)
	} else {
		heap.Push(&t.queue.timers, t)
	}
	if index == 0 || t.heapIndex == 0 {
		t.queue.armLocked()
	}
	return index >= 0
}

// timerHeap implements heap.Interface, with the earliest deadline first.
type timerHeap []*queuedTimer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(left, right int) bool { return h[left].deadline < h[right].deadline }

func (h timerHeap) Swap(left, right int) {
	h[left], h[right] = h[right], h[left]
	h[left].heapIndex, h[right].heapIndex = left, right
}

func (h *timerHeap) Push(element any) {
	timer := element.(*queuedTimer)
	timer.heapIndex = len(*h)
	*h = append(*h, timer)
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	timer := (*h)[lastIndex]
	(*h)[lastIndex], *h, timer.heapIndex = nil, (*h)[:lastIndex], -1
	return timer
}
