package containers

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/hostport"
	"ringlet/internal/testing/prerequisite"
)

func TestContainerNeverReachesTheHostsLoopback(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		server, call := newVethContainer(t, "server")
		call.fields = portMappings
		attached, _ := host.attachContainer(call)
		receiver, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		server.Run("sh", "-ec", "ip address flush lo; busybox sysctl -w net.ipv4.conf.all.route_localnet=1; ip route add 127.0.0.1 via 169.254.1.1 dev eth0")
		sender := listenUDP(t, server, "127.0.0.1")
		isDelivered := func() bool {
			_, err := sender.WriteToUDPAddrPort([]byte{1}, getDestination(receiver, "127.0.0.1"))
			require.NoError(t, err)
			require.NoError(t, receiver.SetDeadline(time.Now().Add(time.Second)))
			_, err = receiver.Read(make([]byte, 1))
			return err == nil
		}
		require.False(t, isDelivered())

		require.NoError(t, host.Signal(unix.SIGSTOP))
		// The new rules track the flow, and decide that it needs no translation.
		runCommand(t, "nft", "flush ruleset; add table ip other { chain translate { type nat hook prerouting priority 0; tcp dport 1 redirect; }; }")
		require.False(t, isDelivered(), "the container reaches 127.0.0.1 before the repair")
		require.NoError(t, host.Signal(unix.SIGCONT))
		waitUntil(t, "CHECK succeeds", func() bool { return host.runPluginCommand("CHECK", attached).Code == 0 })
		require.False(t, isDelivered())
	})
}

// In the mode ipvs, kube-proxy gives the interface kube-ipvs0 the address of each Service. A local server replaces the virtual one.
func TestPublishedPortLeavesTheAddressesOfServicesAlone(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		runCommand(t, "sh", "-ec", "ip link add kube-ipvs0 type bridge; ip address add 10.96.0.1 dev kube-ipvs0; ip address add fd96::1 dev kube-ipvs0 nodad")
		runCommand(t, "ip", "address", "add", uplinkAddress, "dev", "kube-ipvs0")
		service, err := net.ListenUDP("udp", &net.UDPAddr{Port: 8080})
		require.NoError(t, err)
		client, clientCall := newVethContainer(t, "client")
		host.attachContainer(clientCall)
		_, call := newVethContainer(t, "server")
		call.fields = formatPortMappings(`"hostPort": 8080, "containerPort": 80, "protocol": "udp"`,
			`"hostPort": 8080, "containerPort": 80, "protocol": "udp", "hostIP": "10.96.0.1"`)
		host.attachContainer(call)
		reachesService := func(address string) bool {
			_, err := listenUDP(t, client, address).WriteToUDPAddrPort([]byte{1}, netip.AddrPortFrom(netip.MustParseAddr(address), 8080))
			require.NoError(t, err)
			require.NoError(t, service.SetDeadline(time.Now().Add(time.Second)))
			_, err = service.Read(make([]byte, 1))
			return err == nil
		}
		require.True(t, reachesService("10.96.0.1"))
		require.False(t, reachesService(uplinkAddress), "the host's own address is mapped")

		runCommand(t, "sh", "-ec", "ip link set kube-ipvs0 up; ip address add 10.96.0.2 dev kube-ipvs0; ip address delete 10.96.0.1/32 dev kube-ipvs0")
		for _, address := range []string{"fd96::1", "10.96.0.2"} {
			waitUntil(t, "the Service at "+address+" is reached", func() bool { return reachesService(address) })
		}
		waitUntil(t, "the deleted Service is forgotten", func() bool {
			return !strings.Contains(runCommand(t, "nft", "list", "set", "ip", "ringlet_hostports", "services"), "10.96.0.1")
		})

		runCommand(t, "nft", "flush", "ruleset")
		waitUntil(t, "the mappings are restored", func() bool { return listOwnMappings(t) != "" })
		require.True(t, reachesService("10.96.0.2"))
	})
}

func TestCheckAcceptsThePublishedPortsOfTheOtherRelease(t *testing.T) {
	releasedPath := prerequisite.BuildProgram(t, binaryDirectory, prerequisite.LatestRelease, vethPlugin)
	runIsolated(t, []string{"nft"}, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		_, call := newVethContainer(t, "server")
		call.fields = portMappings
		attached, _ := host.attachContainer(call)
		require.NoError(t, host.Signal(unix.SIGSTOP))
		attached.command = "CHECK"
		current := host.newPluginCommand(attached)
		released := exec.Command(releasedPath)
		released.Env, released.Stdin = current.Env, current.Stdin
		output, err := released.CombinedOutput()
		require.NoError(t, err, "%s", output)

		// Commit 6a547762 has no such chain.
		runCommand(t, "nft", "flush chain ip ringlet_hostports guard_loopback; delete chain ip ringlet_hostports guard_loopback")
		require.Zero(t, host.runPluginCommand("CHECK", attached))
		require.NoError(t, host.Signal(unix.SIGCONT))
		waitForSuccess(t, "nft", "list", "chain", "ip", "ringlet_hostports", "guard_loopback")
	})
}

func TestLoopbackClientReachesAPublishedPortWithoutRouteLocalnet(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		container, call := newVethContainer(t, "server")
		server := listenUDP(t, container, "127.0.0.1")
		call.fields = formatPortMappings(`"hostPort": 8080, "containerPort": 80`,
			fmt.Sprint(`"hostPort": 8080, "protocol": "udp", "containerPort": `, getDestination(server, "127.0.0.1").Port()))
		host.attachContainer(call)
		serveSourceAddress(t, container)
		setting := "/proc/sys/net/ipv4/conf/" + hostport.ListOwners(host.runtimeDirectory)[0].HostInterface + "/route_localnet"
		client, err := net.DialUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 5)}, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 9), Port: 8080})
		require.NoError(t, err)
		deadline := time.Now().Add(waitTimeout)
		require.NoError(t, errors.Join(client.SetDeadline(deadline), server.SetDeadline(deadline)))
		// Its size needs fragments.
		message, buffer := bytes.Repeat([]byte("0123"), 1000), make([]byte, 5000)
		checkTraffic := func() {
			runCommand(t, formatSourceRequest("127.0.0.1:8080")...)
			_, err := client.Write(message)
			require.NoError(t, err)
			count, source, err := server.ReadFromUDP(buffer)
			require.NoError(t, err)
			_, err = server.WriteToUDP(buffer[:count], source)
			require.NoError(t, err)
			count, err = client.Read(buffer)
			require.NoError(t, err)
			require.Equal(t, message, buffer[:count])
		}
		checkTraffic()

		t.Log("the daemon clears the setting of commit 6a547762")
		host.stopWithSignal(os.Kill)
		writeFile(t, setting, "1")
		host.restartDaemon()
		waitForSuccess(t, "grep", "-qx", "0", setting)

		t.Log("a saved firewall works without a repair")
		host.stopWithSignal(os.Kill)
		runCommand(t, "sh", "-ec", "{ echo flush ruleset; nft list ruleset; } >/run/saved.nft; nft -f /run/saved.nft")
		checkTraffic()

		t.Log("an ICMP error reaches the client")
		require.NoError(t, server.Close())
		_, err = client.Write([]byte{1})
		require.NoError(t, err)
		_, err = client.Read(buffer)
		require.ErrorIs(t, err, unix.ECONNREFUSED)
	})
}
