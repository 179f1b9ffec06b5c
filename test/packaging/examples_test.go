package packaging

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"ringlet/internal/platform/netns/netnstest"
)

func TestAlertRulesUseExportedSeries(t *testing.T) {
	metrics := scrapeMetrics(t, startCluster(t, buildDaemon(t), "RINGLET_CIDR=10.32.0.0/12"))
	selectors := listSelectors(readFile(t, getSourcePath(t, "packaging/prometheus/alerts.yml")))
	require.NotEmpty(t, selectors)
	for _, selector := range selectors {
		require.Regexp(t, "(?m)^"+regexp.QuoteMeta(selector)+"[ {]", metrics)
	}
}

func TestMetricsPassThePrometheusLinter(t *testing.T) {
	netnstest.RequirePrograms(t, "promtool")
	_, metrics, _ := strings.Cut(scrapeMetrics(t, startCluster(t, buildDaemon(t), "RINGLET_CIDR=10.32.0.0/12")), "\r\n\r\n")
	require.Regexp(t, "(?m)^process_resident_memory_bytes [1-9]", metrics)
	runCommand(t, metrics, "promtool", "check", "metrics")
}

func TestAlertRulesFire(t *testing.T) {
	netnstest.RequirePrograms(t, "promtool")
	runCommand(t, "", "promtool", "test", "rules", getSourcePath(t, "packaging/prometheus/alerts_test.yml"))
}

func TestDaemonSetSetsValidFlags(t *testing.T) {
	var manifest struct {
		Spec struct {
			Template struct {
				Spec struct {
					Containers []struct {
						Env []struct{ Name, Value string }
					}
				}
			}
		}
	}
	require.NoError(t, yaml.Unmarshal([]byte(readFile(t, getSourcePath(t, "packaging/kubernetes/daemonset.yaml"))), &manifest))
	ringlet := buildDaemon(t)
	usage := runCommand(t, "", ringlet, "daemon", "--help")
	var variables []string
	for _, variable := range manifest.Spec.Template.Spec.Containers[0].Env {
		if name, isFlag := strings.CutPrefix(variable.Name, "RINGLET_"); isFlag {
			require.Contains(t, usage, " --"+strings.ToLower(strings.ReplaceAll(name, "_", "-"))+" ")
			variables = append(variables, variable.Name+"="+variable.Value)
		}
	}
	require.Contains(t, runCommand(t, "", ringlet, "allocate", "web", "--runtime-dir", startCluster(t, ringlet, variables...)), "10.32.0.2")
}

func TestFenceHookReportsOnlyListedMachines(t *testing.T) {
	netnstest.RequirePrograms(t, "jq")
	const input = `{"hosts": [{"id": "destroyed", "machine_id": "abc"}, {"id": "unreachable", "machine_id": "ab"}, {"id": "anonymous", "machine_id": ""}]}`
	hook, listPath := getSourcePath(t, "packaging/fence-hook.sh"), filepath.Join(t.TempDir(), "destroyed")
	t.Setenv("DESTROYED_MACHINES_FILE", listPath)
	require.Error(t, exec.Command(hook).Run(), "the list is missing")
	require.NoError(t, os.WriteFile(listPath, []byte("\ufeffABC \r\n\r\nother\n"), 0o600))
	require.Equal(t, "destroyed\n", runCommand(t, input, hook))
}

// listSelectors returns the series that the PromQL in text selects. ringlet_site is a label.
func listSelectors(text string) []string {
	return slices.DeleteFunc(regexp.MustCompile(`ringlet_\w+(\{.*?\})?`).FindAllString(text, -1), func(name string) bool { return name == "ringlet_site" })
}
