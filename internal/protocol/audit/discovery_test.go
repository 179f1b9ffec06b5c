package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// addProcess adds a daemon with the state of original, which only relay has a link to. It answers last.
func (f *testFleet) addProcess(original, relay *testHost, self Self) *testHost {
	host := &testHost{
		fleet: f, id: hostid.ID{Domain: 1, Node: self.Node}, self: self, replyDelay: 200 * time.Millisecond, handlers: map[messaging.Kind]messaging.Handler{},
	}
	host.Auditor = New(original.environment, host, original.state, original.local, Host{DescribeSelf: func() Self { return self }, ReadKernel: original.host.ReadKernel})
	relay.neighbors = append(relay.neighbors, messaging.Peer{Node: self.Node, Incarnation: self.Incarnation, Name: self.Host.Name, Site: self.Host.Site})
	f.hosts = append(f.hosts, host)
	return host
}

func TestCheckWaitsForAChainOfHostsOutsideTheMemberTables(t *testing.T) {
	fleet := newTestFleet(t)
	first := fleet.addProcess(fleet.hosts[1], fleet.hosts[5], Self{Node: 100, Host: api.Host{Name: "first", Site: "a"}})
	second := fleet.addProcess(fleet.hosts[2], first, Self{Node: 101, Host: api.Host{Name: "second", Site: "a"}})
	second.replyDelay = time.Second
	require.Equal(t, 34, runOperation(fleet, fleet.hosts[0].Check).AnsweredCount)

	second.isDown = true
	require.Equal(t, []api.Host{second.self.Host}, runOperation(fleet, fleet.hosts[0].Check).Unreached)
}

func TestCheckWaitsForTheEpochsOfEveryReport(t *testing.T) {
	fleet := newTestFleet(t)
	operator, informed := fleet.hosts[0], fleet.hosts[1]
	member := &epoch.Member{ID: hostid.ID{Domain: 2, Node: 100}, Name: "b-00"}
	storeEpoch := func(host *testHost) {
		require.NoError(t, host.state.StoreEpoch(epoch.NewFirst(2, "b", []*epoch.Member{member}, nil), replica.Local))
	}
	storeEpoch(informed)
	require.False(t, runOperation(fleet, operator.Check).HasPassed)

	fleet.scheduler.AfterFunc(time.Second, func() { storeEpoch(operator) })
	require.Equal(t, []api.Host{{ID: member.ID.String(), Name: member.Name, Site: "b"}}, runOperation(fleet, operator.Check).Unreached)
}

func TestCheckNamesAnOwnerThatOnlyAnotherHostKnows(t *testing.T) {
	fleet := newTestFleet(t)
	owner := hostid.ID{Domain: 1, Epoch: fleet.hosts[0].state.Epoch(1).Number, Node: 100}
	fleet.hosts[1].mergeGrant(shareSize+6, owner)
	require.Equal(t, []api.Host{{ID: owner.String(), Site: "a"}}, runOperation(fleet, fleet.hosts[0].Check).Unreached)
}

func TestCheckTellsACloneFromALinkToAnEndedProcess(t *testing.T) {
	fleet := newTestFleet(t)
	original := fleet.hosts[1]
	original.self.Incarnation = 1
	clone := fleet.addProcess(original, fleet.hosts[5], Self{Node: original.self.Node, Incarnation: 2, Host: original.self.Host})
	result := runOperation(fleet, fleet.hosts[0].Check)
	require.True(t, result.HasFindings)
	require.Equal(t, []api.Host{original.self.Host}, result.Cloned)
	require.False(t, runOperation(fleet, original.Check).HasPassed)

	// A clone whose link is failing is as silent as an ended process, so the check is incomplete.
	clone.isDown = true
	result = runOperation(fleet, fleet.hosts[0].Check)
	require.False(t, result.HasFindings)
	require.False(t, result.HasPassed)
	require.Equal(t, []api.Host{original.self.Host}, result.Unreached)
}

// mergeGrantEachSecond makes each of receivers merge a new record every second.
func (f *testFleet) mergeGrantEachSecond(firstOffset block.Offset, receivers ...*testHost) {
	for index := range block.Offset(90) {
		for _, receiver := range receivers {
			f.scheduler.AfterFunc(time.Duration(index)*time.Second, func() { receiver.mergeGrant(firstOffset+index, f.hosts[4].id) })
		}
	}
}

func TestCheckFindsARingDifferenceThatKeepsChanging(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.mergeGrantEachSecond(40000, fleet.hosts[4])
	fleet.hosts[4].mergeGrant(40100, fleet.hosts[4].id)
	require.Equal(t, []api.Host{fleet.hosts[4].self.Host}, runOperation(fleet, fleet.hosts[0].Check).Disagreeing)
}

func TestCheckFindsARingDifferenceThatBeginsDuringTheCheck(t *testing.T) {
	fleet := newTestFleet(t)
	diverging := fleet.hosts[4]
	for index := range block.Offset(10) {
		fleet.scheduler.AfterFunc(time.Duration(index)*time.Second, func() { diverging.mergeGrant(40000+index, diverging.id) })
	}
	require.False(t, runOperation(fleet, fleet.hosts[0].Check).HasPassed)
}

func TestCheckFindsAHostThatMergesNoMoreRecords(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.hosts[5].mergeGrant(40100, fleet.hosts[4].id)
	fleet.mergeGrantEachSecond(40000, append(fleet.hosts[:5:5], fleet.hosts[6:]...)...)
	require.Equal(t, []api.Host{fleet.hosts[5].self.Host}, runOperation(fleet, fleet.hosts[0].Check).Disagreeing)
}

// The local hash is unchanged in the first three passes, but no record is in transit for 3 s.
func TestCheckIgnoresTwoSlowRecordsInARow(t *testing.T) {
	fleet := newTestFleet(t)
	local, remote := fleet.hosts[0], fleet.hosts[4]
	for _, host := range fleet.hosts {
		oldDelay, newDelay := time.Duration(0), 3800*time.Millisecond
		if host == remote {
			oldDelay, newDelay = time.Second, time.Second
		}
		fleet.scheduler.AfterFunc(oldDelay, func() { host.mergeGrant(40000, remote.id) })
		fleet.scheduler.AfterFunc(newDelay, func() { host.mergeGrant(40001, remote.id) })
	}
	local.mergeGrant(40000, remote.id)
	result := runOperation(fleet, local.Check)
	require.True(t, result.HasPassed, "%+v", result)
}
