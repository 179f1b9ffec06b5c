package cli_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/cli"
	"ringlet/internal/daemon"
	"ringlet/internal/daemon/daemontest"
)

const testCIDR = "10.32.0.0/20"

// runCommand returns the standard output of a command, followed by its diagnostics if it fails.
func runCommand(t *testing.T, expectedExitCode int, arguments ...string) string {
	t.Helper()
	var output, diagnostics strings.Builder
	exitCode := cli.Run(t.Context(), arguments, strings.NewReader(""), &output, &diagnostics)
	require.Equal(t, expectedExitCode, exitCode, "%q: %s%s", arguments, &output, &diagnostics)
	if exitCode != 0 {
		output.WriteString(diagnostics.String())
	}
	return output.String()
}

func runOnHost(t *testing.T, host *daemontest.Host, expectedExitCode int, arguments ...string) string {
	t.Helper()
	return runCommand(t, expectedExitCode, append(arguments, "--runtime-dir", host.Config.Storage.RuntimeDirectory, "--config", os.DevNull)...)
}

func decodeOutput[Result any](t *testing.T, output string) (result Result) {
	t.Helper()
	require.NoError(t, json.NewDecoder(strings.NewReader(output)).Decode(&result), output)
	return result
}

func writeTemporaryFile(t *testing.T, contents string) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

func TestCommandsOnThreeHosts(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2", "b-1")
	address := strings.TrimSpace(runOnHost(t, hosts[1], 0, "allocate", "web/1"))
	require.Equal(t, hosts[1].ListAddresses()["web/1"].String(), address)
	for command, expected := range map[string]string{
		"init": `already belongs to cluster \w+, which has 3 hosts`, "status": `(?s)b-1 in site b: serving.*\(all\) +3 +0 +4,096 +100.0%`,
		"members": `a-2 +a +active`, "ranges": `10.32.0.0 +10.32.\S+ +[ab]-\d`, "routes --all": `/\d+ +` + hosts[1].Daemon.Endpoint() + ` +a-2`,
		"lookup " + address + "/20": "web/1", "lookup " + address: `(?s)Held by +web/1.*a-2`, "check": "1 allocation on 3 of 3 hosts", "map": `(?s)▁.*A +a +1 allocated`,
		"reclaim a-2": `a-2 \(site a.*: active`, "allocations": `^ADDRESS +ID +NAME\n$`, "clear-conflicts": "Cleared 0",
	} {
		require.Regexp(t, expected, runOnHost(t, hosts[2], 0, strings.Fields(command)...))
		require.NotEmpty(t, decodeOutput[map[string]any](t, runOnHost(t, hosts[2], 0, strings.Fields(command+" --json")...)), command)
	}
	failure := decodeOutput[api.Error](t, runOnHost(t, hosts[0], 1, "allocate", "web/2", "--address", address, "--json"))
	require.Equal(t, api.AddressInUse, failure.Code)
	require.Contains(t, runOnHost(t, hosts[0], 1, "reclaim", hosts[1].GetOverview().HostID, "--destroyed"), "no evidence was recorded")
	require.Contains(t, runOnHost(t, hosts[0], 1, "reclaim", "a-2", "--destroyed"), "ringlet reclaim "+hosts[1].GetOverview().HostID+" --destroyed  # active")
	require.Contains(t, runOnHost(t, hosts[0], 1, "recover"), "--inventory-command is required")
	require.Contains(t, runOnHost(t, hosts[0], 1, "reset", "--data-dir", hosts[0].Config.Storage.DataDirectory), "in use by another ringlet process")
	require.Contains(t, runOnHost(t, hosts[1], 1, "leave"), "still has allocations, or addresses on interfaces (1): web/1;")

	oldIdentity := hosts[1].GetOverview().HostID
	runOnHost(t, hosts[1], 0, "release", "web/1")
	runOnHost(t, hosts[1], 0, "leave")
	hosts[1].WaitForExit()
	_, err := daemon.Start(hosts[1].Config, slog.New(slog.DiscardHandler))
	require.ErrorIs(t, err, daemon.ErrHasLeft)
	runOnHost(t, hosts[1], 0, "reset", "--data-dir", hosts[1].Config.Storage.DataDirectory)
	require.NotEqual(t, oldIdentity, hosts[1].Start().WaitUntilServing().HostID)
}

func TestCommandsNameAnUnreachableHost(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2", "a-3")
	address := hosts[2].MustAllocate("web-1")
	hosts[2].Stop()
	require.Regexp(t, `did not answer.*\n +a-3`, runOnHost(t, hosts[0], 2, "check"))
	require.Regexp(t, `(?s)unknown.*a-3`, runOnHost(t, hosts[0], 1, "lookup", address.String()))
	overview := hosts[0].WaitUntil("an unreachable host", func(overview api.Overview) bool { return len(overview.UnreachableHosts) == 1 })
	require.Positive(t, overview.Sites[0].StrandedCount)
	require.Regexp(t, `(?s)Unreachable hosts \(1\)\n  a-3.*ringlet reclaim IDENTITY --destroyed`, runOnHost(t, hosts[0], 0, "status"))

	runOnHost(t, hosts[2], 0, "reset", "--data-dir", hosts[2].Config.Storage.DataDirectory)
	require.NotEqual(t, overview.UnreachableHosts[0].ID, hosts[2].Start().WaitUntilServing().HostID)
}

func TestMigrationHandsOutNothingUntilEveryHostHasImported(t *testing.T) {
	t.Parallel()
	first := daemontest.NewHost(t, "a-1", testCIDR).Start()
	list := writeTemporaryFile(t, "10.32.0.2 web-1\n10.32.9.9 web-2\n")
	require.Contains(t, runOnHost(t, first, 1, "import", list), "init --import")
	runOnHost(t, first, 0, "init", "--import")
	second := daemontest.NewHost(t, "a-2", testCIDR, first).Start()
	second.WaitUntil("membership", func(overview api.Overview) bool { return overview.State == "importing" && overview.MemberCount == 2 })
	require.Contains(t, runOnHost(t, first, 1, "allocate", "new"), "import --finish")
	for range 2 {
		require.Contains(t, runOnHost(t, first, 0, "import", list), "Imported 2 allocations")
	}
	require.Contains(t, runOnHost(t, second, 1, "import", writeTemporaryFile(t, "10.32.0.3 db-1\n10.32.9.9 db-2\n")), `input:2: FAILED: "db-2" cannot hold 10.32.9.9`)
	require.Contains(t, runOnHost(t, first, 1, "import", "--finish"), `not imported: "a-2"; unreachable: none`)

	runOnHost(t, second, 0, "import", writeTemporaryFile(t, "10.32.0.3 db-1\n"))
	second.Stop()
	second.Start().WaitUntil("a peer", func(overview api.Overview) bool { return overview.NeighborCount > 0 })
	require.Regexp(t, `(?s)"a-2" \(--scan is off\).*--ignore-sandboxes`, runOnHost(t, first, 1, "import", "--finish"))
	runOnHost(t, first, 0, "import", "--finish", "--ignore-sandboxes")
	for _, host := range []*daemontest.Host{first, second} {
		host.WaitUntilServing()
		require.NotContains(t, []string{"10.32.0.2", "10.32.0.3", "10.32.9.9"}, host.MustAllocate("new").String())
	}
}

func TestKeyRotationEndsWithOnlyTheNewKey(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2")
	path := filepath.Join(t.TempDir(), "missing", "new.key")
	newKey := decodeOutput[api.KeyList](t, runCommand(t, 0, "keygen", path, "--json")).Fingerprints[0]
	require.Contains(t, runCommand(t, 1, "keygen", path), "exist")
	runKeyCommand := func(host *daemontest.Host, expectedExitCode int, arguments ...string) string {
		return runOnHost(t, host, expectedExitCode, append([]string{"key", "--key-file", host.Config.KeyFile}, arguments...)...)
	}
	oldKey := strings.Fields(runKeyCommand(hosts[0], 0, "list"))[0]
	require.Contains(t, runKeyCommand(hosts[0], 1, "remove", oldKey), "ringlet key use")
	for _, step := range [][]string{{"add", path}, {"use", newKey}, {"remove", oldKey}} {
		for _, host := range hosts {
			require.Contains(t, runKeyCommand(host, 0, step...), "has reloaded")
		}
	}
	joiner := daemontest.NewHost(t, "a-3", testCIDR, hosts...)
	joiner.Config.KeyFile = path
	joiner.Start().WaitUntilServing()
	refused := daemontest.NewHost(t, "a-4", testCIDR, hosts...).Start()
	overview := refused.WaitUntil("a refusal", func(overview api.Overview) bool { return len(overview.PeerProblems) > 0 })
	require.Contains(t, overview.PeerProblems[0].Message, "different cluster key")
}

func TestRoutesWatchPrintsEachChange(t *testing.T) {
	t.Parallel()
	host := daemontest.StartCluster(t, testCIDR, "a-1")[0]
	reader, writer := io.Pipe()
	defer reader.Close()
	watchContext, stopWatch := context.WithCancel(t.Context())
	defer stopWatch()
	go func() {
		defer writer.Close()
		cli.Run(watchContext, []string{"routes", "--watch", "--runtime-dir", host.Config.Storage.RuntimeDirectory}, nil, writer, io.Discard)
	}()
	lines := bufio.NewScanner(reader)
	readRoutes := func() (routes []string) {
		for lines.Scan() && lines.Text() != "" {
			routes = append(routes, lines.Text())
		}
		return routes
	}
	require.Equal(t, []string{testCIDR}, readRoutes())
	daemontest.NewHost(t, "a-2", testCIDR, host).Start()
	remaining := readRoutes()
	require.NotEmpty(t, remaining)
	require.NotContains(t, remaining, testCIDR)
}

func TestInvalidInvocationsNameTheCause(t *testing.T) {
	directory := t.TempDir()
	daemon := fmt.Sprintf("daemon --data-dir %s --key-file %[1]s/missing.key --cidr %s ", directory, testCIDR)
	for command, expected := range map[string]string{
		"status": "start `ringlet daemon`", "allocate": "usage: ringlet allocate ID", "allocate a --address 10.32": "not an IP address",
		"lookup web-1": "not an IP address", "status --verbose": "ringlet status --help", "key rotate": "unknown command",
		"recover list-machines": "usage: ringlet recover --inventory-command PROGRAM", "init": "cannot reach the daemon",
		daemon: "missing.key", daemon + "--cidr=": "--cidr is required", daemon + "--cidr 10.32.0.1/12": "host bits",
		daemon + "--join a-001": "HOST:PORT", daemon + "--advertise 0.0.0.0:1": "--advertise", daemon + "--exclude 10.99.0.1": "not inside",
		daemon + "--fence-hook " + directory: "--fence-hook", daemon + "--log-level all": "--log-level", daemon + "--site=": "--site is empty",
		daemon + "--service-cidr 10.96": "--service-cidr", "recover": "--inventory-command is required", "gc --network pods": "either --runtime or --list",
	} {
		require.Contains(t, runCommand(t, 1, append(strings.Fields(command), "--runtime-dir", directory, "--config", os.DevNull)...), expected)
	}
}

func TestFlagOverridesVariableWhichOverridesConfigFile(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("RINGLET_CONFIG", writeTemporaryFile(t, "\ufeff# comment\r\nRuntime_Dir = \"from-file\"\r\n"))
	require.Contains(t, runCommand(t, 1, "status"), "from-file/ringlet.sock")
	t.Setenv("RINGLET_RUNTIME_DIR", "from-variable")
	require.Contains(t, runCommand(t, 1, "status"), "from-variable/ringlet.sock")
	require.Contains(t, runCommand(t, 1, "status", "--runtime-dir", "from-flag"), "from-flag/ringlet.sock")
}

func TestRouteModeIgnoresLetterCase(t *testing.T) {
	output := runCommand(t, 1, "daemon", "--config", writeTemporaryFile(t, "cidr = \"10.32.0.0/20\"\ninstall-routes = \"All\"\nsite = \"\""))
	require.Contains(t, output, "--site")
	require.NotContains(t, output, "--install-routes")
}

func TestInvalidConfigFilesNameTheCause(t *testing.T) {
	for contents, expected := range map[string]string{
		"excludes = [\"10.32.1.0/24\"]": `unknown key "excludes"`, "\nsite = east": "line 2", "site = [\"a\", \"b\"]": "not a list",
		"docker = \"yes\"": "true or false", "site = “a”": "straight quotes",
		"site = 1.10": "quoted string", "reuse-delay = 30": "missing unit", "data-dir = \"a\"\ndata_dir = \"b\"": "appears twice",
		"cidr = \"10.32.0.0/20\"\nexclude = [\"10.32.1.0/24\", \"10.99.0.0/24\"]": "10.99.0.0/24 is not inside",
	} {
		require.Contains(t, runCommand(t, 1, "daemon", "--config", writeTemporaryFile(t, contents), "--key-file", os.DevNull), expected)
	}
}
