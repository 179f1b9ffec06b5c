package containers

import (
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"ringlet/internal/api"
	"ringlet/internal/platform/routetable"
	"ringlet/internal/runtime/routes"
)

// BenchmarkPluginProcess times ADD and DEL from spawn to exit, alternately with
// an empty Go executable that gets the same pipes and environment.
func BenchmarkPluginProcess(b *testing.B) {
	emptyPath := filepath.Join(b.TempDir(), "empty")
	writeFile(b, emptyPath+".go", "package main\n\nfunc main() {}\n")
	runCommand(b, "go", "build", "-o", emptyPath, emptyPath+".go")
	for _, heldCount := range []int{5, 600, 5000} {
		b.Run(fmt.Sprint("held=", heldCount), func(b *testing.B) {
			host := startSingleHost(b, fleetBlock)
			host.fillBlock(heldCount)
			durations := make(map[string][]time.Duration)
			timeCommand := func(name string, command *exec.Cmd) {
				startTime := time.Now()
				output, err := command.Output()
				durations[name] = append(durations[name], time.Since(startTime))
				require.NoError(b, err, "%s", output)
			}
			for b.Loop() {
				for _, name := range []string{"empty", "ADD", "DEL"} {
					command := host.newPluginCommand(pluginCall{command: name, containerID: "web"})
					if name == "empty" {
						command.Path = emptyPath
					}
					timeCommand(name, command)
				}
			}
			require.Len(b, host.listAllocations(), heldCount)
			medians := make(map[string]float64)
			for name, samples := range durations {
				slices.Sort(samples)
				medians[name] = float64(samples[len(samples)/2].Microseconds())
				b.ReportMetric(medians[name], name+"-p50-µs")
			}
			b.ReportMetric(medians["ADD"]/medians["empty"], "ADD/empty")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkContainerdSandbox prints the time of containerd's RunPodSandbox under alternating network configurations.
func BenchmarkContainerdSandbox(b *testing.B) {
	runIsolated(b, containerdPrograms, func() {
		const roundCount, sandboxCount = 4, 10
		createUplink(b)
		host := startSingleHost(b, fleetBlock, "--masquerade")
		require.NoError(b, os.Symlink(host.runtimeDirectory, "/run/ringlet"))
		containerd := startCRI(b)
		formatPTP := func(fields string) string {
			return `{"cniVersion": "1.0.0", "name": "pods", "plugins": [{"type": "ptp", ` + fields + `}, {"type": "portmap"}]}`
		}
		durations := make(map[string][]time.Duration)
		for range roundCount {
			for name, config := range map[string]string{
				"no network":     `{"cniVersion": "1.0.0", "name": "pods", "plugins": [{"type": "ringlet-ipam"}]}`,
				"shipped":        runCommand(b, "cat", "../../packaging/10-pods.conflist"),
				"ptp host-local": formatPTP(`"ipam": {"type": "host-local", "subnet": "10.1.0.0/16"}`),
				"ptp ipMasq":     formatPTP(`"ipMasq": true, ` + host.formatIPAMField()),
			} {
				containerd.stopWithSignal(os.Interrupt)
				writeFile(b, "/etc/cni/net.d/pods.conflist", config)
				containerd = restartContainerd(b)
				importSandboxImage(b)
				for range sandboxCount {
					startTime := time.Now()
					id := runSandbox(b, "web")
					durations[name] = append(durations[name], time.Since(startTime))
					removeSandbox(b, id)
				}
			}
		}
		requireNoAttachment(b, host)
		for name, samples := range durations {
			slices.Sort(samples)
			fmt.Printf("RunPodSandbox, %s: p50 %v\n", name, samples[len(samples)/2].Round(100*time.Microsecond))
		}
	})
}

// BenchmarkRouteRepair prints how long a fleet's routes take to return after the uplink has lost them all.
func BenchmarkRouteRepair(b *testing.B) {
	runIsolated(b, nil, func() {
		const peerCount, routeCount = 1800, 35000
		createUplink(b)
		runCommand(b, "ip", "address", "add", "198.18.255.1/16", "dev", "uplink")
		peers := make([]api.HostRoutes, peerCount)
		var last netip.Addr
		for index := range routeCount {
			last = netip.AddrFrom4([4]byte{10, 32 + byte(index>>12), byte(index >> 4), byte(index << 4)})
			peer := &peers[index%peerCount]
			peer.ID, peer.Endpoint = fmt.Sprint(index%peerCount), fmt.Sprintf("198.18.%d.%d:6790", 1+index%peerCount/256, index%peerCount%256)
			peer.CIDRs = append(peer.CIDRs, netip.PrefixFrom(last, 28))
		}
		go new(routes.Reconciler).Run(b.Context(), routes.Config{Mode: routes.All}, slog.New(slog.DiscardHandler), func(query routes.Query) routes.Ownership {
			if query.IsComplete {
				return routes.Ownership{IsKnown: true, Hosts: peers, Scope: routetable.Everything}
			}
			return routes.Ownership{IsKnown: true}
		})
		for _, damage := range []string{"true", "ip route delete " + last.String() + "/28", "ip link set uplink down; ip link set uplink up"} {
			runCommand(b, "sh", "-ec", damage)
			startTime := time.Now()
			waitUntil(b, "the last route exists", func() bool {
				found, err := netlink.RouteGet(last.AsSlice())
				return err == nil && found[0].Gw.String() != routerAddress
			})
			fmt.Printf("route repair after %q: %v\n", damage, time.Since(startTime).Round(time.Millisecond))
			time.Sleep(time.Second)
		}
	})
}
