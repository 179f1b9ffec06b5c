// Package link opens, indexes and closes the overlay's links, and decides in a handshake which
// peers may have one. Which links to dial, and what they carry, is up to the packages above it.
//
//	Table        the links, their frames, preambles and timeouts; it reports to Events
//	Handshaker   hellos and capacity, with ClusterGuard and IncarnationGuard
//
// It also has what those packages share: Host, Message, MessageQueues, ObserverList and ProblemLog.
package link

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

const (
	// HandshakeTimeout and AnswerTimeout end a link whose peer sends heartbeats
	// but no frames, as when its disk hangs.
	HandshakeTimeout = env.IdleTimeout
	AnswerTimeout    = 15 * time.Second
	// HedgeDelay is the age from which a dial in progress is slow. A walk of the topology then continues past it.
	HedgeDelay = 250 * time.Millisecond
	// SlowHandshakeTime is the duration from which a handshake counts as a failure.
	SlowHandshakeTime = 2 * HedgeDelay
	// tableTimePerMember is the time of one row of a member table on a link of 256 kbit/s.
	tableTimePerMember = 3 * time.Millisecond
)

var (
	ErrTimeout      = errors.New("the peer accepted the connection but did not answer")
	ErrDialCanceled = errors.New("the dial was canceled; try again")
)

// Link is one connection or dial.
type Link struct {
	ID        env.LinkID
	IsInbound bool
	Purpose   Purpose
	// endpoint is the dialed endpoint, or the one that an inbound peer advertises.
	endpoint string
	// dialID is the dialer's id of the link.
	dialID env.LinkID
	// replacedID, unless 0, is a removed link whose connection stays open until the dialer has this one; see Table.replaceLink.
	replacedID env.LinkID
	// RedirectKey is that of a dial's hello.
	RedirectKey uint64
	// HasFailedRedirect, RefusesSpokeRedirect and AcceptsSiteRedirect are those of the dialer's hello.
	HasFailedRedirect, RefusesSpokeRedirect, AcceptsSiteRedirect bool
	// Peer has only the expected Node, if any, before the handshake.
	Peer        messaging.Peer
	PeerCluster replica.ClusterID
	// AnnouncedCluster is the cluster that this host has named on the link, in its hello or a summary.
	AnnouncedCluster replica.ClusterID
	// peerMemberCount is that of the peer's hello.
	peerMemberCount int
	// SuppliesSpoke means that the link has passed AdmitFirstQuery for a new host of a spoke.
	SuppliesSpoke bool
	// handleDialResult is called once, when an outbound handshake succeeds or fails.
	handleDialResult func(reply *Hello, err error)
	// HandleAcceptance, if not nil, is called before a dial's handshake, and may close the link.
	HandleAcceptance func()

	// The stages of a link, in order. Only a dial has the first.
	IsAccepted, IsUp, IsEstablished, IsClosed bool
	OpenedAt, AcceptedAt, EstablishedAt       time.Duration
	// wasPaused means that this process was paused while the link was open.
	wasPaused bool
	// UsedAt is when a direct link last carried a message.
	UsedAt time.Duration
	// CloseAt is when a surplus gossip link closes.
	IsSurplus bool
	CloseAt   time.Duration

	// IsUnsynced marks the link of one SendUnsynced call, whose frames ignore the log's barrier.
	IsUnsynced   bool
	sentPreamble Preamble
	// receivedPreamble is nil once it is stored.
	receivedPreamble *Preamble
	// PeerVersion is the cluster version of the last preamble.
	PeerVersion replica.Version
	// IsPeerPartial is the IsPartial of the last preamble. IsPeerConfirmed follows the hello and SendConfirmation.
	IsPeerPartial, IsPeerConfirmed bool
	// HasOutdatedBoot means that this host has been confirmed since the link opened, and has not said so.
	HasOutdatedBoot bool
	// Unsent holds the messages that wait for a direct link to connect.
	Unsent MessageQueue
}

func (l *Link) reportDialResult(reply *Hello, err error) {
	if handle := l.handleDialResult; handle != nil {
		l.handleDialResult = nil
		handle(reply, err)
	}
}

// Find returns the first of links that leads to node, or nil.
func Find(links []*Link, node hostid.Node) *Link {
	for _, candidate := range links {
		if candidate.Peer.Node == node {
			return candidate
		}
	}
	return nil
}

// Filter returns a new slice of the links for which isIncluded is true.
func Filter(links []*Link, isIncluded func(*Link) bool) []*Link {
	return slices.DeleteFunc(slices.Clone(links), func(candidate *Link) bool { return !isIncluded(candidate) })
}

// CompareIDs orders links by ID.
func CompareIDs(a, b *Link) int { return cmp.Compare(a.ID, b.ID) }
