package containers

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

// readManualCommands returns the lines of the code block that follows marker in a page of docs/.
func readManualCommands(t *testing.T, page, marker string) []string {
	manual, err := os.ReadFile("../../docs/" + page)
	require.NoError(t, err)
	_, rest, hasMarker := strings.Cut(string(manual), marker)
	require.True(t, hasMarker, marker)
	_, rest, _ = strings.Cut(rest, "```sh\n")
	commands, _, _ := strings.Cut(rest, "\n```")
	return strings.Split(commands, "\n")
}

// bridgedHost has one container from host-local, on the bridge cni0 and the subnet 10.32.NUMBER.0/24.
type bridgedHost struct {
	*routedHost
	number     int
	containers []netnstest.Namespace
	addresses  []string
}

func (h *bridgedHost) addBridgedContainer(t *testing.T, ipamField string) {
	name := fmt.Sprintf("container-%d-%d", h.number, len(h.containers))
	container := netnstest.Create(t, "/run", name)
	container.Run("ip", "link", "set", "lo", "up")
	call := h.newPluginCommand(pluginCall{
		command: "ADD", mainPlugin: "bridge", fields: `"isGateway": true,`, containerID: name, namespacePath: container.Path, ipamField: ipamField,
	})
	command := h.namespace.Command(call.Path)
	command.Env, command.Stdin = call.Env, call.Stdin
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	address, _, _ := strings.Cut(strings.Fields(container.Run("ip", "-4", "-brief", "address", "show", "eth0"))[2], "/")
	h.containers, h.addresses = append(h.containers, container), append(h.addresses, address)
}

// The hosts reach each other's subnets through their default route, which a route to the whole block would override.
func TestMigrationOfBridgesKeepsTraffic(t *testing.T) {
	runIsolated(t, nil, func() {
		createSwitch(t)
		runCommand(t, "busybox", "sysctl", "-w", "net.ipv4.ip_forward=1")
		var hosts []*bridgedHost
		for _, number := range []int{1, 2} {
			added := &bridgedHost{routedHost: startRoutedHost(t, number, "--cidr", fleetBlock, "--join", routedSeeds), number: number}
			runCommand(t, "ip", "route", "add", fmt.Sprintf("10.32.%d.0/24", number), "via", added.address)
			added.addBridgedContainer(t, fmt.Sprintf(
				`"ipam": {"type": "host-local", "dataDir": "/run/host-local%d", "subnet": "10.32.%[1]d.0/24", "routes": [{"dst": "0.0.0.0/0"}]}`, number))
			hosts = append(hosts, added)
		}
		requireTraffic := func() {
			for _, source := range hosts {
				for _, container := range source.containers {
					for _, address := range slices.Concat(hosts[0].addresses, hosts[1].addresses) {
						container.Run("busybox", "ping", "-c", "1", address)
					}
				}
			}
		}
		runManualCommands := func(marker string) {
			for _, local := range hosts {
				for _, command := range readManualCommands(t, "migration.md", marker) {
					t.Log(local.address, command)
					local.namespace.Run("sh", "-c", strings.NewReplacer("10.32.7.", fmt.Sprintf("10.32.%d.", local.number), "sysctl", "busybox sysctl").Replace(command))
					requireTraffic()
				}
			}
		}
		// Like a routing daemon, this withdraws the routes of ranges that have changed their owner.
		replaceRoutes := func() {
			for index, local := range hosts {
				peer := hosts[1-index].namespace
				peer.Run("ip", "route", "flush", "via", local.address)
				for cidr := range strings.FieldsSeq(local.runRinglet("routes")) {
					peer.Run("ip", "route", "add", cidr, "via", local.address)
				}
			}
		}

		hosts[0].runRinglet("init", "--import")
		runManualCommands("In step 3")
		for _, local := range hosts {
			waitUntil(t, "the host has joined", func() bool { return local.getState() == "importing" })
			local.namespace.Run(local.formatCommand("import", fmt.Sprintf("/run/host-local%d/pods", local.number))...)
		}
		replaceRoutes()
		runManualCommands("In step 5")
		hosts[0].runRinglet("import", "--finish", "--ignore-sandboxes")
		for _, local := range hosts {
			local.waitUntilServing()
			local.addBridgedContainer(t, "")
		}
		replaceRoutes()
		requireTraffic()
	})
}

func TestMigrationOfADockerHostKeepsItsContainers(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		host := startHost(t, nil, "--cidr", fleetBlock, "--name", "a-001", "--listen", "127.0.0.1:0", "--docker")
		startContainerd(t)
		defer startDockerd(t).stopWithSignal(os.Interrupt)
		runCommand(t, "docker", "load", "--input", imageArchive)
		runCommand(t, "docker", "network", "create", "--subnet", "10.32.7.0/24", "pods")
		runCommand(t, "docker", "run", "--detach", "--name", "web", "--network", "pods", "--ip", "10.32.7.5", imageName)
		processID := runCommand(t, "docker", "inspect", "--format", "{{.State.Pid}}", "web")
		host.runRinglet("init", "--import")
		require.Error(t, newCommand("docker", "network", "create", "--ipam-driver", "ringlet", "--subnet", fleetBlock, "second").Run(), "the subnets overlap")

		runCommand(t, "sh", "-ec", strings.Join(readManualCommands(t, "migration.md", "## A Docker host"), "\n"))
		host.runRinglet("import", "--empty")
		host.runRinglet("import", "--finish")
		require.Equal(t, []string{"10.32.7.5"}, slices.Collect(maps.Values(host.listAllocations())))
		require.Equal(t, processID, runCommand(t, "docker", "inspect", "--format", "{{.State.Pid}}", "web"))
		runCommand(t, "docker", "run", "--rm", "--network", "pods", imageName, "ping", "-c", "1", "10.32.7.5")
		runCommand(t, "docker", "rm", "--force", "web")
	})
}
