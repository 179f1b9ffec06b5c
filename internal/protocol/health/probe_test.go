package health

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/testing/simulator/clock"
)

type mockNetwork struct {
	messaging.Network
	handlers map[messaging.Kind]messaging.Handler
}

func (n *mockNetwork) Send(hostid.Node, messaging.Kind, any) {}
func (n *mockNetwork) Subscribe(messaging.Observer)          {}
func (n *mockNetwork) SetHandler(kind messaging.Kind, handler messaging.Handler) {
	n.handlers[kind] = handler
}

func TestEachKindOfAnswerShowsThatItsOwnIdentityIsAlive(t *testing.T) {
	peerID, successorID := hostid.ID{Domain: 1, Node: 2}, hostid.ID{Domain: 1, Epoch: 1, Node: 2}
	for _, answeringID := range []hostid.ID{peerID, successorID} {
		for _, kind := range []messaging.Kind{messaging.KindLivenessAnswer, messaging.KindUnsyncedAnswer} {
			network := &mockNetwork{handlers: map[messaging.Kind]messaging.Handler{}}
			environment := &env.Environment{Loop: clock.NewLoop(new(clock.Scheduler), 1, func() {}), Random: rand.New(rand.NewPCG(1, 1))}
			probe := &Probe{Targets: []hostid.Node{peerID.Node}, IsCommand: true, Timeout: HostTimeout, Done: func(paxos.NodeSet) {}}
			New(environment, network, nil, nil).StartProbe(probe)
			require.False(t, probe.IsAlive(peerID))
			var body any = unsyncedAnswer{probe.token, answeringID}
			if kind == messaging.KindLivenessAnswer {
				answer := livenessAnswer{Token: probe.token}
				answer.Host.ID = answeringID
				body = answer
			}
			require.NoError(t, network.handlers[kind](peerID.Node, codec.Encode(body)))
			require.Equal(t, answeringID == peerID, probe.IsAlive(peerID), kind)
		}
	}
}
