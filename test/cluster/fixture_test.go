package cluster_test

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/network"
	"ringlet/internal/testing/testbed/trace"
)

const (
	blockCIDR          = "10.32.0.0/23"
	usableAddressCount = 512 - 3
	// waitTimeout is generous, so that a loaded machine does not fail a test.
	waitTimeout  = 90 * time.Second
	pollInterval = 100 * time.Millisecond
)

// fixture is a cluster that fails the test if it hands out a held address.
type fixture struct {
	*cluster.Cluster
	t          *testing.T
	startCount atomic.Int64
	// oldRingletPath is the symbolic link that startClusterOfRelease has created.
	oldRingletPath string

	mutex   sync.Mutex
	holders map[netip.Addr]container
}

type container struct {
	host *cluster.Host
	id   string
}

// newFixture starts daemons without `ringlet init`. siteSizes are the sizes of
// the sites a, b, c..., whose hosts are named a1, a2...
func newFixture(t *testing.T, siteSizes ...int) *fixture {
	return startDaemons(t, newConfig(t, siteSizes...))
}

func newConfig(t *testing.T, siteSizes ...int) cluster.Config {
	config := cluster.Config{
		CIDR:          netip.MustParsePrefix(blockCIDR),
		NetworkMode:   network.ModeProxy,
		RingletPath:   filepath.Join(os.Getenv(binaryDirectoryVariable), "ringlet"),
		TestbedPath:   filepath.Join(os.Getenv(binaryDirectoryVariable), "ringlet-testbed"),
		WorkDirectory: t.TempDir(),
	}
	if network.IsInNamespace() {
		config.NetworkMode = network.ModeNftables
	}
	for siteIndex, size := range siteSizes {
		site := string(rune('a' + siteIndex))
		for index := range size {
			config.Founders = append(config.Founders, trace.Host{Name: fmt.Sprint(site, index+1), Site: site})
		}
	}
	return config
}

func startDaemons(t *testing.T, config cluster.Config) *fixture {
	daemons, err := cluster.New(config)
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.NoError(t, daemons.Close())
		for _, host := range daemons.Hosts() {
			if t.Failed() {
				t.Logf("end of the log of %s:\n%s", host.Name, host.ReadLogTail())
			}
		}
	})
	f := &fixture{Cluster: daemons, t: t, holders: map[netip.Addr]container{}}
	require.NoError(t, f.StartDaemons(f.newContext()))
	return f
}

func startCluster(t *testing.T, siteSizes ...int) *fixture {
	return newFixture(t, siteSizes...).foundCluster()
}

func (f *fixture) foundCluster() *fixture {
	require.NoError(f.t, f.RunInit(f.newContext()))
	require.NoError(f.t, f.WaitUntilServing(f.newContext()))
	f.waitForAgreement()
	return f
}

func (f *fixture) newContext() context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	f.t.Cleanup(cancel)
	return ctx
}

// addHost adds a host, in the site that its first letter names, without starting it.
func (f *fixture) addHost(name string) *cluster.Host {
	require.NoError(f.t, f.AddHost(name, name[:1]))
	return f.FindHost(name)
}

func (f *fixture) startServing(host *cluster.Host) *cluster.Host {
	require.NoError(f.t, host.Start(f.newContext()))
	require.NoError(f.t, host.WaitUntilServing(f.newContext()))
	return host
}

// isolateHosts cuts the given hosts or sites off from all others.
func (f *fixture) isolateHosts(names ...string) {
	others := slices.DeleteFunc([]string{"a", "b", "c"}, func(site string) bool { return slices.Contains(names, site) })
	require.NoError(f.t, f.Partition([][]string{names, others}, false))
}

// startContainer requests address, or any address if it is not valid.
func (f *fixture) startContainer(host *cluster.Host, address netip.Addr) localapi.Reply {
	id := fmt.Sprint("container-", f.startCount.Add(1))
	reply := host.ClaimAddress(id, address)
	if reply.Outcome == localapi.OK {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if holder, isHeld := f.holders[reply.Address]; isHeld {
			f.t.Errorf("%s went to %s on %s while %s on %s holds it", reply.Address, id, host.Name, holder.id, holder.host.Name)
		}
		f.holders[reply.Address] = container{host, id}
	}
	return reply
}

func (f *fixture) startContainers(host *cluster.Host, count int) {
	for range count {
		reply := f.startContainer(host, netip.Addr{})
		require.Equal(f.t, localapi.OK, reply.Outcome, "%s: %s", host.Name, reply.Message)
	}
}

// exhaustSpace starts containers on all hosts at once, until each refuses.
func (f *fixture) exhaustSpace(hosts ...*cluster.Host) {
	var group sync.WaitGroup
	for _, host := range hosts {
		group.Go(func() {
			reply := localapi.Reply{Outcome: localapi.OK}
			for reply.Outcome == localapi.OK && !f.t.Failed() {
				reply = f.startContainer(host, netip.Addr{})
			}
			assert.Contains(f.t, []localapi.Outcome{localapi.NoSpace, localapi.NotReady}, reply.Outcome, "%s: %s", host.Name, reply.Message)
		})
	}
	group.Wait()
}

// forgetContainers ends the containers of host without telling its daemon.
func (f *fixture) forgetContainers(host *cluster.Host) (ids []string) {
	for address, holder := range f.holders {
		if holder.host == host {
			ids = append(ids, holder.id)
			delete(f.holders, address)
		}
	}
	return ids
}

func (f *fixture) releaseContainers(host *cluster.Host) {
	for _, id := range f.forgetContainers(host) {
		require.Equal(f.t, localapi.Reply{Outcome: localapi.OK}, host.Release(id))
	}
}

func (f *fixture) destroyHost(host *cluster.Host) {
	require.NoError(f.t, host.Destroy())
	f.forgetContainers(host)
}

func (f *fixture) listRunningHosts() []*cluster.Host {
	return slices.DeleteFunc(f.Hosts(), func(host *cluster.Host) bool {
		_, hasExited := host.PollExit()
		return hasExited
	})
}

func (f *fixture) getStatus(host *cluster.Host) localapi.Status {
	status, err := host.GetStatus()
	require.NoError(f.t, err)
	return status
}

func (f *fixture) waitUntil(check func(t *assert.CollectT)) {
	require.EventuallyWithT(f.t, check, waitTimeout, pollInterval)
}

// waitForOutput repeats a client command until it prints expected.
func (f *fixture) waitForOutput(host *cluster.Host, expected string, arguments ...string) {
	f.waitUntil(func(t *assert.CollectT) {
		output, err := host.RunCommand(f.t.Context(), arguments...)
		require.Contains(t, fmt.Sprint(output, err), expected)
	})
}

// waitForAgreement waits until all running hosts have the same ring digest.
func (f *fixture) waitForAgreement() {
	f.waitUntil(func(t *assert.CollectT) {
		namesByDigest := map[string][]string{}
		for _, host := range f.listRunningHosts() {
			status, err := host.GetStatus()
			require.NoError(t, err)
			namesByDigest[status.RingDigest] = append(namesByDigest[status.RingDigest], host.Name)
		}
		require.Len(t, namesByDigest, 1)
	})
}

// listOwnedRanges returns the ranges of any identity of owner in the ring of observer.
func listOwnedRanges(t require.TestingT, observer, owner *cluster.Host) []localapi.Range {
	ranges, err := observer.GetRing()
	require.NoError(t, err)
	require.NotEmpty(t, owner.Identities())
	return slices.DeleteFunc(ranges, func(owned localapi.Range) bool { return !slices.Contains(owner.Identities(), owned.Owner) })
}

func (f *fixture) waitForReclaim(observer, departed *cluster.Host) {
	f.waitUntil(func(t *assert.CollectT) {
		require.Empty(t, listOwnedRanges(t, observer, departed), "ranges of %s in the ring of %s", departed.Name, observer.Name)
	})
}

// requireAllocationsKept compares the daemon's allocations with its containers.
func (f *fixture) requireAllocationsKept(host *cluster.Host) {
	var expected []localapi.Allocation
	for address, holder := range f.holders {
		if holder.host == host {
			expected = append(expected, localapi.Allocation{ID: holder.id, Address: address})
		}
	}
	listed, err := host.ListAllocations()
	require.NoError(f.t, err)
	require.ElementsMatch(f.t, expected, listed)
}

// requireWholeBlockUsable allocates every remaining address from host, which
// shows that no space was lost and that no held address is handed out again.
func (f *fixture) requireWholeBlockUsable(host *cluster.Host) {
	f.waitUntil(func(t *assert.CollectT) {
		f.exhaustSpace(host)
		require.Equal(t, usableAddressCount, len(f.holders))
	})
	f.exhaustSpace(f.listRunningHosts()...)
	require.Equal(f.t, usableAddressCount, len(f.holders))
	f.waitForAgreement()
}
