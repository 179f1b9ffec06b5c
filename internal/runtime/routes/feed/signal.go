package feed

import "strconv"

// changeSignal numbers the changes of a value and wakes the requests that wait
// for the next. Only the event loop calls its methods.
type changeSignal struct {
	revision uint64
	changed  chan struct{}
}

func (s *changeSignal) formatRevision() string { return strconv.FormatUint(s.revision, 16) }

// subscribeAfter returns a channel that the next change closes, or nil if
// revision is not the current one.
func (s *changeSignal) subscribeAfter(revision string) <-chan struct{} {
	if revision != s.formatRevision() {
		return nil
	}
	return s.watchNextChange()
}

// watchNextChange returns a channel that the next change closes.
func (s *changeSignal) watchNextChange() <-chan struct{} {
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

func (s *changeSignal) notifySubscribers() {
	s.revision++
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}
