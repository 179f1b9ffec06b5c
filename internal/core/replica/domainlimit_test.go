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

// Two founders each see one domain fewer than the limit, and found different ones.
func TestReplicasMergeDomainsThatWereFoundedConcurrentlyAtTheLimit(t *testing.T) {
	createDomain := func(domain hostid.Domain) *epoch.Epoch {
		return epoch.NewFirst(domain, fmt.Sprint("site", uint64(domain)), []*epoch.Member{{ID: hostid.ID{Domain: domain, Node: hostid.Node(10 + domain)}}}, nil)
	}
	var replicas [2]*replica.Replica
	for index := range replicas {
		replicas[index] = createReplica(t, env.NewLog(&memoryLog{}))
		for domain := hostid.Domain(2); domain < replica.MaxDomainCount; domain++ {
			require.NoError(t, replicas[index].StoreEpoch(createDomain(domain), 1))
		}
		require.NoError(t, replicas[index].StoreEpoch(createDomain(hostid.Domain(replica.MaxDomainCount+index)), 1))
	}
	knownbug.ExpectFailure(t, "N530", replicas[0].StoreEpoch(replicas[1].Epoch(replica.MaxDomainCount+1), 1), "exceeds the limit of")
}
