package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

func TestEachKindOfAnswerShowsThatItsOwnIdentityIsAlive(t *testing.T) {
	successorID := hostid.ID{Domain: peerID.Domain, Epoch: 1, Node: peerID.Node}
	for _, answeringID := range []hostid.ID{peerID, successorID} {
		for _, kind := range []messaging.Kind{messaging.KindLivenessAnswer, messaging.KindUnsyncedAnswer} {
			h, run := newMockHost(t), &LivenessPoll{Targets: []hostid.Node{peerID.Node}, Timeout: livenessTimeout, Done: func(LivenessAnswers) {}}
			h.poller.startPoll(run)
			require.False(t, run.IsAlive(peerID))
			var body any = unsyncedAnswer{run.token, answeringID}
			if kind == messaging.KindLivenessAnswer {
				body = LivenessAnswer{Token: run.token, Host: introduction{ID: answeringID}}
			}
			require.NoError(t, h.deliverMessage(peerID, kind, body))
			require.Equal(t, answeringID == peerID, run.IsAlive(peerID), kind)
		}
	}
}
