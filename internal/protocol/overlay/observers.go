package overlay

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// observerList calls the subscribed observers. A link can end inside a
// messaging.Network call or a replica update, so those reports are posted.
type observerList struct {
	environment *env.Environment
	all         []messaging.Observer
	// unreachable holds the members whose last dial has failed.
	unreachable expiringCache[hostid.Node, bool]
	// answered holds the arguments of reportAnswer for as long as an earlier dial can still time out.
	answered expiringCache[hostid.Node, bool]
	// reconnectedAt is when the host last opened a gossip link after having none.
	reconnectedAt time.Duration
}

// recordReconnection forgets the failed dials of an isolated host, which describe its own
// cut. Otherwise it would report every member that it has tried.
func (o *observerList) recordReconnection() {
	o.reconnectedAt = o.environment.Now()
	for _, node := range slices.Compact(slices.Sorted(slices.Values(o.unreachable.listKeys()))) {
		o.unreachable.removeKey(node)
		o.reportReachability(node)
	}
}

func (o *observerList) reportUnreachable(dial *link) {
	node := dial.peer.Node
	o.environment.Counters.Increment("overlay.dials_failed")
	if dial.openedAt < o.reconnectedAt && !dial.isAccepted {
		return
	}
	if hasAnswered, _ := o.answered.getEntry(node); !hasAnswered {
		o.unreachable.putEntry(node, true)
	}
	o.reportReachability(node)
}

// reportAnswer follows the answer of node to an operator's command, after which earlier dials no longer describe it.
func (o *observerList) reportAnswer(node hostid.Node) {
	o.answered.putEntry(node, true)
	o.unreachable.removeKey(node)
	o.reportReachability(node)
}

func (o *observerList) isUnreachable(node hostid.Node) bool {
	isUnreachable, _ := o.unreachable.getEntry(node)
	return isUnreachable
}

func (o *observerList) reportReachability(node hostid.Node) {
	for _, observer := range o.all {
		if observer.ReachabilityChanged != nil {
			o.environment.Post(func() { observer.ReachabilityChanged(node) })
		}
	}
}

func (o *observerList) reportResumed() {
	for _, observer := range o.all {
		if observer.Resumed != nil {
			observer.Resumed()
		}
	}
}

func (o *observerList) reportCompletedPull(l *link, completed *pull) {
	isConnected, isSynchronized := l.purpose.isGossip() && !l.hasReportedConnected, completed.hasGenesis && !l.hasReportedSynchronized
	l.hasReportedConnected, l.hasReportedSynchronized = true, l.hasReportedSynchronized || isSynchronized
	for _, observer := range o.all {
		if isConnected && observer.Connected != nil {
			observer.Connected(l.peer)
		}
		if isSynchronized && observer.Synchronized != nil {
			observer.Synchronized(l.peer)
		}
	}
}
