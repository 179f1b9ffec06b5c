package epoch_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ringlet/internal/core/epoch"
)

// A member that is fenced and retired in one round could complete an export after the poll.
func TestMemberRetiresOneRoundAfterFencing(t *testing.T) {
	h, id := newHistory(t, 5), createID(5)
	h.runRound(id)
	h.runRound()
	h.fenceMembers(id)
	require.True(t, h.HasState(id, epoch.Fenced), "it is linked with nobody, yet stays for one epoch")
	h.runRound()
	require.True(t, h.IsRetired(id))
}

func TestLinkedMemberBlocksRetirementUntilItAnswers(t *testing.T) {
	h, donor, recipient := newHistory(t, 5), createID(4), createID(5)
	h.fenceMembers(donor)
	// The recipient answered the fencing round, and may have adopted a grant right after.
	h.runRound(recipient)
	h.runRound()
	require.Equal(t, []*epoch.Member{h.FindMember(recipient)}, h.FindBlockers()[h.FindMember(donor)])

	poll := h.createPoll()
	poll.Responders[recipient] = epoch.Responder{}
	h.decideRound(poll)
	require.True(t, h.IsRetired(donor))
}

// With 50 host failures an hour and evidence 10 minutes late, eight hosts always
// await evidence. Neither they nor a host that never gets any block the others.
func TestLateEvidenceBlocksNoEarlierFailure(t *testing.T) {
	const failureCount, evidenceLag = 100, 8
	h, inRepair := newHistory(t, 130), createID(130)
	h.runRound(inRepair)
	h.runRound()
	for node := 1; node <= failureCount; node++ {
		h.runRound(createID(node))
		h.runRound()
		if node > evidenceLag {
			h.fenceMembers(createID(node - evidenceLag))
			h.runRound()
			require.True(t, h.IsRetired(createID(node-evidenceLag)))
		}
	}
	require.True(t, h.HasState(inRepair, epoch.Suspended))
}

func TestRetirementMatchesTransitiveClosure(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHistory(t, 12)
		h.Number = 50
		for _, member := range h.Members[1:] {
			member.State = rapid.SampledFrom([]epoch.State{epoch.Fenced, epoch.Fenced, epoch.Suspended}).Draw(t, "state")
			member.LastAnswered = rapid.Uint32Range(0, 40).Draw(t, "lastAnswered")
			member.LastEligible = member.LastAnswered + rapid.Uint32Range(0, 6).Draw(t, "length")
		}
		require.NoError(t, h.Validate(blockSize))
		polled := h.Epoch
		h.runRound()
		for _, member := range polled.Members[1:] {
			linked := []*epoch.Member{member}
			for index := 0; index < len(linked); index++ {
				for _, other := range polled.Members {
					overlaps := max(other.LastAnswered, linked[index].LastAnswered) <= min(other.LastEligible, linked[index].LastEligible)
					if other.State != epoch.Active && overlaps && !slices.Contains(linked, other) {
						linked = append(linked, other)
					}
				}
			}
			expectedBlockers := slices.DeleteFunc(linked, func(other *epoch.Member) bool { return other.State == epoch.Fenced })
			require.Equal(t, len(expectedBlockers) == 0, h.IsRetired(member.ID))
			if member.State == epoch.Fenced {
				require.ElementsMatch(t, expectedBlockers, polled.FindBlockers()[member])
			}
		}
	})
}
