package packaging

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"ringlet/internal/testing/prerequisite"
)

func TestAlertRulesAndDashboardUseExportedSeries(t *testing.T) {
	ringlet := buildDaemon(t)
	runtimeDirectory := startCluster(t, ringlet, "RINGLET_CIDR=10.32.0.0/12")
	// A draining pool with an allocation has all series of the pools.
	runCommand(t, "", "sh", "-ec", `export RINGLET_RUNTIME_DIR=$1
		"$0" pool add red 10.33.0.0/24; "$0" allocate web --pool red; ! "$0" pool remove red`, ringlet, runtimeDirectory)
	metrics := scrapeMetrics(t, runtimeDirectory)
	selectors := listSelectors(readFile(t, getSourcePath(t, "packaging/prometheus/alerts.yml")) + readFile(t, getSourcePath(t, "packaging/prometheus/dashboard.json")))
	require.NotEmpty(t, selectors)
	for _, selector := range selectors {
		require.Regexp(t, "(?m)^"+regexp.QuoteMeta(selector)+"[ {]", metrics)
	}
}

func TestMetricsPassThePrometheusLinter(t *testing.T) {
	prerequisite.RequirePrograms(t, "promtool")
	_, metrics, _ := strings.Cut(scrapeMetrics(t, startCluster(t, buildDaemon(t), "RINGLET_CIDR=10.32.0.0/12")), "\r\n\r\n")
	require.Regexp(t, "(?m)^process_resident_memory_bytes [1-9]", metrics)
	runCommand(t, metrics, "promtool", "check", "metrics")
}

func TestAlertRulesFire(t *testing.T) {
	prerequisite.RequirePrograms(t, "promtool")
	runCommand(t, "", "promtool", "test", "rules", getSourcePath(t, "packaging/prometheus/alerts_test.yml"))
}

// A tool that renders the chart at every sync must neither see nor replace the key.
func TestChartRendersNoKey(t *testing.T) {
	prerequisite.RequirePrograms(t, "helm")
	var outputs [2][]byte
	for index := range outputs {
		var err error
		outputs[index], err = exec.Command("helm", "template", getSourcePath(t, "packaging/kubernetes/chart"), "--set", "image.repository=ringlet").Output()
		require.NoError(t, err)
	}
	require.Equal(t, string(outputs[0]), string(outputs[1]))
	require.Contains(t, string(outputs[0]), "kind: Secret")
	require.NotContains(t, string(outputs[0]), "cluster.key")
	require.NotContains(t, string(outputs[0]), "helm.sh/hook")
}

func TestChartRendersItsMonitoring(t *testing.T) {
	prerequisite.RequirePrograms(t, "helm", "promtool")
	render := []string{"helm", "template", getSourcePath(t, "packaging/kubernetes/chart"), "--set", "image.repository=ringlet"}
	output, err := exec.Command(render[0], append(render[1:], "--api-versions", "monitoring.coreos.com/v1")...).Output()
	require.NoError(t, err)
	type object struct {
		Kind     string
		Metadata struct{ Name string }
		Spec     yaml.Node
		Data     map[string]string
	}
	objects := map[string]object{}
	for decoder, next := yaml.NewDecoder(bytes.NewReader(output)), (object{}); decoder.Decode(&next) == nil; next = (object{}) {
		objects[next.Kind+"/"+next.Metadata.Name] = next
	}
	require.Contains(t, objects, "PodMonitor/ringlet")
	rules, err := yaml.Marshal(new(objects["PrometheusRule/ringlet"].Spec))
	require.NoError(t, err)
	require.Contains(t, string(rules), "RingletConflict")

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(objects["ConfigMap/ringlet-dashboard"].Data["ringlet.json"]), &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	queries := "groups:\n- name: dashboard\n  rules:\n"
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries += fmt.Sprintf("  - {record: query, expr: %q}\n", strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	for _, contents := range []string{string(rules), queries} {
		runCommand(t, contents, "promtool", "check", "rules", "--lint", "none", "/dev/stdin")
	}
	require.Error(t, exec.Command(render[0], append(render[1:], "--set", "image.tag=latest")...).Run())
}

func TestFenceHookReportsOnlyListedMachines(t *testing.T) {
	const input = `{"hosts": [{"id": "destroyed", "machine_id": "aws:///i-abc"}, {"id": "unreachable", "machine_id": "aws:///i-ab"}, {"id": "anonymous", "machine_id": ""}]}`
	hook, listPath := getSourcePath(t, "packaging/fence-hook.sh"), filepath.Join(t.TempDir(), "destroyed")
	t.Setenv("PATH", filepath.Dir(buildDaemon(t)))
	t.Setenv("DESTROYED_MACHINES_FILE", listPath)
	withoutList := exec.Command(hook)
	withoutList.Stdin = strings.NewReader(input)
	require.Error(t, withoutList.Run())
	require.NoError(t, os.WriteFile(listPath, []byte("\ufeffaws:///i-ABC \rold\r\n\r\nother\n"), 0o600))
	require.Equal(t, "destroyed\n", runCommand(t, input, hook))

	t.Setenv("DESTROYED_MACHINES_FILE", filepath.Dir(listPath))
	require.Empty(t, runCommand(t, input, hook))
	require.NoError(t, os.Rename(listPath, filepath.Dir(listPath)+"/aws____i-abc"))
	require.Equal(t, "destroyed\n", runCommand(t, input, hook))
}

// listSelectors returns the series that the PromQL in text selects. ringlet_site and ringlet_pool are labels.
func listSelectors(text string) []string {
	// A matcher with a dashboard variable selects no fixed series.
	text = regexp.MustCompile(`\{[^{}]*=~\\"\$(site|host)\\"\}`).ReplaceAllString(text, "")
	return slices.DeleteFunc(regexp.MustCompile(`ringlet_\w+(\{.*?\})?`).FindAllString(text, -1), func(name string) bool {
		return name == "ringlet_site" || name == "ringlet_pool"
	})
}

func TestChartRefusesAMemoryLimitWithAWrongUnit(t *testing.T) {
	prerequisite.RequirePrograms(t, "helm")
	for limit, isRefused := range map[string]bool{"256m": true, "256": true, "256Mi": false, "0.5G": false, "268435456": false, "1e9": false, "1Ei": false, "0": false} {
		output, err := exec.Command("helm", "template", getSourcePath(t, "packaging/kubernetes/chart"), "--set", "image.repository=ringlet,resources.limits.memory="+limit).CombinedOutput()
		if isRefused {
			require.Contains(t, string(output), "resources.limits.memory is "+limit)
		}
		require.Equal(t, isRefused, err != nil, "%s: %s", limit, output)
	}
}
