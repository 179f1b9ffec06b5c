package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeedNameIsUnlistedUnlessEveryAddressIsAMember(t *testing.T) {
	isUnlisted := func(endpoint string) bool { return endpoint != "member" }
	require.False(t, (&seedName{endpoint: "member"}).hasUnlistedAddress(isUnlisted))
	require.False(t, (&seedName{endpoint: "seeds", addresses: []string{"member"}}).hasUnlistedAddress(isUnlisted))
	require.True(t, (&seedName{endpoint: "seeds", addresses: []string{"member", "remote"}}).hasUnlistedAddress(isUnlisted))
	require.True(t, (&seedName{endpoint: "seeds"}).hasUnlistedAddress(isUnlisted))
}
