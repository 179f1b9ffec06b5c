package containers

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/netns/netnstest"
)

// These begin the hosts' addresses in each rack. The router has the suffix 1.
var (
	ipv4Racks = []string{"192.0.2.", "198.51.100."}
	ipv6Racks = []string{"2001:db8:a::", "2001:db8:b::"}
)

// rackHost is a routedHost with one container.
type rackHost struct {
	*routedHost
	container          netnstest.Namespace
	containerAddresses []string
}

// createRacks makes the test's namespace a router between two racks. Like a
// cloud's network, it drops every packet that has a container's address.
func createRacks(t testing.TB) {
	for index := range ipv4Racks {
		runCommand(t, "sh", "-ec", `ip link add $0 up address 02:00:00:00:01:0$3 type bridge; ip address add ${1}1/24 dev $0; ip address add ${2}1/64 dev $0 nodad`,
			fmt.Sprint("rack", index), ipv4Racks[index], ipv6Racks[index], fmt.Sprint(index))
	}
	runCommand(t, "busybox", "sysctl", "-w", "net.ipv4.ip_forward=1", "net.ipv6.conf.all.forwarding=1",
		"net.bridge.bridge-nf-call-iptables=0", "net.bridge.bridge-nf-call-ip6tables=0")
	runCommand(t, "nft", `add table inet router { chain routed { type filter hook forward priority 0;
		ip saddr `+fleetBlock+` drop; ip6 saddr `+ipv6Prefix+` drop; }; }`)
}

// createMachine returns a namespace in the rack of address. It has a strict reverse path
// filter, and an address that precedes its uplink's and that no other machine can reach.
func createMachine(t testing.TB, name, address string) netnstest.Namespace {
	machine, racks, addressOptions := netnstest.Create(t, "/run", name), ipv4Racks, "/24 dev uplink"
	if strings.Contains(address, ":") {
		racks, addressOptions = ipv6Racks, "/64 dev uplink nodad"
	}
	rack := slices.IndexFunc(racks, func(prefix string) bool { return strings.HasPrefix(address, prefix) })
	machine.Run("sh", "-ec", `echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter; ip link set lo up; ip address add 172.31.0.1 dev lo
		ip link add uplink up type veth peer name $0 netns 1; ip address add $1; ip route add default via ${2}1`, name, address+addressOptions, racks[rack])
	runCommand(t, "ip", "link", "set", name, "up", "master", fmt.Sprint("rack", rack))
	// The kernel reports a link's carrier to its bridge up to 1 s late.
	waitUntil(t, "the machine reaches its router", func() bool {
		return machine.Command("busybox", "ping", "-c", "1", "-W", "1", racks[rack]+"1").Run() == nil
	})
	return machine
}

func newRackHost(t testing.TB, address string, flags ...string) *rackHost {
	name := "host" + address[len(address)-2:]
	created := &routedHost{namespace: createMachine(t, name, address), address: address}
	created.host = newHost(t, created.namespace.Command().Args,
		slices.Concat([]string{"--name", name, "--scan", "peers", "--cidr", fleetBlock, "--listen", net.JoinHostPort(address, "6790")}, flags)...)
	return &rackHost{routedHost: created}
}

// startRacks starts a cluster with IPv6, of which two hosts are in the first rack and one is in the second.
func startRacks(t testing.TB, racks []string, flags ...string) (hosts []*rackHost) {
	createRacks(t)
	addresses := []string{racks[0] + "11", racks[0] + "12", racks[1] + "13"}
	for _, address := range addresses {
		flags = append(flags, "--join", net.JoinHostPort(address, "6790"))
	}
	for _, address := range addresses {
		hosts = append(hosts, newRackHost(t, address, flags...))
		hosts[len(hosts)-1].startDaemon()
	}
	hosts[0].runRinglet("init")
	for _, local := range hosts {
		local.waitUntilServing()
	}
	hosts[0].runRinglet("block", "enable-ipv6", ipv6Prefix)
	for _, local := range hosts {
		waitUntil(t, "the host has routes of IPv6", func() bool { return local.namespace.Run("ip", "-6", "route", "show", "proto", "82") != "" })
		local.attachContainer(local.address, pluginCall{mainPlugin: vethPlugin})
	}
	return hosts
}

// attachContainer makes a new namespace the host's container.
func (h *rackHost) attachContainer(name string, call pluginCall) {
	h.container, h.containerAddresses = netnstest.Create(h.t, "/run", name), nil
	call.command, call.containerID, call.namespacePath = "ADD", strings.ReplaceAll(name, ":", "-"), h.container.Path
	direct := h.newPluginCommand(call)
	inHost := h.namespace.Command(direct.Path)
	inHost.Env, inHost.Stdin = direct.Env, direct.Stdin
	output, err := inHost.Output()
	require.NoError(h.t, err, "%s", output)
	var result pluginResult
	require.NoError(h.t, json.Unmarshal(output, &result))
	for _, entry := range result.IPs {
		h.containerAddresses = append(h.containerAddresses, netip.MustParsePrefix(entry.Address).Addr().String())
	}
}

// restartWithFlags returns once the daemon has updated the kernel.
func (h *rackHost) restartWithFlags(flags ...string) {
	h.arguments = append(h.arguments, flags...)
	h.restartDaemon()
	waitUntil(h.t, "the daemon has installed its routes", func() bool { return h.getOverview().Routes.InstalledCount > 0 })
}

// describeRoute returns how the host's kernel routes address.
func (h *rackHost) describeRoute(address string) string {
	output, _ := h.namespace.Command("ip", "route", "get", address).CombinedOutput()
	return string(output)
}

// runInNamespace calls body on a thread that is in namespace. A socket stays in the namespace in which it was opened.
func runInNamespace(t testing.TB, namespace netnstest.Namespace, body func() error) {
	t.Helper()
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		file, err := os.Open(namespace.Path)
		if err == nil {
			defer file.Close()
			err = unix.Setns(int(file.Fd()), unix.CLONE_NEWNET)
		}
		if err == nil {
			err = body()
		}
		result <- err
	}()
	require.NoError(t, <-result)
}

// listenUDP opens a socket of the family of peerAddress, with any free port.
func listenUDP(t testing.TB, namespace netnstest.Namespace, peerAddress string) (socket *net.UDPConn) {
	network := map[bool]string{false: "udp4", true: "udp6"}[strings.Contains(peerAddress, ":")]
	runInNamespace(t, namespace, func() (err error) {
		socket, err = net.ListenUDP(network, nil)
		return err
	})
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func getDestination(server *net.UDPConn, address string) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr(address), uint16(server.LocalAddr().(*net.UDPAddr).Port))
}

// exchangeDatagram returns the source that the server at address has seen, or "" unless a reply has arrived.
func exchangeDatagram(t testing.TB, from, to netnstest.Namespace, address string) string {
	client, server, buffer := listenUDP(t, from, address), listenUDP(t, to, address), make([]byte, 1)
	defer client.Close()
	defer server.Close()
	deadline := time.Now().Add(500 * time.Millisecond)
	_, _ = client.SetDeadline(deadline), server.SetDeadline(deadline)
	_, _ = client.WriteToUDPAddrPort(buffer, getDestination(server, address))
	_, source, err := server.ReadFromUDPAddrPort(buffer)
	if err != nil {
		return ""
	}
	_, _ = server.WriteToUDPAddrPort(buffer, source)
	if _, err := client.Read(buffer); err != nil {
		return ""
	}
	return source.Addr().String()
}

// waitForExchange returns the first result of exchangeDatagram that is not "".
func waitForExchange(t testing.TB, from, to netnstest.Namespace, address string) (source string) {
	t.Helper()
	waitUntil(t, from.Path+" gets a reply from "+address, func() bool {
		source = exchangeDatagram(t, from, to, address)
		return source != ""
	})
	return source
}

// requireContainerTraffic checks that every container reaches every other in each family, and keeps its address.
func requireContainerTraffic(t testing.TB, hosts []*rackHost) {
	t.Helper()
	for _, client := range hosts {
		for _, server := range hosts {
			for index, address := range server.containerAddresses {
				if client != server && index < len(client.containerAddresses) {
					require.Equal(t, client.containerAddresses[index], waitForExchange(t, client.container, server.container, address))
				}
			}
		}
	}
}

// startStreams sends numbered datagrams between all containers, in each family. The
// result stops them, and fails the test unless every datagram has arrived.
func startStreams(t testing.TB, hosts []*rackHost) (requireNoLoss func()) {
	type stream struct {
		description              string
		client                   *net.UDPConn
		destination              netip.AddrPort
		sentCount, receivedCount atomic.Uint64
	}
	var streams []*stream
	for _, client := range hosts {
		for _, server := range slices.DeleteFunc(slices.Clone(hosts), func(server *rackHost) bool { return server == client }) {
			for _, address := range server.containerAddresses {
				receiver := listenUDP(t, server.container, address)
				require.NoError(t, receiver.SetReadBuffer(4<<20))
				added := &stream{description: client.address + " to " + address, client: listenUDP(t, client.container, address), destination: getDestination(receiver, address)}
				streams = append(streams, added)
				go func() {
					for buffer := make([]byte, 8); ; added.receivedCount.Add(1) {
						if _, err := receiver.Read(buffer); err != nil {
							return
						}
					}
				}()
			}
		}
	}
	var isStopped atomic.Bool
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ; !isStopped.Load(); time.Sleep(2 * time.Millisecond) {
			for _, active := range streams {
				_, _ = active.client.WriteToUDPAddrPort(binary.BigEndian.AppendUint64(nil, active.sentCount.Add(1)), active.destination)
			}
		}
	}()
	return func() {
		t.Helper()
		isStopped.Store(true)
		<-stopped
		for _, active := range streams {
			for deadline := time.Now().Add(10 * time.Second); active.receivedCount.Load() < active.sentCount.Load() && time.Now().Before(deadline); {
				time.Sleep(10 * time.Millisecond)
			}
			require.NotZero(t, active.sentCount.Load())
			require.EqualValues(t, int(active.sentCount.Load()), int(active.receivedCount.Load()), "datagrams from %s", active.description)
		}
	}
}
