package messaging

import (
	"time"

	"ringlet/internal/core/hostid"
)

// MaxPresenceWait limits how long a caller waits for the answer of a host that is not Absent. It exceeds
// env.IdleTimeout, so a link that is open at its end has carried a heartbeat since its start.
const MaxPresenceWait = 12 * time.Second

// Presence is what the links of the reachable hosts say about a host that has not answered a question.
type Presence uint8

// The values of Presence.
const (
	// Absent means that no reachable host has a link to the host. Only then does its silence count.
	Absent Presence = iota
	// Undetermined means that the check may not have reached the host's neighbors yet.
	Undetermined
	// Connected means that a link to the host is open, so its answer is on the way, or that link is about to fail.
	Connected
	// Running means that the host has answered the check, but is unconfirmed or has lost its links since.
	Running
)

// IsAwaited reports whether an answer of the host may still arrive.
func (p Presence) IsAwaited() bool { return p == Undetermined || p == Connected }

// PresenceRequest selects the hosts of one PresenceCheck.Update.
type PresenceRequest struct {
	// Silent lists the hosts whose answers the caller lacks.
	Silent []hostid.Node
	// Declared is the subset of Silent that is said to be destroyed. For these every link counts,
	// and so does a refused handshake. For the others only a gossip link does.
	Declared []hostid.Node
	// IsOptional limits the check to the local site if that has all of Silent, and omits a flood that would exceed the budget.
	IsOptional bool
}

// PresenceCheck finds out whether silent hosts are slow or gone. It needs no cleanup, and sets no timer.
type PresenceCheck interface {
	// Update returns the hosts of request.Silent that are not Absent according to the answers so far, and
	// asks again. The caller repeats it about twice a second, for at most MaxPresenceWait after its timeout.
	Update(request PresenceRequest) map[hostid.Node]Presence
}
