package containers

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
