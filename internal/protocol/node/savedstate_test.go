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
		if node > newest-3 {
			current.Voters = append(current.Voters, id)
		}
	}
	log.Append(entryNode, codec.Encode(storedNode{Node: self, Site: "a"}))
	state := replica.New(addresses, env.NewLog(log))
	require.NoError(t, state.StoreGenesis(&replica.Genesis{Cluster: 1, Block: addresses}, 1))
	require.NoError(t, state.StoreEpoch(current, 1))
	return log.replayEntries
}

func TestSimultaneousLateMountsKeepAMajorityOfTheVoters(t *testing.T) {
	// The nodes 4, 5 and 6 replace 1, 2 and 3 in turn.
	isNeeded := func(self, newest hostid.Node) bool {
		result, err := IsSavedVoterNeeded(createSavedLog(t, self, newest), createSavedLog(t, self-3, self-1))
		require.NoError(t, err)
		return result
	}
	require.False(t, isNeeded(4, 4), "a single late mount returns to the disk's state")
	require.Equal(t, []bool{true, true, false}, []bool{isNeeded(4, 6), isNeeded(5, 6), isNeeded(6, 6)})
}
