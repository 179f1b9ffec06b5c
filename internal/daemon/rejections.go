package daemon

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

// rejectionList holds the latest rejection of each remote IP address, oldest first.
type rejectionList struct {
	mutex      sync.Mutex
	rejections []rejection
}

func (l *rejectionList) addRejection(remote net.Addr, cause error) {
	remoteHost, _, _ := net.SplitHostPort(remote.String())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	others := slices.DeleteFunc(l.rejections, func(earlier rejection) bool { return earlier.remoteHost == remoteHost })
	l.rejections = append(others[max(0, len(others)-maxRejectionCount+1):],
		rejection{api.PeerProblem{Endpoint: remote.String(), Message: cause.Error(), IsRefusal: true}, remoteHost, time.Now(), transport.GetDialerLabel(cause)})
}

func (l *rejectionList) listRecent() []api.PeerProblem {
	return l.listRecentExcept(func(string) bool { return false })
}

func (l *rejectionList) listRecentExcept(isExcluded func(dialerLabel string) bool) (problems []api.PeerProblem) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, recorded := range l.rejections {
		if time.Since(recorded.time) < rejectionRetention && !isExcluded(recorded.dialerLabel) {
			problems = append(problems, recorded.PeerProblem)
		}
	}
	return problems
}
