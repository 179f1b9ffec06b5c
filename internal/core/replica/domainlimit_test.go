package replica_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/knownbug"
)

func createSiteDomain(domain hostid.Domain) *epoch.Epoch {
	return epoch.NewFirst(domain, fmt.Sprint("site", uint64(domain)), []*epoch.Member{{ID: hostid.ID{Domain: domain, Node: hostid.Node(10 + domain)}}}, nil)
}

// createReplicaBelowSiteLimit returns a replica with room for one more site.
func createReplicaBelowSiteLimit(t *testing.T, version replica.Version) *replica.Replica {
	state := createReplica(t, env.NewLog(&memoryLog{}))
	require.NoError(t, state.RaiseVersion(version))
	for domain := hostid.Domain(2); domain < replica.MaxSiteCount; domain++ {
		require.NoError(t, state.StoreEpoch(createSiteDomain(domain), 1))
	}
	require.NoError(t, state.CheckSiteLimit("new"))
	return state
}

// Two founders each see one domain fewer than the limit, and found different ones.
func TestReplicasMergeDomainsThatWereFoundedConcurrentlyAtTheLimit(t *testing.T) {
	for _, version := range []replica.Version{replica.Version5, replica.Version6} {
		var replicas [2]*replica.Replica
		for index := range replicas {
			replicas[index] = createReplicaBelowSiteLimit(t, version)
			require.NoError(t, replicas[index].StoreEpoch(createSiteDomain(hostid.Domain(replica.MaxSiteCount+index)), 1))
		}
		require.NoError(t, replicas[0].StoreEpoch(replicas[1].Epoch(replica.MaxSiteCount+1), 1))
		require.NoError(t, replicas[1].StoreEpoch(replicas[0].Epoch(replica.MaxSiteCount), 1))
		require.Equal(t, replicas[0].Epochs()[1:], replicas[1].Epochs()[1:])
		require.Error(t, replicas[0].CheckSiteLimit("new"))
	}
}

func TestRetiredSiteStopsCountingFromVersion6(t *testing.T) {
	state := createReplicaBelowSiteLimit(t, replica.Version5)
	require.NoError(t, state.StoreEpoch(createSiteDomain(replica.MaxSiteCount), 1))
	retired := createSiteDomain(2)
	retired.Number, retired.Members[0].State = 2, epoch.Fenced
	require.NoError(t, state.StoreEpoch(retired, 1))
	knownbug.ExpectFailure(t, "N530", state.CheckSiteLimit("new"), "raise the cluster version")

	require.NoError(t, state.RaiseVersion(replica.Version6))
	require.NoError(t, state.CheckSiteLimit("new"))
	require.NoError(t, state.StoreEpoch(createSiteDomain(replica.MaxSiteCount+1), 1))
	require.ErrorContains(t, state.CheckSiteLimit("new"), "limit of 1024 sites")
	require.NoError(t, state.CheckSiteLimit("site3"), "a second domain adds no site")
}
