package main

import (
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// fingerprint stands for a state. With 128 bits, a collision among 10^8 states has a probability below 10^-22.
type fingerprint [2]uint64

var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func computeFingerprint(s *state) fingerprint {
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Sizeof(*s))
	return fingerprint{maphash.Bytes(seeds[0], bytes), maphash.Bytes(seeds[1], bytes)}
}

type visitedSet [4096]struct {
	sync.Mutex
	fingerprints map[fingerprint]struct{}
}

func (v *visitedSet) addState(s *state) (isNew bool) {
	key := computeFingerprint(s)
	shard := &v[key[0]%uint64(len(v))]
	shard.Lock()
	defer shard.Unlock()
	if shard.fingerprints == nil {
		shard.fingerprints = make(map[fingerprint]struct{})
	}
	previousCount := len(shard.fingerprints)
	shard.fingerprints[key] = struct{}{}
	return len(shard.fingerprints) > previousCount
}

type traceEntry struct {
	previous *traceEntry
	step     step
	written  record
}

func (t *traceEntry) printTrace() {
	if t == nil {
		return
	}
	t.previous.printTrace()
	fmt.Print("    ", t.step.name)
	if t.step.node != none {
		fmt.Printf(" host=%d", t.step.node)
	}
	if t.step.domain != none {
		fmt.Printf(" domain=%c", 'A'+t.step.domain)
	}
	if t.written != 0 {
		fmt.Print(" record=", t.written)
	}
	fmt.Println()
}

func findWrittenRecord(previous, next *state) record {
	for _, added := range next.listMessages() {
		if !slices.ContainsFunc(previous.listMessages(), func(old message) bool { return old.record == added.record }) {
			return added.record
		}
	}
	return 0
}

type searchNode struct {
	state     state
	trace     *traceEntry
	violation string
}

// searchSmallModel searches a separate model, whose initial state is the zero value.
func searchSmallModel[State comparable](removedRule string, listSuccessors func(State, string) []State, findViolation func(State, string) string) (result string, stateCount int) {
	var initial State
	pending, visited := []State{initial}, map[State]bool{initial: true}
	for ; len(pending) > 0; pending = pending[1:] {
		if violation := findViolation(pending[0], removedRule); violation != "" {
			return violation, len(visited)
		}
		for _, next := range listSuccessors(pending[0], removedRule) {
			if !visited[next] {
				visited[next], pending = true, append(pending, next)
			}
		}
	}
	return "safe", len(visited)
}

// searchStates is a parallel breadth-first search. It ends at the first violation.
func (m *model) searchStates(needsTrace, needsLiveness bool) (*searchNode, int) {
	visited, frontier, stateCount := new(visitedSet), []*searchNode{{state: *m.createInitialState()}}, 0
	visited.addState(&frontier[0].state)
	var failure atomic.Pointer[searchNode]
	for len(frontier) > 0 && failure.Load() == nil {
		stateCount += len(frontier)
		results := make([][]*searchNode, runtime.GOMAXPROCS(0))
		var workers sync.WaitGroup
		var nextIndex atomic.Int64
		for worker := range results {
			workers.Go(func() {
				var found []*searchNode
				for index := int(nextIndex.Add(1)) - 1; index < len(frontier) && failure.Load() == nil; index = int(nextIndex.Add(1)) - 1 {
					parent := frontier[index]
					frontier[index] = nil
					m.listSuccessors(&parent.state, func(taken step, next *state) {
						if !visited.addState(next) {
							return
						}
						child := &searchNode{state: *next, violation: next.findViolation()}
						if needsTrace {
							child.trace = &traceEntry{parent.trace, taken, findWrittenRecord(&parent.state, next)}
						}
						if child.violation == "" && needsLiveness && !m.checkLiveness(*next) {
							child.violation = "stranded"
						}
						if child.violation != "" {
							failure.CompareAndSwap(nil, child)
						}
						found = append(found, child)
					})
				}
				results[worker] = found
			})
		}
		workers.Wait()
		frontier = slices.Concat(results...)
	}
	return failure.Load(), stateCount
}
