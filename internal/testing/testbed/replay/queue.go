package replay

import "sync"

// serialQueue runs tasks one at a time, in order, without blocking the caller.
type serialQueue struct {
	mutex sync.Mutex
	tasks []func() // tasks[0] is running
}

func (q *serialQueue) addTask(task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tasks = append(q.tasks, task)
	if len(q.tasks) == 1 {
		go q.runTasks(task)
	}
}

func (q *serialQueue) runTasks(task func()) {
	for task != nil {
		task()
		q.mutex.Lock()
		task, q.tasks = nil, q.tasks[1:]
		if len(q.tasks) > 0 {
			task = q.tasks[0]
		}
		q.mutex.Unlock()
	}
}

func (q *serialQueue) isIdle() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tasks) == 0
}

// addBarrier returns a channel that is closed once all earlier tasks have run.
func (q *serialQueue) addBarrier() <-chan struct{} {
	reached := make(chan struct{})
	q.addTask(func() { close(reached) })
	return reached
}

func (q *serialQueue) waitUntilIdle() { <-q.addBarrier() }
