package membership

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// newHostWithPeer returns a voter whose peer runs on the machine "peer".
func newHostWithPeer(t *testing.T, state epoch.State, status epoch.HookStatus) (*mockHost, *epoch.Member) {
	h, peer := newMockHost(t), &epoch.Member{ID: peerID, Name: "peer", MachineID: "peer", State: state}
	record := map[epoch.HookStatus]epoch.HookRecord{epoch.HookVerified: {VerifiedBefore: 1}, epoch.HookVoid: {Void: []hostid.ID{peerID}}}[status]
	require.NoError(t, h.replica.StoreEpoch(&epoch.Epoch{
		Domain: 1, Site: "a", Number: 2, Generation: 2, Members: []*epoch.Member{{ID: localID}, peer}, Voters: epoch.Voters{localID, peerID},
		Extensions: codec.Extensions{codec.FirstExtensionKey: codec.Encode(record)},
	}, 1))
	return h, peer
}

func TestHookQuerySelectsMembersByStateAndStatus(t *testing.T) {
	for _, state := range []epoch.State{epoch.Active, epoch.Suspended, epoch.Fenced} {
		for _, status := range []epoch.HookStatus{epoch.HookUnverified, epoch.HookVerified, epoch.HookVoid} {
			h, peer := newHostWithPeer(t, state, status)
			hook, name := h.domains.getDomain(1).hook, fmt.Sprint(state, status)
			require.Equal(t, state == epoch.Suspended && status == epoch.HookVerified, slices.Contains(hook.buildQuery(true).Unreachable, peer), name)
			require.Equal(t, state == epoch.Active && status != epoch.HookVoid, slices.Contains(hook.buildQuery(true).Active, peer), name)
			require.Equal(t, state == epoch.Active && status == epoch.HookUnverified, slices.Contains(hook.buildQuery(false).Active, peer), name)
		}
	}
}

func TestVoterHoldsOnlyTheHookAnswersThatCanChangeAStatus(t *testing.T) {
	existing, destroyed := epoch.HookAnswer{ID: peerID, MachineID: "peer"}, epoch.HookAnswer{ID: peerID, MachineID: "peer", IsDestroyed: true}
	for name, test := range map[string]struct {
		answer                         epoch.HookAnswer
		state                          epoch.State
		status                         epoch.HookStatus
		hasExpired, isHeld, needsRound bool
	}{
		"verification":                 {answer: existing, isHeld: true, needsRound: true},
		"old verification":             {answer: existing, state: epoch.Suspended, hasExpired: true, isHeld: true, needsRound: true},
		"recorded verification":        {answer: existing, status: epoch.HookVerified},
		"fenced member":                {answer: existing, state: epoch.Fenced},
		"another machine":              {answer: epoch.HookAnswer{ID: peerID, MachineID: "other"}},
		"joiner without a row":         {answer: epoch.HookAnswer{ID: hostid.ID{Domain: 1, Epoch: 2, Node: 9}}, isHeld: true},
		"report of an active member":   {answer: destroyed, status: epoch.HookVerified, isHeld: true, needsRound: true},
		"report of a suspended member": {answer: destroyed, state: epoch.Suspended, isHeld: true},
		"old report":                   {answer: destroyed, hasExpired: true},
		"refuted report":               {answer: destroyed, status: epoch.HookVoid},
	} {
		h, _ := newHostWithPeer(t, test.state, test.status)
		rounds := h.domains.getDomain(1).scheduler
		rounds.holdHookAnswers([]epoch.HookAnswer{test.answer})
		if test.hasExpired {
			rounds.hookAnswers[test.answer] -= evidenceRetention
		}
		require.Equal(t, test.isHeld, rounds.copyHookAnswers()[test.answer], name)
		require.Equal(t, test.needsRound, rounds.pruneHookAnswers(), name)
	}
}

func TestOnlyAnUncontradictedAnswerVerifiesAnActiveMember(t *testing.T) {
	ids := []hostid.ID{peerID}
	for name, result := range map[string]HookResult{"existing": {Existing: ids}, "failed": {}, "destroyed": {Destroyed: ids}, "both": {ids, ids}} {
		h, peer := newHostWithPeer(t, epoch.Active, epoch.HookUnverified)
		d := h.domains.getDomain(1)
		d.hook.isPrimary = true
		d.hook.publishResult(HookQuery{Active: []*epoch.Member{peer}}, result)
		require.Equal(t, name == "existing", d.scheduler.holdsVerification(peer), name)
		require.Equal(t, name != "existing", slices.Contains(d.hook.buildQuery(false).Active, peer), name)
	}
}

func TestHookReportAboutAnActiveMemberIsNoEvidence(t *testing.T) {
	h, peer := newHostWithPeer(t, epoch.Active, epoch.HookVerified)
	h.domains.getDomain(1).hook.publishResult(HookQuery{Active: []*epoch.Member{peer}}, HookResult{Destroyed: []hostid.ID{peerID}})
	require.Zero(t, h.environment.Counters["membership.fence_hook_evidence"])
}

func TestHookIsNotScheduledDuringACall(t *testing.T) {
	h, _ := newHostWithPeer(t, epoch.Suspended, epoch.HookVerified)
	hook := h.domains.getDomain(1).hook
	var finishCall func(HookResult)
	h.SetFenceHook(func(_ HookQuery, done func(HookResult)) { finishCall = done })
	hook.runFenceHook()
	hook.scheduleFenceHook()
	require.False(t, hook.task.IsScheduled())
	finishCall(HookResult{})
	require.True(t, hook.task.IsScheduled())
}
