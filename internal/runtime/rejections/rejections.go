// Package rejections remembers the inbound peer connections that have failed authentication.
package rejections

import (
	"net"
	"slices"
	"sync"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/platform/transport"
)

const (
	// rejectionRetention is how long the overview lists a refused inbound connection.
	rejectionRetention = time.Minute
	// maxRejectionCount bounds a list that unauthenticated peers fill.
	maxRejectionCount = 64
)

// rejection is an inbound connection that failed authentication.
type rejection struct {
	api.PeerProblem
	remoteHost  string
	time        time.Time
	dialerLabel string
}

// List holds the latest rejection of each remote IP address, oldest first.
type List struct {
	mutex      sync.Mutex
	rejections []rejection
}

// Add replaces any earlier rejection of remote's IP address.
func (l *List) Add(remote net.Addr, cause error) {
	remoteHost, _, _ := net.SplitHostPort(remote.String())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	others := slices.DeleteFunc(l.rejections, func(earlier rejection) bool { return earlier.remoteHost == remoteHost })
	l.rejections = append(others[max(0, len(others)-maxRejectionCount+1):],
		rejection{api.PeerProblem{Endpoint: remote.String(), Message: cause.Error(), IsRefusal: true}, remoteHost, time.Now(), transport.GetDialerLabel(cause)})
}

// ListRecent returns the rejections of the last rejectionRetention.
func (l *List) ListRecent() []api.PeerProblem {
	return l.ListRecentExcept(func(string) bool { return false })
}

// ListRecentExcept is ListRecent without the dialers for which isExcluded reports true.
func (l *List) ListRecentExcept(isExcluded func(dialerLabel string) bool) (problems []api.PeerProblem) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, recorded := range l.rejections {
		if time.Since(recorded.time) < rejectionRetention && !isExcluded(recorded.dialerLabel) {
			problems = append(problems, recorded.PeerProblem)
		}
	}
	return problems
}
