package routes

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/platform/netwatch"
	"ringlet/internal/platform/routetable"
)

func addToAddress(base string, offset int) netip.Addr {
	octets := netip.MustParseAddr(base).AsSlice()
	last := octets[len(octets)-4:]
	binary.BigEndian.PutUint32(last, binary.BigEndian.Uint32(last)+uint32(offset))
	address, _ := netip.AddrFromSlice(octets)
	return address
}

// buildFleet returns peerCount hosts behind the fixture's router, whose routeCount CIDRs alternate.
func buildFleet(peerCount, routeCount int) Ownership {
	fleet := Ownership{IsKnown: true, SelfID: "local", Blocks: parsePrefixes("10.32.0.0/12"), Scope: routetable.Everything, HasAllMembers: true}
	for index := range peerCount {
		member := Member{ID: fmt.Sprint(index), Endpoint: netip.AddrPortFrom(addToAddress("172.16.0.1", index), 6790).String()}
		fleet.Members, fleet.Hosts = append(fleet.Members, member), append(fleet.Hosts, api.HostRoutes{Host: api.Host{ID: member.ID}, Endpoint: member.Endpoint})
	}
	for index := range routeCount {
		owner := &fleet.Hosts[index%peerCount]
		owner.CIDRs = append(owner.CIDRs, netip.PrefixFrom(addToAddress("10.32.0.0", 4*index), 30))
	}
	return fleet
}

// timeUpdate returns the duration of one update of the routes.
func (f *fixture) timeUpdate(ownership Ownership) time.Duration {
	f.ownership = ownership
	startTime := time.Now()
	f.applyChanges(netwatch.Changes{IsIncomplete: ownership.HasAllMembers})
	return time.Since(startTime)
}

// BenchmarkInstallation compares the installation of a fleet's routes, with the tunnel's firewall
// rules and host routes, with `ip -batch` for only its nexthop objects and routes. It needs root.
func BenchmarkInstallation(b *testing.B) {
	const peerCount, routeCount = 16_000, 150_000
	fleet := buildFleet(peerCount, routeCount)
	var commands strings.Builder
	for index, peer := range fleet.Hosts {
		fmt.Fprintf(&commands, "nexthop add id %d encap ip id 82 dst %s via 169.254.82.2 dev ringlet0 onlink\n", index+1, netip.MustParseAddrPort(peer.Endpoint).Addr())
	}
	for index := range routeCount {
		fmt.Fprintf(&commands, "route add %s nhid %d\n", fleet.Hosts[index%peerCount].CIDRs[index/peerCount], index%peerCount+1)
	}
	path := filepath.Join(b.TempDir(), "commands")
	require.NoError(b, os.WriteFile(path, []byte(commands.String()), 0o600))

	batched := newTunnelFixture(b)
	startTime := time.Now()
	batched.runScript("ip -batch " + path)
	batchDuration := time.Since(startTime)

	f := newTunnelFixture(b)
	duration := f.timeUpdate(fleet)
	require.Equal(b, fmt.Sprintln(routeCount), f.runScript("ip route show proto 82 | wc -l"))
	b.ReportMetric(batchDuration.Seconds(), "ip-batch-s")
	b.ReportMetric(duration.Seconds(), "install-s")
	b.ReportMetric(duration.Seconds()/batchDuration.Seconds(), "ratio")
	b.ReportMetric(f.timeUpdate(fleet).Seconds(), "audit-s")
}

// BenchmarkChange measures the median time to move one CIDR, and to admit one member, in fleets of several sizes. It needs root.
func BenchmarkChange(b *testing.B) {
	const changeCount = 101
	for _, peerCount := range []int{160, 1_600, 16_000} {
		routeCount := peerCount * 150 / 16
		b.Run(fmt.Sprintf("routes=%d", routeCount), func(b *testing.B) {
			f, fleet := newTunnelFixture(b), buildFleet(peerCount, routeCount)
			f.timeUpdate(fleet)
			var moves, joins []time.Duration
			for index := range changeCount {
				change, recipient := Ownership{IsKnown: true, SelfID: "local", Blocks: fleet.Blocks}, fleet.Hosts[index+1]
				recipient.CIDRs = fleet.Hosts[index].CIDRs[index%9:][:1]
				move := change
				move.Scope, move.Hosts = recipient.CIDRs, []api.HostRoutes{recipient}
				moves = append(moves, f.timeUpdate(move))
				change.Members = []Member{{ID: fmt.Sprint("joiner", index), Endpoint: netip.AddrPortFrom(addToAddress("172.17.0.1", index), 6790).String()}}
				joins = append(joins, f.timeUpdate(change))
			}
			require.Equal(b, routeCount, f.table.CountRoutes())
			for unit, durations := range map[string][]time.Duration{"move-µs": moves, "join-µs": joins} {
				slices.Sort(durations)
				b.ReportMetric(float64(durations[changeCount/2].Microseconds()), unit)
			}
		})
	}
}
