package api

// RecoverPoll is the reply of RecoverPollPath, which polls the fleet.
type RecoverPoll struct {
	// PollID is valid for one RecoverRequest.
	PollID string `json:"poll_id"`
}

// RecoverRequest is the body of RecoverPath, which takes the next step of a recovery.
type RecoverRequest struct {
	PollID string `json:"poll_id"`
	// PreviousPollID is the PollID of the same command's previous step, whose progress this step continues.
	PreviousPollID string `json:"previous_poll_id,omitempty"`
	// Inventory has one element per machine of the cluster: its host name, or its identity if it
	// has not been reinstalled. It must be read after the reply of RecoverPollPath.
	Inventory []string `json:"inventory"`
	// IsForced allows closing the last domain with a member while a listed machine is silent.
	IsForced bool `json:"force,omitempty"`
	// IgnoresSandboxes asserts that the containers whose addresses no scan shows have none of the cluster.
	IgnoresSandboxes bool `json:"ignore_sandboxes,omitempty"`
}

// RecoverResult is the reply of RecoverPath.
type RecoverResult struct {
	// IsComplete means that every open domain's quorum has answered this command, and that no address is locked.
	IsComplete bool `json:"complete"`
	// ClosedSites lists the sites of the domains that this step has closed.
	ClosedSites []string `json:"closed_sites"`
	// LockedCount is the number of addresses that wait for the recovery.
	LockedCount int `json:"locked_count"`
	// Awaited is empty exactly if IsComplete.
	Awaited []RecoverWait `json:"awaited"`
	Plan    Plan          `json:"plan"`
}

// RecoverWait is one condition that a recovery waits for.
type RecoverWait struct {
	Reason WaitReason `json:"reason"`
	// Host has the fields that are known. A reason about a whole site has only Site.
	Host
}

// WaitReason classifies a RecoverWait.
type WaitReason string

// The reasons.
const (
	// WaitUnlistedHost is a host that has answered, and that the inventory lacks.
	WaitUnlistedHost WaitReason = "unlisted_host"
	// WaitSilentMachine is a name in the inventory that has not answered.
	WaitSilentMachine WaitReason = "silent_machine"
	// WaitUnconfirmedMachine is a listed machine that has answered, but only before its state was confirmed.
	WaitUnconfirmedMachine WaitReason = "unconfirmed_machine"
	// WaitJoiningHost is a listed machine that is no confirmed member of an open domain.
	WaitJoiningHost WaitReason = "joining_host"
	// WaitUnsettledMember is a member that has neither answered since the closure nor been retired.
	WaitUnsettledMember WaitReason = "unsettled_member"
	// WaitScan is a reachable host without a complete scan of its network namespaces.
	WaitScan WaitReason = "scan"
	// WaitQuorum is a site whose voters exist, but have not answered.
	WaitQuorum WaitReason = "quorum"
	// WaitRound is a site whose voters have yet to record the closure or the release.
	WaitRound WaitReason = "round"
	// WaitForce is a lost site that only RecoverRequest.IsForced closes.
	WaitForce WaitReason = "force"
)
