// Package verification decides what a host may do after a reboot. Its disk may
// then be a restored image or a clone, which only a peer can reveal. Until one has
// confirmed the state, the host sends and handles no protocol message and writes no record.
package verification

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/query"
)

const (
	// MaxDowntime is the downtime from which a host allocates only after a confirmation.
	MaxDowntime = 10 * time.Minute
	// PeerTimeout is how long a rebooted host waits for its peers before it answers requests.
	PeerTimeout = 5 * time.Second
	// witnessCount confirmed members confirm a state at once. Fewer do after WitnessTimeout:
	// the first may have been down or cut off itself.
	witnessCount = 2
	// WitnessTimeout also replaces PeerTimeout on a host that knows of no other host.
	WitnessTimeout = time.Second
	// RelayTimeout is the time in which the links of a host without power fail, and other hosts learn its change count.
	RelayTimeout = 10 * time.Second
	// SpreadTimeout is the time in which the waves of a busy ring bring a record to every host.
	SpreadTimeout = 5 * time.Second
	// MaxSpreadDuration is the time within which the fleet promises to converge. Waves can take far longer than SpreadTimeout.
	MaxSpreadDuration = 30 * time.Second
	// clockCheckInterval is how soon an unconfirmed host notices a step of its clock.
	clockCheckInterval = 250 * time.Millisecond
)

// ErrPending explains the phase Pending.
var ErrPending = advice.CauseVerificationPending.Errorf("the host has rebooted or restored its state, and is comparing its state with its peers, normally for up to %s", PeerTimeout)

// Phase is the stage of the verification. Values are stored in the runtime directory.
type Phase string

// The phases.
const (
	// Pending means that requests wait for the peers.
	Pending Phase = "pending"
	// Blocked means that no peer has answered after a long or unknown downtime, or that a running peer cannot answer.
	// The host returns no address.
	Blocked Phase = "blocked"
	// Provisional means that no peer has shown that it runs after a short downtime. The host allocates.
	Provisional Phase = "provisional"
	// Confirmed means that a peer or the operator has confirmed the state, or that it needed no confirmation.
	Confirmed Phase = "confirmed"
)

// AllowsAllocation reports whether a host in phase p makes new allocations.
func (p Phase) AllowsAllocation() bool { return p == Provisional || p == Confirmed }

// Progress is what a driver keeps, for the current boot only, across restarts of the daemon.
type Progress struct {
	Phase Phase `json:"phase"`
	// BootMilliseconds is messaging.Boot.UnixMilliseconds.
	BootMilliseconds int64 `json:"boot_milliseconds"`
	// IsRecent means that the downtime is known to be under MaxDowntime.
	IsRecent bool `json:"-"`
	// LatestBootMilliseconds, unless 0, is the Unix time of the machine's boot from which the downtime is a long one.
	LatestBootMilliseconds int64 `json:"latest_boot_milliseconds,omitempty"`
	// LastEndpoint is the endpoint of the disk's host before this boot, or empty.
	LastEndpoint string `json:"-"`
	// Uptime is the time from the machine's boot to the start of the process.
	Uptime time.Duration `json:"-"`
}

// BeginBoot returns the progress of a boot's first start. lastAlive is the last
// time at which the disk's host is known to have been allocating, or zero.
func BeginBoot(now, lastAlive time.Time, lastEndpoint string, uptime time.Duration) Progress {
	downtime := now.Sub(lastAlive)
	return Progress{
		Phase: Pending, LastEndpoint: lastEndpoint, Uptime: uptime, LatestBootMilliseconds: lastAlive.Add(MaxDowntime - uptime).UnixMilli(),
		BootMilliseconds: max(now.UnixMilli(), lastAlive.UnixMilli()+1), IsRecent: downtime >= 0 && downtime < MaxDowntime,
	}
}

// IsDowntimeLong measures the downtime again, with a clock that may have been corrected since BeginBoot.
func (p Progress) IsDowntimeLong(now time.Time, uptime time.Duration) bool {
	return p.LatestBootMilliseconds != 0 && now.Add(-uptime).UnixMilli() >= p.LatestBootMilliseconds
}

// Overlay is the part of *overlay.Overlay that this package uses.
type Overlay interface {
	Subscribe(observer messaging.Observer)
	Neighbors() []messaging.Peer
	SetBoot(boot messaging.Boot)
	IsNeighborConfirmed(node hostid.Node) bool
	HasUnlistedSeed() bool
	HasWholeSource() bool
	ListLivePeers() []messaging.LivePeer
	GetLongestRoundTrip() time.Duration
	ListAdjacentNodes() (successors, predecessors []hostid.Node)
	OnSuperseded(handle func(by messaging.Peer))
	ProbeClone(endpoint string, done func(isUndecided bool))
}

// Verifier runs the verification of one process.
type Verifier struct {
	environment  *env.Environment
	clock        *env.ActiveClock
	overlay      Overlay
	state        *replica.Replica
	handleChange func()
	task         *env.Task
	self         messaging.Peer
	hasSeeds     bool
	network      messaging.Network
	counts       ChangeCounts
	queries      *query.Client[witnessAnswer]

	progress Progress
	// startedAt is a time of clock, and loopStartedAt the same instant as a loop time.
	startedAt, loopStartedAt time.Duration
	// witnesses is in the order of the comparisons.
	witnesses         []witness
	hasMetRunningHost bool
	// activity is that of the local ring. hasBusyWitness means that a witness has reported its own as busy.
	activity       ringActivity
	hasBusyWitness bool
	// voterReachedAt holds when each voter, or other target of askMajority, had a replica that the local one includes.
	voterReachedAt  map[hostid.Node]time.Duration
	majorityQueryID uint64
	// lacksSource holds the LacksSource of each partial peer's latest answer.
	lacksSource    map[hostid.Node]bool
	partialQueryID uint64
	checkpoint     checkpointFetch
	// operatorValidityEnd, unless 0, is the loop time until which an operator's confirmation replaces a majority.
	operatorValidityEnd time.Duration
	// wasRefused means that a running peer has refused this process, or an unconfirmed witness, at some time.
	wasRefused bool
	// previousEndpoint is the host's endpoint before the boot, while a clone may run there.
	previousEndpoint string
	// formerEndpoint is the first value of previousEndpoint.
	formerEndpoint   string
	isAlias          func(endpoint string) bool
	readClocks       func() (now time.Time, uptime time.Duration)
	isProbing        bool
	supersededReason string
}

// New returns a verifier that is idle until Start. It calls handleChange after
// the result of Progress or SupersededReason has changed.
func New(environment *env.Environment, clock *env.ActiveClock, overlay Overlay, state *replica.Replica, handleChange func()) *Verifier {
	v := &Verifier{environment: environment, clock: clock, overlay: overlay, state: state, handleChange: handleChange}
	v.task = env.NewTask(environment, v.updatePhase)
	return v
}

// SetAliasCheck sets a function that reports whether an endpoint other than the advertised one leads to this process.
func (v *Verifier) SetAliasCheck(isAlias func(endpoint string) bool) { v.isAlias = isAlias }

// SetClocks sets a function that returns the wall time, and the time since the machine's boot.
func (v *Verifier) SetClocks(read func() (now time.Time, uptime time.Duration)) { v.readClocks = read }

// Start continues from progress. It must follow the subscription of every
// component that detects stale state. seeds is the --join list.
func (v *Verifier) Start(self messaging.Peer, seeds []string, progress Progress) {
	v.self, v.progress, v.startedAt, v.loopStartedAt = self, progress, v.clock.Now(), v.environment.Now()
	v.hasSeeds = slices.ContainsFunc(seeds, func(seed string) bool { return seed != self.Endpoint })
	if progress.Phase == Provisional && (!progress.IsRecent || (v.readClocks != nil && progress.IsDowntimeLong(v.readClocks()))) {
		v.progress.Phase, v.progress.IsRecent = Blocked, false
	}
	v.announceBoot()
	v.overlay.OnSuperseded(v.handleSuperseded)
	v.state.Subscribe(v.handleReplicaChange)
	if progress.Phase == Confirmed {
		v.progress.LatestBootMilliseconds = 0
		return
	}
	v.clock.MonitorStalls(PeerTimeout)
	v.overlay.Subscribe(messaging.Observer{ReachabilityChanged: v.recordLink, Synchronized: v.recordWitness})
	v.previousEndpoint = v.findOtherEndpoint()
	if progress.LastEndpoint != "" && progress.LastEndpoint != self.Endpoint {
		v.previousEndpoint = progress.LastEndpoint
	}
	v.formerEndpoint = v.previousEndpoint
	v.environment.Post(func() {
		v.probePreviousEndpoint()
		v.updatePhase()
	})
}

func (v *Verifier) handleReplicaChange(change replica.Change) {
	if len(change.Changed) > 0 {
		v.activity.recordChange(v.environment)
	}
	if change.Epoch != nil && v.progress.Phase != Confirmed {
		v.task.ScheduleWithin(0)
	}
}

// findOtherEndpoint returns the endpoint of a row of this node, if that is not the host's.
func (v *Verifier) findOtherEndpoint() (endpoint string) {
	for _, newest := range v.state.ListPeerEpochs() {
		for _, member := range newest.ListNodeMembers(v.self.Node) {
			if member.Endpoint != v.self.Endpoint {
				endpoint = member.Endpoint
			}
		}
	}
	return endpoint
}

// Progress returns the current progress.
func (v *Verifier) Progress() Progress { return v.progress }

// IsConfirmed reports whether the phase is Confirmed.
func (v *Verifier) IsConfirmed() bool { return v.progress.Phase == Confirmed }

// Confirmation describes what a host's witnesses could not rule out.
type Confirmation struct {
	// HasNewEndpoint means that the disk's host had another endpoint.
	HasNewEndpoint bool
	// LacksVoterQuorum means that the other voters that the host has heard from are no quorum, so they cannot have suspended it.
	LacksVoterQuorum bool
	// MayLackRecord means that the record of the last transfer before the boot may still be on its way to the witnesses.
	MayLackRecord bool
	// LacksCheckpoint means that the host is suspended, and that most voters have not supplied the checkpoint of that round.
	LacksCheckpoint bool
	// Witnesses lists the hosts that have answered, and so hold no grant that the disk lacks.
	Witnesses []hostid.Node
}

// DescribeConfirmation returns the zero value without a witness, as for a cluster's only host.
func (v *Verifier) DescribeConfirmation() Confirmation {
	if len(v.witnesses) == 0 {
		return Confirmation{}
	}
	hasNewEndpoint := v.formerEndpoint != "" && (v.isAlias == nil || !v.isAlias(v.formerEndpoint))
	confirmation := Confirmation{HasNewEndpoint: hasNewEndpoint, LacksVoterQuorum: !v.hasQuorumWithout(v.self.Node)}
	confirmation.MayLackRecord = v.hasRunningSite() && v.measureUptime() < MaxSpreadDuration
	confirmation.LacksCheckpoint = v.checkpoint.cancel != nil && !v.checkpoint.isComplete
	for _, known := range v.witnesses {
		if known.hasAnswered {
			confirmation.Witnesses = append(confirmation.Witnesses, known.node)
		}
	}
	return confirmation
}

// SupersededReason is not empty once another process has precedence for the host's identity.
func (v *Verifier) SupersededReason() string { return v.supersededReason }

// Confirm ends the verification without a peer.
func (v *Verifier) Confirm() { v.setPhase(Confirmed) }

// ExplainPhase describes a phase other than Confirmed, and the next step.
func (v *Verifier) ExplainPhase() string {
	if v.progress.Phase == Confirmed {
		return ""
	}
	livePeer, hasLivePeer := v.findLivePeer(v.startedAt, awaitedWithoutWitness)
	switch {
	case v.progress.Phase == Pending:
		return ErrPending.Error()
	case v.awaitsProbe():
		return advice.CausePossibleClone.Explainf("the host may be a clone: a process at its previous endpoint %s accepts connections but does not answer", v.previousEndpoint)
	case v.progress.Phase == Blocked && hasLivePeer && livePeer.State == messaging.PeerRefusing:
		return advice.CauseStateUnconfirmed.Explainf("the host returns no address until a peer confirms its state, because the running peer at %s refuses its key, version or settings, "+
			"which may be those of an old snapshot", livePeer.Endpoint)
	case v.progress.Phase == Blocked && v.progress.IsRecent:
		return advice.CauseStateUnconfirmed.Explainf("the host returns no address until a peer confirms its state, because a peer at %s accepts connections but has not answered",
			cmp.Or(livePeer.Endpoint, "an unknown endpoint"))
	case v.awaitsInventory():
		return advice.CauseVotersUnreached.Explainf("the host's state is unconfirmed: it was down for over %s, its site was closed, and a machine of the recovery's inventory has not answered", MaxDowntime)
	case v.majorityQueryID != 0 && len(v.overlay.Neighbors()) > 0 && !v.hasMajority():
		return advice.CauseVotersUnreached.Explainf("the host's state is unconfirmed: it was down for over %s, and reaches no majority of its site, so its peers may be outdated", MaxDowntime)
	case len(v.overlay.Neighbors()) > 0 && !v.hasVoterQuorum():
		return advice.CauseVotersUnreached.Explainf("the host's state is unconfirmed: it reaches only hosts that have rebooted too, and no majority of its site's voters and drained hosts")
	case v.progress.Phase == Blocked && v.wasRefused:
		return advice.CauseStateUnconfirmed.Explainf("the host returns no address until a peer confirms its state, because a peer has refused it or its neighbor since its boot")
	case v.progress.Phase == Blocked:
		return advice.CauseStateUnconfirmed.Explainf("the host was down for over %s, or for an unknown time, and returns no address until a peer confirms its state", MaxDowntime)
	default:
		return advice.CauseStateUnconfirmed.Explainf("no peer has confirmed the host's state since its reboot, so it neither votes nor moves space")
	}
}

// probePreviousEndpoint finds an original that has no link to this host's peers, or
// is paused. It runs again after the first witness, since the network may have been down before.
func (v *Verifier) probePreviousEndpoint() {
	if v.previousEndpoint == "" || v.isProbing || v.progress.Phase == Confirmed {
		return
	}
	v.isProbing = true
	hadWitness := len(v.witnesses) > 0
	v.overlay.ProbeClone(v.previousEndpoint, func(isUndecided bool) {
		v.isProbing = false
		if isUndecided || (!hadWitness && len(v.witnesses) > 0) {
			v.probePreviousEndpoint()
		} else if hadWitness {
			v.previousEndpoint = ""
		}
		v.updatePhase()
	})
}

func (v *Verifier) awaitsProbe() bool {
	return v.isProbing && !slices.ContainsFunc(v.state.Epochs(), v.hasReassignedEndpoint)
}

// hasReassignedEndpoint reports whether another member has answered a round at previousEndpoint since this node's last answer.
func (v *Verifier) hasReassignedEndpoint(newest *epoch.Epoch) bool {
	ownRows := newest.ListNodeMembers(v.self.Node)
	return len(ownRows) > 0 && slices.ContainsFunc(newest.Members, func(other *epoch.Member) bool {
		return other.Endpoint == v.previousEndpoint && !slices.ContainsFunc(ownRows, func(own *epoch.Member) bool {
			return newest.GetInterval(own).LastAnswered >= newest.GetInterval(other).LastAnswered
		})
	})
}

func (v *Verifier) handleSuperseded(clone messaging.Peer) {
	if v.supersededReason == "" {
		v.supersededReason = fmt.Sprintf("this host is a clone: host %q at %s runs under the same identity", clone.Name, clone.Endpoint)
		v.handleChange()
	}
}

func (v *Verifier) updatePhase() {
	v.recheckDowntime()
	v.wasRefused = v.wasRefused || v.isRefused()
	if v.progress.Phase != Confirmed && len(v.overlay.Neighbors()) > 0 {
		// No event reports a change of the adjacent members, the seeds' addresses or a witness's admission.
		v.task.ScheduleWithin(requestInterval)
		v.askPartialPeers()
	}
	switch {
	case v.progress.Phase == Confirmed:
	case !v.awaitsProbe() && v.isWitnessed():
		if v.hasNewestCount() && !v.awaitsCheckpoint() {
			v.setPhase(Confirmed)
		}
	case v.progress.Phase == Provisional && v.wasRefused:
		v.blockAllocation()
	case v.progress.Phase == Provisional || !v.hasElapsed(v.startedAt+PeerTimeout):
	case v.progress.Phase == Pending && !v.awaitsProbe() && v.awaitsOnlyASecondWitness():
	case v.progress.IsRecent && !v.wasRefused && !v.awaitsProbe() && v.hasTimedOut(v.startedAt, PeerTimeout, awaitedWithoutWitness):
		v.setPhase(Provisional)
	case v.progress.Phase == Pending && v.isConnecting():
		v.task.ScheduleWithin(requestInterval)
	default:
		v.blockAllocation()
	}
}

// awaitsOnlyASecondWitness reports whether the end of a timeout will confirm the host.
func (v *Verifier) awaitsOnlyASecondWitness() bool {
	return slices.ContainsFunc(v.witnesses, func(known witness) bool {
		return known.isConfirmed && known.hasAnswered && v.isAdmitted(known.node)
	}) && v.hasCurrentWitnesses()
}

// isConnecting reports whether a slow peer may still answer, so that requests should keep waiting.
func (v *Verifier) isConnecting() bool {
	_, found := v.findLivePeer(v.startedAt, awaitedBesideRunningHost)
	return found
}

// recheckDowntime follows a clock that was wrong at the daemon's start.
func (v *Verifier) recheckDowntime() {
	if v.progress.Phase == Confirmed {
		return
	}
	if v.progress.IsRecent && v.readClocks != nil {
		v.progress.IsRecent = !v.progress.IsDowntimeLong(v.readClocks())
		v.task.ScheduleWithin(clockCheckInterval)
	}
	if !v.progress.IsRecent && v.progress.Phase == Provisional {
		v.setPhase(Blocked)
	}
}

func (v *Verifier) setPhase(next Phase) {
	if v.progress.Phase != next && v.supersededReason == "" {
		v.environment.Counters.Increment("verification." + string(next))
		v.progress.Phase = next
		if next == Confirmed {
			v.progress.LatestBootMilliseconds = 0
			v.queries.Cancel(v.majorityQueryID)
			v.queries.Cancel(v.partialQueryID)
			if v.checkpoint.cancel != nil {
				v.checkpoint.cancel()
			}
			for _, known := range v.witnesses {
				v.queries.Cancel(known.queryID)
			}
		}
		v.announceBoot()
		v.handleChange()
	}
}

func (v *Verifier) announceBoot() {
	v.overlay.SetBoot(messaging.Boot{
		UnixMilliseconds: v.progress.BootMilliseconds, IsUnverified: !v.progress.Phase.AllowsAllocation(), IsProvisional: v.progress.Phase == Provisional,
	})
}
