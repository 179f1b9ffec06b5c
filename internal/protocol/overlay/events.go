package overlay

import (
	"time"

	"ringlet/internal/protocol/overlay/link"
)

// eventHandler implements link.Events. It passes each event to the components that need it.
type eventHandler struct{ *Overlay }

func (o eventHandler) HandlePlanConflict(l *link.Link, cause error) {
	o.handshakes.Clusters.RecordPlanConflict(l, cause)
}

func (o eventHandler) HandleDialUp(l *link.Link) {
	o.handshakes.SendDialerHello(l)
	o.router.SendUnsent(l)
}

func (o eventHandler) HandleEstablished(l *link.Link) {
	o.observers.RecordLink(l.Peer.Node)
	if l.Purpose == link.PurposeDirect {
		return
	}
	if link.Find(o.links.Standing, l.Peer.Node) != nil && o.links.FindGossipLink(l.Peer.Node) != nil {
		o.router.ScheduleStandingLinks()
	}
	if l.Purpose.IsGossip() {
		if len(o.links.Gossip) == 1 {
			o.observers.RecordReconnection()
		}
		o.gossip.AddNeighbor(l)
		o.topology.ScheduleMaintenance()
	}
	o.observers.ReportReachability(l.Peer.Node)
}

func (o eventHandler) HandleLinkRemoved(l *link.Link, wasNeighbor bool, cause error) {
	o.queues.TakeMessages(&l.Unsent)
	o.gossip.RemoveLink(l, wasNeighbor)
	if wasNeighbor {
		o.handshakes.Incarnations.ResumeHeldLinks(l.Peer.Node)
		o.topology.HandleNeighborLoss(l.Peer.Node, cause)
	}
	if wasNeighbor || l.Purpose == link.PurposeStanding {
		o.router.ScheduleStandingLinks()
		if l.IsEstablished {
			o.observers.ReportReachability(l.Peer.Node)
		}
	}
}

func (o eventHandler) HandleLocalPause() {
	o.gossip.DeferPulls(true, true)
	o.updateAcceptDelay(o.isMachineBusy())
	o.resumeTask.Reschedule(resumeCheckInterval)
}

func (o eventHandler) HandleFrame(l *link.Link, kind link.FrameType, body []byte) error {
	switch kind {
	case link.FrameHello:
		return link.DecodeAndHandle(l, body, o.handshakes.HandleHello)
	case link.FrameMessage:
		return link.DecodeAndHandle(l, body, o.router.HandleMessage)
	case link.FrameQuery:
		if !o.topology.AdmitFirstQuery(l) {
			o.links.ReleaseLink(l)
			return nil
		}
	}
	return o.gossip.HandleFrame(l, kind, body)
}

func (o eventHandler) ListAnswerDeadlines(l *link.Link) []time.Duration {
	return o.gossip.ListAnswerDeadlines(l)
}
