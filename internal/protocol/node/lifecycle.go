package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/refill/transfer"
	"ringlet/internal/protocol/verification"
)

// State is the host's stage in its life cycle.
type State string

// The states.
const (
	// Waiting means that the host knows no cluster.
	Waiting State = "waiting"
	// Joining means that the host has no admitted identity, and is no survivor of a closed domain.
	Joining State = "joining"
	// Verifying means that the host has rebooted and is asking its peers whether its state is stale.
	Verifying State = "verifying"
	// Unconfirmed means that no peer has answered after a long downtime, so the host returns no address.
	Unconfirmed State = "unconfirmed"
	// Importing means that the cluster accepts only claims.
	Importing State = "importing"
	// Serving means that the host has joined, with or without free space.
	Serving State = "serving"
	// Leaving means that Leave has been called.
	Leaving State = "leaving"
	// Stale means that a peer has proved the state to be an old copy or a clone.
	Stale State = "stale"
)

// ErrHasAllocations is the error of Leave while containers hold addresses.
var ErrHasAllocations = errors.New("the host still has allocations, or addresses on interfaces")

type lifecycle struct {
	isLeaving, isStale bool
	sender             *transfer.Sender
	waiters            []*stateWaiter
	joinCheck          joinCheck
	// wasJoining refers to the last applyState. firstGrantDeadline is firstGrantTimeout after the end of Joining.
	wasJoining         bool
	firstGrantDeadline time.Duration
}

func (n *Node) startLifecycle() {
	if n.Verifier.Progress().Phase != verification.Confirmed {
		// A host whose state is known to be current loses a range only through another host's fault.
		n.Membership.WatchAdoptedRanges(n.Allocator.CountOwned)
	}
	n.applyDrain()
	n.Membership.SetInspectionCheck(n.Gate.MayHaveUnprotectedAddress)
	n.Membership.SetUnownedSource(n.listUnownedOffsets)
	n.Ownership.Subscribe(n.Membership.HandleAdoption)
	n.Gate.SubscribeToScans(n.Membership.HandleAdoption)
	n.Membership.Subscribe(n.applyState)
	n.Replica.Subscribe(func(change replica.Change) {
		if change.Flags != 0 {
			n.applyState()
		}
	})
	if n.Verifier.Progress().Phase != verification.Pending {
		n.handleVerificationChange()
	}
	n.applyState()
}

// CountMembers returns the number of members in the newest epochs of all domains.
func (n *Node) CountMembers() int { return n.Replica.CountMembers() }

// State returns the current state.
func (n *Node) State() State {
	switch {
	case n.StaleReason() != "":
		return Stale
	case n.isLeaving || n.Membership.HasLeft():
		return Leaving
	case n.Replica.Genesis() == nil:
		return Waiting
	case n.Membership.Self().IsZero() && len(n.Membership.ListClosedIdentities()) == 0:
		return Joining
	case n.Verifier.Progress().Phase == verification.Pending:
		return Verifying
	case n.Verifier.Progress().Phase == verification.Blocked:
		return Unconfirmed
	case n.Replica.IsImporting():
		return Importing
	default:
		return Serving
	}
}

// ExplainState says why the host is not Serving, and the next step. It is empty
// for a host that is Serving.
func (n *Node) ExplainState() string {
	switch n.State() {
	case Stale:
		return "the data directory is a copy (" + n.StaleReason() + "); the host is rejoining under a new identity, retry shortly"
	case Leaving:
		return "the host is leaving the cluster; start the container on another host"
	case Waiting, Joining:
		if n.joinCheck.refusal != nil {
			return n.explainJoinRefusal()
		}
		explanation := n.Membership.ExplainNotReady()
		// A host that must not found a cluster does not suggest init.
		if refusal := n.Overlay.CheckFounding(); refusal != nil && n.State() == Waiting {
			explanation = refusal.Error()
		}
		if problems := n.Overlay.ExplainProblems(); problems != "" {
			return explanation + "; " + problems
		}
		return explanation
	case Verifying, Unconfirmed:
		return n.Verifier.ExplainPhase()
	case Importing:
		return advice.CauseImporting.Explainf("the cluster is importing existing allocations")
	default:
		return ""
	}
}

// applyState sets the allocator's mode from the current state.
func (n *Node) applyState() {
	state := n.State()
	if n.wasJoining && state == Serving {
		n.firstGrantDeadline = n.environment.Now() + firstGrantTimeout
	}
	n.wasJoining = state == Joining
	switch state {
	case Serving:
		n.Allocator.SetMode(allocator.Open)
	case Importing:
		n.Allocator.SetMode(allocator.ClaimsOnly)
	default:
		n.Allocator.SetMode(allocator.Closed)
	}
	n.publishState(state)
	n.resumeWaiters(state)
	if state == Stale && !n.isStale {
		n.isStale = true
		n.config.HandleStale(n.StaleReason())
	}
}

func (n *Node) explainRemainingAddresses(count int) error {
	if space := n.Allocator.CopySpace(); space.Retained.CopyIntersection(space.Gated).Count() >= count {
		return advice.CausePortMapping.Errorf("%d released addresses still have the published ports of their former containers", count)
	}
	return fmt.Errorf("%w (%d)%s; stop the containers or release their addresses first",
		ErrHasAllocations, count, n.describeHolders())
}

// describeHolders returns ": " and the names of the first containers that have an allocation, or "" if none has.
func (n *Node) describeHolders() string {
	const maxNameCount = 20
	allocations, _ := n.Allocator.ListAllocations()
	var names []string
	for _, allocation := range allocations {
		names = append(names, cmp.Or(allocation.Name, allocation.ID))
	}
	slices.Sort(names)
	names = slices.Compact(names)
	switch {
	case len(names) == 0:
		return ""
	case len(names) > maxNameCount:
		return fmt.Sprintf(": %s and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
	}
	return ": " + strings.Join(names, ", ")
}

// Leave grants the host's space to its peers and ends its identity. It must follow a complete scan,
// and calls done once. After an error, a host that has not yet marked itself left serves again.
func (n *Node) Leave(done func(error)) {
	if n.isLeaving {
		done(errors.New("another leave is in progress"))
		return
	}
	if err := n.CheckConfirmed(); err != nil {
		done(err)
		return
	}
	if count := n.Allocator.CloseIfEmpty(n.Gate.ListSharedOffsets()); count > 0 {
		done(n.explainRemainingAddresses(count))
		return
	}
	if err := n.Membership.CheckLeave(); err != nil {
		n.applyState()
		done(err)
		return
	}
	n.isLeaving, n.sender.IsLeaving = true, true
	finishLeave := func(err error) {
		n.isLeaving, n.sender.IsLeaving = false, false
		if err != nil {
			if !n.Membership.HasLeft() {
				n.Refill.CancelDrain()
			}
			n.applyState()
		}
		done(err)
	}
	drain := func(done func(error)) { n.Membership.AwaitEligibility(func() { n.drainSpace(done) }) }
	n.Membership.Leave(drain, finishLeave)
}
