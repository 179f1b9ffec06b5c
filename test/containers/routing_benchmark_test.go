package containers

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

// dataPath is a client and a server behind the two ends of a tunnel.
type dataPath struct {
	client, server netnstest.Namespace
	serverAddress  string
}

// configureTunnelByHand connects two containers as flannel would: through a plain VXLAN link, with masquerading for all else.
func configureTunnelByHand(t testing.TB) dataPath {
	var containers []netnstest.Namespace
	for index, rack := range ipv4Racks {
		machine, container := createMachine(t, fmt.Sprint("manual", index), rack+"50"), netnstest.Create(t, "/run", fmt.Sprint("inside", index))
		machine.Run("sh", "-ec", `echo 1 >/proc/sys/net/ipv4/ip_forward
			ip link add tunnel up mtu 1450 type vxlan id 1 dstport 4789 remote $2; ip address add 10.99.9.1$0/24 dev tunnel
			ip link add inside up mtu 1450 type veth peer name eth0 mtu 1450 netns $3; ip address add 10.99.$0.1/24 dev inside
			ip route add 10.99.$1.0/24 via 10.99.9.1$1
			nft 'add table ip nat { chain egress { type nat hook postrouting priority 100; ip saddr 10.99.0.0/16 ip daddr != 10.99.0.0/16 masquerade; }; }'`,
			fmt.Sprint(index), fmt.Sprint(1-index), ipv4Racks[1-index]+"50", container.Path)
		container.Run("sh", "-ec", "ip link set eth0 up; ip address add 10.99.$0.2/24 dev eth0; ip route add default via 10.99.$0.1", fmt.Sprint(index))
		containers = append(containers, container)
	}
	return dataPath{containers[0], containers[1], "10.99.1.2"}
}

func (p dataPath) connect(t testing.TB) (client, server net.Conn) {
	var listener net.Listener
	runInNamespace(t, p.server, func() (err error) {
		listener, err = net.Listen("tcp", net.JoinHostPort(p.serverAddress, "0"))
		return err
	})
	defer listener.Close()
	runInNamespace(t, p.client, func() (err error) {
		client, err = net.Dial("tcp", listener.Addr().String())
		return err
	})
	server, err := listener.Accept()
	require.NoError(t, err)
	return client, server
}

// measureThroughput returns the Gbit/s of one TCP connection.
func (p dataPath) measureThroughput(t testing.TB) float64 {
	const duration = 250 * time.Millisecond
	client, server := p.connect(t)
	defer server.Close()
	go func() {
		defer client.Close()
		for buffer, deadline := make([]byte, 1<<20), time.Now().Add(duration); time.Now().Before(deadline); {
			_, _ = client.Write(buffer)
		}
	}()
	startTime, byteCount := time.Now(), 0
	for buffer := make([]byte, 1<<20); ; {
		length, err := server.Read(buffer)
		if byteCount += length; err != nil {
			require.ErrorIs(t, err, io.EOF)
			return 8 * float64(byteCount) / time.Since(startTime).Seconds() / 1e9
		}
	}
}

// measureRoundTrip returns microseconds. One thread serves both ends, so the result has no wake-up and no wire, only the kernel's work.
func (p dataPath) measureRoundTrip(t testing.TB) float64 {
	const exchangeCount = 5000
	client, server := p.connect(t)
	defer client.Close()
	defer server.Close()
	startTime, buffer := time.Now(), make([]byte, 1)
	for range exchangeCount {
		for _, ends := range [][2]net.Conn{{client, server}, {server, client}} {
			_, _ = ends[0].Write(buffer)
			if _, err := ends[1].Read(buffer); err != nil {
				t.Fatal(err)
			}
		}
	}
	return float64(time.Since(startTime).Microseconds()) / exchangeCount
}

func findMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// BenchmarkTunnel alternates between the daemon's tunnel and one that is configured by hand. It needs root.
func BenchmarkTunnel(b *testing.B) {
	runIsolated(b, tunnelPrograms, func() {
		hosts := startRacks(b, ipv4Racks, "--install-routes", "auto", "--masquerade")
		requireContainerTraffic(b, hosts)
		paths := []dataPath{configureTunnelByHand(b), {hosts[0].container, hosts[2].container, hosts[2].containerAddresses[0]}}
		for unit, measure := range map[string]func(dataPath, testing.TB) float64{"Gbit/s": dataPath.measureThroughput, "µs": dataPath.measureRoundTrip} {
			var manual, managed, ratios []float64
			for index := range 21 {
				manual, managed = append(manual, measure(paths[0], b)), append(managed, measure(paths[1], b))
				ratios = append(ratios, managed[index]/manual[index])
			}
			b.ReportMetric(findMedian(manual), "manual-"+unit)
			b.ReportMetric(findMedian(managed), "ringlet-"+unit)
			b.ReportMetric(findMedian(ratios), "ratio-of-"+unit)
		}
	})
}

// BenchmarkGrantedAddress measures the time from the reply to an ADD, whose address another host has
// just granted, until a third host's container has a reply from it. It needs root.
func BenchmarkGrantedAddress(b *testing.B) {
	runIsolated(b, tunnelPrograms, func() {
		const addCount = 200
		hosts := startRacks(b, ipv4Racks, "--install-routes", "auto", "--masquerade")
		requireContainerTraffic(b, hosts)
		sender, donor, recipient := hosts[0], hosts[1], hosts[2]
		// Under load, the sender learns of a grant seconds later. Without its daemon it never does.
		sender.stopWithSignal(os.Kill)
		client, static := listenUDP(b, sender.container, sender.address), netip.MustParseAddr(donor.findOwnedAddress())
		var delays []float64
		for index := range addCount {
			static = static.Next().Next()
			container := netnstest.Create(b, "/run", fmt.Sprint("granted", index))
			server := listenUDP(b, container, sender.address)
			go func() {
				for buffer := make([]byte, 1); ; {
					_, source, err := server.ReadFromUDPAddrPort(buffer)
					if err != nil {
						return
					}
					_, _ = server.WriteToUDPAddrPort(buffer, source)
				}
			}()
			recipient.runPlugin("ADD", pluginCall{mainPlugin: vethPlugin, containerID: fmt.Sprint(index), namespacePath: container.Path, arguments: "IP=" + static.String()})
			startTime, destination := time.Now(), getDestination(server, static.String())
			for source := (netip.AddrPort{}); source != destination; {
				require.Less(b, time.Since(startTime), waitTimeout)
				_, _ = client.WriteToUDPAddrPort([]byte{1}, destination)
				require.NoError(b, client.SetReadDeadline(time.Now().Add(time.Millisecond)))
				_, source, _ = client.ReadFromUDPAddrPort(make([]byte, 1))
			}
			delays = append(delays, time.Since(startTime).Seconds()*1000)
		}
		slices.Sort(delays)
		b.ReportMetric(findMedian(delays), "p50-ms")
		b.ReportMetric(delays[addCount*99/100], "p99-ms")
		b.ReportMetric(delays[addCount-1], "max-ms")
	})
}
