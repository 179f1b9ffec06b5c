package cluster_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/localapi"
)

// The old host's reports omit its pinned addresses, and it rejects a request for one that a matchmaker relays.
func TestUpgradedHostsGetTheLastPinnedAddressesOfAnOldHost(t *testing.T) {
	t.Parallel()
	for _, siteSizes := range [][]int{{12}, {2, 2, 2}, {4, 4}} {
		t.Run(fmt.Sprint(siteSizes), func(t *testing.T) {
			runForEachRollbackTarget(t, func(t *testing.T, release string) {
				requireLastPinnedAddressesUsable(t, startClusterOfRelease(t, release, siteSizes...))
			})
		})
	}
}

func requireLastPinnedAddressesUsable(t *testing.T, f *fixture) {
	owner, upgraded := f.Hosts()[0], f.Hosts()[1:]
	for _, host := range upgraded {
		f.upgradeHost(host)
	}
	f.waitForAgreement()
	address := netip.MustParsePrefix(blockCIDR).Addr().Next()
	for range upgraded {
		address = address.Next()
		reply := f.startContainer(owner, address)
		require.Equal(t, localapi.OK, reply.Outcome, reply.Message)
	}
	f.exhaustSpace(upgraded...)
	f.releaseContainers(owner)
	for _, host := range upgraded {
		// Such a start waits 0.6 s before it accepts a pinned address, so a busy machine can make it time out.
		reply := f.startContainer(host, netip.Addr{})
		for retryCount := 0; retryCount < 2 && reply.Outcome != localapi.OK; retryCount++ {
			reply = f.startContainer(host, netip.Addr{})
		}
		require.Equal(t, localapi.OK, reply.Outcome, "%s: %s", host.Name, reply.Message)
	}
}
