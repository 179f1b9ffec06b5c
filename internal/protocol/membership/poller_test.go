package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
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

func TestOnlyAnAnswerAfterTheDeclarationShowsThatItsHostIsAlive(t *testing.T) {
	const declaredUnder = 2
	for _, test := range []struct {
		number             uint32
		state              epoch.State
		isRefuted, isAlive bool
	}{{2, epoch.Active, true, false}, {3, epoch.Active, true, true}, {3, epoch.Active, false, false}, {4, epoch.Active, false, true}, {4, epoch.Suspended, false, false}} {
		h, newest := newMockHost(t), &epoch.Epoch{Domain: 2, Number: test.number, Members: []*epoch.Member{{ID: foreignID, State: test.state}}}
		if test.isRefuted {
			newest.Refuted = []hostid.ID{foreignID}
		}
		require.NoError(t, h.replica.StoreEpoch(newest, 1))
		run := reclaimRun{reclaimer: h.reclaimer, isAlive: map[hostid.ID]bool{}, declaredUnder: map[hostid.ID]uint32{foreignID: declaredUnder}}
		require.Equal(t, test.isAlive, run.isSettled(), test)
		require.Equal(t, test.isAlive, run.isAlive[foreignID], test)
	}
}
