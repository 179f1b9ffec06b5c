package containers

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDockerNetworks(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		const routerAddress = "10.32.0.4"
		host := startSingleHost(t, smallBlock, "--docker")
		startContainerd(t)
		defer startDockerd(t).stopWithSignal(os.Interrupt)
		runCommand(t, "docker", "load", "--input", imageArchive)
		createNetwork := []string{"docker", "network", "create", "--ipam-driver", "ringlet", "--subnet", smallBlock}
		createWithRouter := slices.Concat(createNetwork, []string{"--aux-address", "router=" + routerAddress})

		t.Log("an auxiliary address is a reservation, which outlasts a refused network")
		runCommand(t, slices.Concat(createWithRouter, []string{"pods"})...)
		require.Error(t, newCommand(slices.Concat(createWithRouter, []string{"second"})...).Run())
		require.Contains(t, host.runRinglet("reservations"), routerAddress)
		output, err := newCommand("docker", "run", "--rm", "--network", "pods", "--ip", routerAddress, imageName, "sleep", "0").CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "reserved")

		t.Log("a retry without a body gets its true cause")
		host.stopWithSignal(syscall.SIGTERM)
		var runOutput strings.Builder
		run := newCommand("docker", "run", "--rm", "--network", "pods", imageName, "sleep", "0")
		run.Stderr = &runOutput
		require.NoError(t, dropFirstDockerRequest(t, run))
		host.restartDaemon()
		if run.Wait() != nil { // Later versions of Docker repeat the body.
			require.Contains(t, runOutput.String(), "run the docker command again")
		}
		runCommand(t, "docker", "network", "rm", "pods")

		t.Log("ipvlan gets no MAC address")
		runCommand(t, "ip", "link", "add", "parent0", "up", "type", "veth", "peer", "name", "parent1")
		hasIPVLAN := newCommand("ip", "link", "add", "probe0", "link", "parent1", "type", "ipvlan").Run() == nil
		runCommand(t, slices.Concat(createNetwork, []string{"--driver", "ipvlan", "--opt", "parent=parent0", "flat"})...)
		output, err = newCommand("docker", "run", "--rm", "--network", "flat", imageName, "sleep", "0").CombinedOutput()
		if hasIPVLAN {
			require.NoError(t, err, "%s", output)
		} else {
			// Docker has created the endpoint, and only the kernel refuses its interface.
			require.Contains(t, string(output), "failed to create the ipvlan port")
		}
	})
}

func TestConcurrentDockerNetworksReserveEveryAuxiliaryAddress(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		const auxiliaryCount = 100
		host := startDockerHost(t, fleetBlock)
		flags := []string{"--subnet", fleetBlock}
		for index := range auxiliaryCount {
			flags = append(flags, fmt.Sprintf("--aux-address=router%d=10.40.%[1]d.9", index))
		}
		first, second := newCommand(prepareMacvlanCreation(t, "first", flags...)...), prepareMacvlanCreation(t, "second", "--subnet", fleetBlock)
		require.NoError(t, first.Start())
		waitUntil(t, "the first address is reserved", func() bool { return strings.Contains(host.runRinglet("reservations"), ".9/32") })
		runCommand(t, second...)
		require.NoError(t, first.Wait())
		require.Equal(t, auxiliaryCount, strings.Count(host.runRinglet("reservations"), ".9/32"))
		require.Empty(t, host.listAllocations())
		for _, name := range []string{"first", "second"} {
			output, err := newCommand("docker", "run", "--rm", "--network", name, "--ip", "10.40.0.9", imageName, "sleep", "0").CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), "reserved")
		}
	})
}

// Docker sends no ReleasePool after an auxiliary address outside the subnet, so that creation looks stalled.
func TestDockerStaticAddressWorksAfterAFailedCreation(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		host := startDockerHost(t, fleetBlock)
		create := []string{"docker", "network", "create", "--ipam-driver", "ringlet", "--subnet", fleetBlock, "pods"}
		body := `{"Name":"pods","IPAM":{"Driver":"ringlet","Config":[{"Subnet":"` + fleetBlock + `",` +
			`"AuxiliaryAddresses":{"router":"192.0.2.1"}}]}}`
		client := &http.Client{Transport: &http.Transport{Dial: func(string, string) (net.Conn, error) {
			return net.Dial("unix", "/run/docker.sock")
		}}}
		response, err := client.Post("http://localhost/networks/create", "application/json", strings.NewReader(body))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.NotEqual(t, http.StatusCreated, response.StatusCode)

		runCommand(t, append(create, "--aux-address", "router=10.40.0.1")...)
		require.Contains(t, host.runRinglet("reservations"), "10.40.0.1/32")
		runCommand(t, "docker", "run", "--detach", "--network", "pods", "--ip", "10.40.0.9", imageName)
		require.Len(t, host.listAllocations(), 1)
	})
}

// dropFirstDockerRequest starts command, and reads and drops its first request to the driver.
func dropFirstDockerRequest(t *testing.T, command *exec.Cmd) error {
	listener, err := net.Listen("unix", "/run/docker/plugins/ringlet.sock")
	require.NoError(t, err)
	defer listener.Close()
	require.NoError(t, command.Start())
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	_, err = http.ReadRequest(bufio.NewReader(connection))
	return err
}

func TestConcurrentDockerNetworkWithoutIPv6PreventsNoIPv6Reservation(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		const auxiliaryCount = 100
		host := startDockerHost(t, fleetBlock)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		flags := []string{"--subnet", fleetBlock, "--ipv6", "--subnet", ipv6Prefix}
		for index := range auxiliaryCount {
			flags = append(flags, fmt.Sprintf("--aux-address=router%d=%s%x09", index, strings.Split(ipv6Prefix, "/")[0], index))
		}
		first, second := newCommand(prepareMacvlanCreation(t, "first", flags...)...), prepareMacvlanCreation(t, "second", "--subnet", "10.0.0.0/8")
		require.NoError(t, first.Start())
		waitUntil(t, "the first address is reserved", func() bool { return strings.Contains(host.runRinglet("reservations"), ".9/32") })
		runCommand(t, second...)
		require.NoError(t, first.Wait())
		require.Equal(t, auxiliaryCount, strings.Count(host.runRinglet("reservations"), ".9/32"))
	})
}

// The driver recognizes the end of a creation only if Docker lists its auxiliary addresses.
func TestDockerNetworkFromAConfigurationReservesOnlyItsAuxiliaryAddress(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		host := startDockerHost(t, fleetBlock)
		runCommand(t, "docker", "network", "create", "--config-only", "--ipam-driver", "ringlet", "--subnet", fleetBlock, "--aux-address", "router=10.40.0.8", "template")
		runCommand(t, "docker", "network", "create", "--config-from", "template", "pods")
		runCommand(t, "docker", "run", "--rm", "--network", "pods", "--ip", "10.40.0.9", imageName, "sleep", "0")
		require.Contains(t, host.runRinglet("reservations"), "10.40.0.8")
		require.NotContains(t, host.runRinglet("reservations"), "10.40.0.9")
	})
}

// prepareMacvlanCreation adds a parent interface, and returns the command that creates the network name on it.
func prepareMacvlanCreation(t *testing.T, name string, flags ...string) []string {
	runCommand(t, "ip", "link", "add", name, "up", "type", "veth")
	return slices.Concat(strings.Fields("docker network create --driver macvlan --ipam-driver ringlet"), flags, []string{"--opt", "parent=" + name, name})
}
