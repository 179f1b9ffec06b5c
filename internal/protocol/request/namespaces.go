package request

import (
	"fmt"
	"slices"
	"sync"

	"ringlet/internal/core/allocator"
)

// namespaceTable holds the running allocations that name a namespace. Until such a
// request has recorded its namespace, the allocator cannot tell another of its ID about it.
type namespaceTable struct {
	mutex sync.Mutex
	byID  map[string][]*allocationCall
}

// addCall refuses call if a request of its ID is running for another namespace.
func (t *namespaceTable) addCall(call *allocationCall) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, other := range t.byID[call.ID] {
		// A request that a release has superseded gets no address.
		isSuperseded := call.path.rollback.runUnlessSuperseded(other.ID, other.number, func() error { return nil }) != nil
		if !isSuperseded && !other.Namespace.Matches(call.Namespace) {
			return fmt.Errorf("%w: a request of %q for the network namespace %q is still running; retry shortly", allocator.ErrNotReady, call.ID, other.Namespace.Path)
		}
	}
	if t.byID == nil {
		t.byID = map[string][]*allocationCall{}
	}
	if !slices.Contains(t.byID[call.ID], call) {
		t.byID[call.ID] = append(t.byID[call.ID], call)
		done := call.done
		call.done = func(result Result, err error) {
			t.removeCall(call)
			done(result, err)
		}
	}
	return nil
}

func (t *namespaceTable) removeCall(call *allocationCall) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byID[call.ID] = slices.DeleteFunc(t.byID[call.ID], func(other *allocationCall) bool { return other == call }); len(t.byID[call.ID]) == 0 {
		delete(t.byID, call.ID)
	}
}
