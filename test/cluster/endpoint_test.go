package cluster_test

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"ringlet/internal/testing/prerequisite"
	"ringlet/internal/testing/testbed/network"
)

func requireNamespace(t *testing.T) {
	if !network.IsInNamespace() {
		prerequisite.ReportMissing(t, "the test needs its own network namespace")
	}
}

func runScript(t *testing.T, script string) {
	output, err := exec.Command("sh", "-ec", script).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// serveDNS answers every A query on address with the current records, after delay.
func serveDNS(t *testing.T, address string, delay time.Duration, records *atomic.Pointer[[]netip.Addr]) {
	socket, err := net.ListenPacket("udp", address+":53")
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	go func() {
		for buffer := make([]byte, 512); ; {
			length, client, err := socket.ReadFrom(buffer)
			var message dnsmessage.Message
			if err != nil || message.Unpack(buffer[:length]) != nil {
				return
			}
			message.Response, message.RecursionAvailable, message.Additionals = true, true, nil
			for _, record := range *records.Load() {
				if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
					header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
					message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: record.As4()}})
				}
			}
			reply, err := message.Pack()
			assert.NoError(t, err)
			time.AfterFunc(delay, func() { _, _ = socket.WriteTo(reply, client) })
		}
	}()
}

// newFixtureWithNameservers runs each daemon in a mount namespace with its own resolv.conf.
func newFixtureWithNameservers(t *testing.T, nameservers ...string) *fixture {
	config, directory := newConfig(t, 3), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "resolv.conf"), []byte("nameserver "+strings.Join(nameservers, "\nnameserver ")+"\n"), 0o600))
	wrapper := fmt.Sprintf("#!/bin/sh\nexec unshare --mount sh -c 'mount --bind %s/resolv.conf /etc/resolv.conf && exec \"$@\"' sh %s \"$@\"\n", directory, config.RingletPath)
	config.RingletPath = filepath.Join(directory, "ringlet")
	// A child process writes the file, because a concurrent fork would keep it open and fail its execution.
	runScript(t, fmt.Sprintf("cat >%s <<'END'\n%sEND\nchmod +x %[1]s", config.RingletPath, wrapper))
	return startDaemons(t, config)
}

func TestConcurrentInitsThroughOneNameFoundOneCluster(t *testing.T) {
	t.Parallel()
	requireNamespace(t)
	var records atomic.Pointer[[]netip.Addr]
	f := newFixtureWithNameservers(t, "127.253.0.4")
	var addresses []netip.Addr
	for _, host := range f.Hosts() {
		addresses = append(addresses, host.Advertise.Addr())
	}
	records.Store(&addresses)
	serveDNS(t, "127.253.0.4", 0, &records)
	for _, host := range f.Hosts() {
		host.Flags["join"] = fmt.Sprintf("seeds.test.:%d", host.Advertise.Port())
		require.NoError(t, host.Start(f.newContext()))
	}
	var group sync.WaitGroup
	for _, host := range f.Hosts() {
		group.Go(func() {
			_, err := host.RunCommand(f.newContext(), "init")
			assert.NoError(t, err)
		})
	}
	group.Wait()
	for _, host := range f.Hosts() {
		require.Equal(t, f.getClusterID(f.FindHost("a1")), f.getClusterID(host))
	}
}

// The first nameserver is silent, the second takes 2 s, and the name's first record is dead.
func TestHostJoinsThroughSlowDNSWhoseRecordsChange(t *testing.T) {
	t.Parallel()
	requireNamespace(t)
	var records atomic.Pointer[[]netip.Addr]
	records.Store(&[]netip.Addr{})
	serveDNS(t, "127.253.0.1", time.Hour, &records)
	serveDNS(t, "127.0.0.1", 2*time.Second, &records)
	f := newFixtureWithNameservers(t, "127.253.0.1", "127.0.0.1").foundCluster()
	seed, joiner := f.FindHost("a1"), f.addHost("a4")
	joiner.Flags["join"] = fmt.Sprintf("seeds.test.:%d", seed.Advertise.Port())
	require.NoError(t, joiner.Start(f.newContext()))
	f.waitForOutput(joiner, "DNS failed", "status")
	records.Store(&[]netip.Addr{netip.MustParseAddr("127.253.0.3"), seed.Advertise.Addr()})
	require.NoError(t, joiner.WaitUntilServing(f.newContext()))
}

func TestRoutesFollowTheAddressOfAHost(t *testing.T) {
	t.Parallel()
	requireNamespace(t)
	runScript(t, "ip link add moving type veth peer name moving-peer; ip link set moving up; ip link set moving-peer up; ip address add 192.0.2.1/24 dev moving")
	t.Cleanup(func() { runScript(t, "ip link delete moving") })
	f := startCluster(t, 3)
	observer, host := f.FindHost("a1"), f.addHost("a4")
	host.Flags["listen"], host.Flags["advertise"], host.Flags["join"] = "0.0.0.0:6791", "", "192.0.2.200:6790,"+host.Flags["join"]
	f.startContainers(f.startServing(host), 5)
	f.waitForOutput(observer, "192.0.2.1:6791", "routes", "--all", "--json")
	runScript(t, "ip address delete 192.0.2.1/24 dev moving; ip address add 192.0.2.2/24 dev moving")
	f.waitForOutput(observer, "192.0.2.2:6791", "routes", "--all", "--json")
	f.requireAllocationsKept(host)
	require.Len(t, host.Identities(), 1)
}
