package replay

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"ringlet/internal/testing/testbed/localapi"
)

const (
	processorsPerEventLoop = 4
	// eventBatchSize bounds how long sending can delay receiving, and the reverse.
	eventBatchSize   = 32
	idlePollInterval = 5 * time.Millisecond
)

// eventLoop starts the tasks of its hosts when they are due and receives their
// replies, on one goroutine with epoll and a timerfd. A goroutine per connection
// costs much more per request, and Go's timers are only accurate to 1 ms.
type eventLoop struct {
	clock                            *clock
	epollDescriptor, timerDescriptor int
	connections                      sync.Map // *connection by descriptor

	mutex sync.Mutex
	// tasks is in order of time. A task is removed once it has been started.
	tasks     []hostTask
	isStopped bool
	// startMutex is held while tasks are being started.
	startMutex sync.Mutex
}

func startEventLoop(clock *clock) (*eventLoop, error) {
	epollDescriptor, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timerDescriptor, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	l := &eventLoop{clock: clock, epollDescriptor: epollDescriptor, timerDescriptor: timerDescriptor}
	if err := errors.Join(epollErr, timerErr, l.watchDescriptor(timerDescriptor)); err != nil {
		l.closeDescriptors()
		return nil, fmt.Errorf("create an event loop: %w", err)
	}
	go l.runLoop()
	return l, nil
}

func (l *eventLoop) closeDescriptors() {
	_ = unix.Close(l.epollDescriptor)
	_ = unix.Close(l.timerDescriptor)
}

func (l *eventLoop) watchDescriptor(descriptor int) error {
	return unix.EpollCtl(l.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)})
}

func (l *eventLoop) watchConnection(c *connection) error {
	l.connections.Store(c.descriptor, c)
	return l.watchDescriptor(c.descriptor)
}

func (l *eventLoop) unwatchConnection(c *connection) {
	l.connections.Delete(c.descriptor)
	// Closing is not enough while a child process, before exec, shares the socket.
	_ = unix.EpollCtl(l.epollDescriptor, unix.EPOLL_CTL_DEL, c.descriptor, nil)
}

func (l *eventLoop) runLoop() {
	defer l.closeDescriptors()
	var decoder localapi.Decoder
	events := make([]unix.EpollEvent, eventBatchSize)
	for {
		eventCount, _ := unix.EpollWait(l.epollDescriptor, events, -1) // fails only with EINTR
		hasTimerExpired := false
		for _, event := range events[:max(0, eventCount)] {
			if int(event.Fd) == l.timerDescriptor {
				hasTimerExpired = true
			} else if c, exists := l.connections.Load(int(event.Fd)); exists {
				c.(*connection).receiveReply(&decoder)
			}
		}
		// A full batch may have displaced the timer's event.
		if (hasTimerExpired || eventCount == len(events)) && !l.startDueTasks() {
			return
		}
	}
}

// startDueTasks returns false once the loop is stopped.
func (l *eventLoop) startDueTasks() bool {
	l.startMutex.Lock()
	defer l.startMutex.Unlock()
	l.mutex.Lock()
	tasks := l.tasks[:min(len(l.tasks), eventBatchSize)]
	l.mutex.Unlock()
	startedCount := 0
	for ; startedCount < len(tasks) && tasks[startedCount].scheduled <= l.clock.getElapsed(); startedCount++ {
		tasks[startedCount].startTask()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tasks = l.tasks[startedCount:]
	l.resetTimer()
	return !l.isStopped
}

// resetTimer also clears an earlier expiry. The caller holds l.mutex.
func (l *eventLoop) resetTimer() {
	var delay time.Duration // zero disarms the timer
	if l.isStopped {
		delay = time.Nanosecond
	} else if len(l.tasks) > 0 {
		delay = max(time.Nanosecond, (l.tasks[0].scheduled - l.clock.getElapsed()).Duration())
	}
	// This cannot fail for an open descriptor and a non-negative delay.
	_ = unix.TimerfdSettime(l.timerDescriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(delay.Nanoseconds())}, nil)
}

// scheduleTask requires that task is due no earlier than the previous one.
func (l *eventLoop) scheduleTask(task hostTask) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.tasks = append(l.tasks, task); len(l.tasks) == 1 {
		l.resetTimer()
	}
}

func (l *eventLoop) waitUntilIdle(ctx context.Context) {
	for isIdle := false; !isIdle && sleepFor(ctx, idlePollInterval); {
		l.mutex.Lock()
		isIdle = len(l.tasks) == 0
		l.mutex.Unlock()
	}
}

// discardTasks guarantees that no scheduled task starts after it returns.
func (l *eventLoop) discardTasks() {
	l.startMutex.Lock()
	defer l.startMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tasks = nil
}

func (l *eventLoop) stopLoop() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isStopped = true
	l.resetTimer()
}
