package reclaim

import (
	"log/slog"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/membership"
	"ringlet/internal/testing/simulator/clock"
	"ringlet/internal/testing/simulator/disk"
)

// silentNetwork is that of a host that has not started.
type silentNetwork struct{ messaging.Network }

func (silentNetwork) SetHandler(messaging.Kind, messaging.Handler) {}
func (silentNetwork) Subscribe(messaging.Observer)                 {}

// newTestReclaimer returns a reclaimer whose replica has the epoch newest.
func newTestReclaimer(t *testing.T, newest *epoch.Epoch) *Reclaimer {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	environment := &env.Environment{
		Loop: clock.NewLoop(new(clock.Scheduler), 1, func() {}), Log: env.NewLog(&disk.Disk{DiscardsEntries: true}),
		Logger: slog.New(slog.DiscardHandler), Counters: env.Counters{},
	}
	state := replica.New(addresses, environment.Log)
	require.NoError(t, state.StoreGenesis(&replica.Genesis{Cluster: 1, Block: addresses}, 1))
	require.NoError(t, state.StoreEpoch(newest, 1))
	return New(environment, state, membership.New(environment, silentNetwork{}, state, nil))
}

func TestOnlyAnAnswerAfterTheDeclarationShowsThatItsHostIsAlive(t *testing.T) {
	const declaredUnder = 2
	id := hostid.ID{Domain: 2, Node: 4}
	for _, test := range []struct {
		number             uint32
		state              epoch.State
		isRefuted, isAlive bool
	}{{2, epoch.Active, true, false}, {3, epoch.Active, true, true}, {3, epoch.Active, false, false}, {4, epoch.Active, false, true}, {4, epoch.Suspended, false, false}} {
		newest := &epoch.Epoch{Domain: 2, Number: test.number, Members: []*epoch.Member{{ID: id, State: test.state}}}
		if test.isRefuted {
			newest.Refuted = []hostid.ID{id}
		}
		run := reclaimRun{
			Reclaimer: newTestReclaimer(t, newest),
			isAlive:   map[hostid.ID]bool{}, declaredUnder: map[hostid.ID]uint32{id: declaredUnder},
		}
		require.Equal(t, test.isAlive, run.isSettled(), test)
		require.Equal(t, test.isAlive, run.isAlive[id], test)
	}
}
