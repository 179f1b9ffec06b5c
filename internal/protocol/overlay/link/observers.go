package link

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/expiring"
)

// ObserverList calls the subscribed observers. A link can end inside a
// messaging.Network call or a replica update, so those reports are posted.
type ObserverList struct {
	environment *env.Environment
	all         []messaging.Observer
	// unreachable holds the members whose last dial has failed.
	unreachable expiring.Cache[hostid.Node, bool]
	// answered holds the arguments of ReportAnswer for as long as an earlier dial can still time out.
	answered expiring.Cache[hostid.Node, bool]
	// reconnectedAt is when the host last opened a gossip link after having none.
	reconnectedAt time.Duration
}

// NewObserverList returns a list without observers.
func NewObserverList(environment *env.Environment) *ObserverList {
	return &ObserverList{
		environment: environment,
		unreachable: expiring.NewCache[hostid.Node, bool](environment, messaging.UnreachableRetention),
		answered:    expiring.NewCache[hostid.Node, bool](environment, 3*env.DialTimeout/2),
	}
}

// AddObserver subscribes observer.
func (o *ObserverList) AddObserver(observer messaging.Observer) { o.all = append(o.all, observer) }

// ListUnreachable returns the members whose last dial has failed, sorted.
func (o *ObserverList) ListUnreachable() []hostid.Node {
	return slices.Compact(slices.Sorted(slices.Values(o.unreachable.ListKeys())))
}

// RecordLink runs when a link to node is established.
func (o *ObserverList) RecordLink(node hostid.Node) { o.unreachable.RemoveKey(node) }

// RecordReconnection forgets the failed dials of an isolated host, which describe its own
// cut. Otherwise it would report every member that it has tried.
func (o *ObserverList) RecordReconnection() {
	o.reconnectedAt = o.environment.Now()
	for _, node := range o.ListUnreachable() {
		o.unreachable.RemoveKey(node)
		o.ReportReachability(node)
	}
}

// ReportUnreachable follows a failed dial to a member.
func (o *ObserverList) ReportUnreachable(dial *Link) {
	node := dial.Peer.Node
	o.environment.Counters.Increment("overlay.dials_failed")
	if dial.OpenedAt < o.reconnectedAt && !dial.IsAccepted {
		return
	}
	if hasAnswered, _ := o.answered.GetEntry(node); !hasAnswered {
		o.unreachable.PutEntry(node, true)
	}
	o.ReportReachability(node)
}

// ReportAnswer follows the answer of node to an operator's command, after which earlier dials no longer describe it.
func (o *ObserverList) ReportAnswer(node hostid.Node) {
	o.answered.PutEntry(node, true)
	o.unreachable.RemoveKey(node)
	o.ReportReachability(node)
}

// IsUnreachable reports whether the last dial to node has failed.
func (o *ObserverList) IsUnreachable(node hostid.Node) bool {
	isUnreachable, _ := o.unreachable.GetEntry(node)
	return isUnreachable
}

// ReportReachability posts a ReachabilityChanged call to each observer.
func (o *ObserverList) ReportReachability(node hostid.Node) {
	for _, observer := range o.all {
		if observer.ReachabilityChanged != nil {
			o.environment.Post(func() { observer.ReachabilityChanged(node) })
		}
	}
}

// ReportResumed runs when the host has finished resuming.
func (o *ObserverList) ReportResumed() {
	for _, observer := range o.all {
		if observer.Resumed != nil {
			observer.Resumed()
		}
	}
}

// ReportPull follows a completed pull from peer. isConnected and isSynchronized select the calls.
func (o *ObserverList) ReportPull(peer messaging.Peer, isConnected, isSynchronized bool) {
	for _, observer := range o.all {
		if isConnected && observer.Connected != nil {
			observer.Connected(peer)
		}
		if isSynchronized && observer.Synchronized != nil {
			observer.Synchronized(peer)
		}
	}
}
