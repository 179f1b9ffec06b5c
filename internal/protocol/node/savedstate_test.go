package node

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

// savedLog holds entries, each a kind followed by its payload.
type savedLog [][]byte

func (l *savedLog) Append(kind env.EntryKind, payload []byte) uint64 {
	*l = append(*l, slices.Concat([]byte{kind}, payload))
	return uint64(len(*l))
}

func (l *savedLog) replayEntries(visit func(env.EntryKind, []byte) error) error {
	for _, entry := range *l {
		if err := visit(entry[0], entry[1:]); err != nil {
			return err
		}
	}
	return nil
}

// createSavedLog returns the log of self in a site with the nodes 1 to newest, of which the last three vote.
func createSavedLog(t *testing.T, self, newest hostid.Node) replayFunc {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/20"), netip.Addr{}, nil)
	require.NoError(t, err)
	log, current := &savedLog{}, &epoch.Epoch{Domain: 1, Site: "a", Number: 5, Generation: 1}
	for node := hostid.Node(1); node <= newest; node++ {
		id := hostid.ID{Domain: 1, Epoch: 1, Node: node}
		current.Members = append(current.Members, &epoch.Member{ID: id, State: epoch.Active})
		if node+3 > newest {
			current.Voters = append(current.Voters, id)
		}
	}
	log.Append(entryNode, codec.Encode(storedNode{Node: self, Site: "a"}))
	state := replica.New(addresses, env.NewLog(log))
	require.NoError(t, state.StoreGenesis(&replica.Genesis{Cluster: 1, Block: addresses}, 1))
	require.NoError(t, state.StoreEpoch(current, 1))
	return log.replayEntries
}

func TestSavedNodeIsAVoterOnlyBesideOtherMembers(t *testing.T) {
	isVoter := func(self, newest hostid.Node) bool {
		result, err := IsSavedNodeAVoter(createSavedLog(t, self, newest))
		require.NoError(t, err)
		return result
	}
	require.True(t, isVoter(4, 6))
	require.False(t, isVoter(3, 6))
	require.False(t, isVoter(1, 1))
}
