package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

func TestJoinerCountsOnlyForADomainThatIsNotDefunct(t *testing.T) {
	departed, survivor := hostid.ID{Domain: 1, Epoch: 1, Node: 1}, hostid.ID{Domain: 2, Node: 2}
	s := &step{poll: &fleetPoll{answers: map[hostid.Node]*recoveryAnswer{
		departed.Node: {Site: "c", HasLeft: true}, survivor.Node: {Site: "a"}, 3: {Site: "c"},
	}}}
	empty := &epoch.Epoch{Domain: 1, Site: "c", Number: 5, Voters: []hostid.ID{departed, survivor}}
	require.False(t, s.canHaveMember([]*epoch.Epoch{empty}))
	empty.Voters = []hostid.ID{survivor}
	require.True(t, s.canHaveMember([]*epoch.Epoch{empty}))
}

func TestDomainNeedsAnExistingMemberOrARunningHostOfItsSite(t *testing.T) {
	open := []*epoch.Epoch{createEpoch(1)}
	s := &step{poll: &fleetPoll{answers: map[hostid.Node]*recoveryAnswer{2: {Site: "a", HasLeft: true}, 4: {Site: "b"}}}}
	require.False(t, s.canHaveMember(open))
	s.existing = paxos.NodeSet{1: true}
	require.True(t, s.canHaveMember(open))
}
