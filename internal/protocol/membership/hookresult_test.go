package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// A call of the hook takes seconds, so its result is compared with the state at its end.
func TestHookReportIsEvidenceOnlyAgainstAVerifiedMemberThatIsSilent(t *testing.T) {
	for name, test := range map[string]struct {
		isUnverified, isExisting, isMachineIDShared, hasFailedStorage bool
		expectedEvidenceCount                                         int
	}{
		"verified":          {expectedEvidenceCount: 1},
		"unverified":        {isUnverified: true},
		"not reported":      {isExisting: true},
		"shared machine ID": {isMachineIDShared: true},
		"failed disk":       {hasFailedStorage: true},
	} {
		h, peer, local := newMockHost(t), &epoch.Member{ID: peerID, Name: "peer", MachineID: "peer"}, &epoch.Member{ID: localID}
		if test.isMachineIDShared {
			local.MachineID = peer.MachineID
		}
		require.NoError(t, h.replica.StoreEpoch(h.replica.Epoch(1).ComputeNext(&epoch.PollResult{
			Checkpoint: h.replica.Ring(), Responders: map[hostid.ID]epoch.Responder{localID: {Description: local}, peerID: {Description: peer}},
			HookAnswers: map[epoch.HookAnswer]bool{{ID: peerID, MachineID: peer.MachineID}: !test.isUnverified},
		}), 1))
		if test.hasFailedStorage {
			require.NoError(t, h.deliverMessage(peerID, messaging.KindStorageFailure, struct{}{}))
		}
		var result HookResult
		if !test.isExisting {
			result.Destroyed = []hostid.ID{peerID}
		}
		h.domains.getDomain(1).hook.publishResult(HookQuery{Unreachable: []*epoch.Member{peer}}, result)
		require.EqualValues(t, test.expectedEvidenceCount, h.environment.Counters["membership.fence_hook_evidence"], name)
	}
}
