package plugin

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/cni/spool"
)

const allocationReply = `{"address": "10.32.0.9", "prefix_length": 12, "gateway": "10.32.0.1"}`

type environment map[string]string

// mockDaemon gives one reply to every request.
type mockDaemon struct {
	directory string
	requests  chan string
}

func startMockDaemon(t *testing.T, status int, reply string) mockDaemon {
	daemon := mockDaemon{directory: t.TempDir(), requests: make(chan string, 100)}
	listener, err := net.Listen("unix", filepath.Join(daemon.directory, socketName))
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		_ = http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			daemon.requests <- fmt.Sprintf("%s %s %s", request.Method, request.RequestURI, body)
			writer.WriteHeader(status)
			_, _ = io.WriteString(writer, reply)
		}))
	}()
	return daemon
}

// formatConfig returns a valid configuration in which fields and ipamFields,
// each member preceded by a comma, override the defaults.
func (d mockDaemon) formatConfig(fields, ipamFields string) string {
	return fmt.Sprintf(`{"cniVersion": "1.1.0", "name": "pods", "ipam": {"type": "ringlet-ipam", "runtimeDir": %q %s} %s}`, d.directory, ipamFields, fields)
}

func runPlugin(config string, overrides environment) (output string, exitStatus int) {
	variables := environment{"CNI_COMMAND": "ADD", "CNI_CONTAINERID": "web", "CNI_IFNAME": "eth0", "CNI_NETNS": os.DevNull}
	maps.Copy(variables, overrides)
	var builder strings.Builder
	exitStatus = RunIPAM(func(name string) string { return variables[name] }, strings.NewReader(config), &builder)
	return builder.String(), exitStatus
}

func requireResult(t *testing.T, config string, overrides environment) string {
	t.Helper()
	output, exitStatus := runPlugin(config, overrides)
	require.Zero(t, exitStatus, output)
	return output
}

func requireError(t *testing.T, config string, overrides environment, expectedCode int) (message string) {
	t.Helper()
	output, exitStatus := runPlugin(config, overrides)
	require.Equal(t, 1, exitStatus, "%.300s", config)
	var result struct {
		CNIVersion, Msg string
		Code            int
	}
	require.NoError(t, json.Unmarshal([]byte(output), &result), output)
	require.Contains(t, supportedVersions, result.CNIVersion)
	require.Equal(t, expectedCode, result.Code, output)
	return result.Msg
}

func TestAddAnswersInTheCallersVersion(t *testing.T) {
	daemon := startMockDaemon(t, http.StatusOK, allocationReply)
	const family = `"version": "4",`
	for version, field := range map[string]string{"0.3.0": family, "0.3.1": family, "0.4.0": family, "1.0.0": "", "1.1.0": ""} {
		expected := fmt.Sprintf(`{"cniVersion": %q, "ips": [{%s "address": "10.32.0.9/12", "gateway": "10.32.0.1"}], "dns": {}}`, version, field)
		require.JSONEq(t, expected, requireResult(t, daemon.formatConfig(`, "cniVersion": "`+version+`"`, ""), environment{"CNI_IFNAME": "é%?"}))
		require.Equal(t, "PUT /v1/allocations/cni%2Fpods%2Fweb%2F%C3%A9%25%3F {}", <-daemon.requests)
	}
}

func TestAddAnswersInTheOldestFormats(t *testing.T) {
	daemon := startMockDaemon(t, http.StatusOK, allocationReply)
	config := daemon.formatConfig("", `, "routes": [{"dst": "0.0.0.0/0"}]`)
	for field, version := range map[string]string{"": "0.1.0", `"cniVersion": "",`: "0.1.0", `"cniVersion": "0.2.0",`: "0.2.0"} {
		require.JSONEq(t, `{"cniVersion": "`+version+`", "ip4": {"ip": "10.32.0.9/12", "gateway": "10.32.0.1", "routes": [{"dst": "0.0.0.0/0"}]}, "dns": {}}`,
			requireResult(t, strings.Replace(config, `"cniVersion": "1.1.0",`, field, 1), nil))
	}
}

func TestCheckFailsOnlyOnTheDaemonsWord(t *testing.T) {
	check := environment{"CNI_COMMAND": "CHECK"}
	requireResult(t, mockDaemon{directory: t.TempDir()}.formatConfig("", ""), check)
	for _, apiCode := range []string{"not_ready", "storage_failed"} {
		requireResult(t, startMockDaemon(t, http.StatusServiceUnavailable, `{"code": "`+apiCode+`"}`).formatConfig("", ""), check)
	}
	requireError(t, startMockDaemon(t, http.StatusNotFound, `{"code": "not_found"}`).formatConfig("", ""), check, 101)
}

func TestAddRepeatsARequestThatTheDaemonDropped(t *testing.T) {
	daemon := mockDaemon{directory: t.TempDir()}
	listener, err := net.Listen("unix", filepath.Join(daemon.directory, socketName))
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			_, _ = connection.Read(make([]byte, 4096))
			_ = connection.Close()
		}
		_ = http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, allocationReply) }))
	}()
	require.Contains(t, requireResult(t, daemon.formatConfig("", ""), nil), "10.32.0.9/12")
}

func TestVersionSucceedsForAnyInput(t *testing.T) {
	for config, version := range map[string]string{"": "1.1.0", `{"cniVersion": "0.4.0"}`: "0.4.0", `{"cniVersion": "9.0.0"}`: "1.1.0"} {
		require.JSONEq(t, `{"cniVersion": "`+version+`", "supportedVersions": ["0.1.0", "0.2.0", "0.3.0", "0.3.1", "0.4.0", "1.0.0", "1.1.0"]}`,
			requireResult(t, config, environment{"CNI_COMMAND": "VERSION"}))
	}
}

func TestAddReturnsRoutesAndDNS(t *testing.T) {
	daemon := startMockDaemon(t, http.StatusOK, allocationReply)
	const routes = `, "routes": [{"dst": "0.0.0.0/0"}, {"dst": "192.168.0.0/16", "gw": "10.32.0.5", "mtu": 1400, "table": 0}]`
	const dns = `, "dns": {"nameservers": ["10.0.0.53"], "domain": "example", "search": ["a.example", "b.example"], "options": ["ndots:2"]}`
	resolvConf := filepath.Join(t.TempDir(), "resolv.conf")
	require.NoError(t, os.WriteFile(resolvConf, []byte("\ufeffnameserver 10.0.0.53\r\n\r\n#nameserver 10.0.0.54\ndomain example\nsearch a.example b.example ; comment\noptions ndots:2"), 0o600))
	for _, config := range []string{
		daemon.formatConfig(`, "dns": {"domain": "overridden"}`, routes+dns),
		daemon.formatConfig(dns, routes),
		daemon.formatConfig("", routes+`, "resolvConf": "`+resolvConf+`"`),
		"\ufeff\r\n" + strings.NewReplacer("runtimeDir", "runtimedir", `"routes"`, `"Routes"`, ", ", ",\r\n").Replace(daemon.formatConfig(dns, routes)),
	} {
		require.JSONEq(t, `{"cniVersion": "1.1.0", "ips": [{"address": "10.32.0.9/12", "gateway": "10.32.0.1"}]`+routes+dns+`}`, requireResult(t, config, nil))
	}
}

func TestStaticAddressSpellings(t *testing.T) {
	daemon := startMockDaemon(t, http.StatusOK, allocationReply)
	for fields, expected := range map[string]string{
		`, "runtimeConfig": {"ips": []}, "args": null`:                                          "10.32.0.7",
		`, "runtimeConfig": {"ips": ["10.32.0.6", "10.32.0.6/12"]}`:                             "10.32.0.6",
		`, "args": {"cni": {"ips": ["10.32.0.8"]}}`:                                             "10.32.0.8",
		`, "args": {"cni": {"ips": ["10.32.0.8"]}}, "runtimeConfig": {"ips": ["10.32.0.9/24"]}`: "10.32.0.9",
	} {
		requireResult(t, daemon.formatConfig(fields, ""), environment{"CNI_ARGS": "OTHER=web;IP=10.32.0.7/12;IgnoreUnknown=True;"})
		require.Equal(t, "POST /v1/cni/releases ", <-daemon.requests)
		require.Equal(t, `PUT /v1/allocations/cni%2Fpods%2Fweb%2Feth0 {"address":"`+expected+`"}`, <-daemon.requests)
	}
}

func TestPrefixLengthOfARequestedAddressIsIgnored(t *testing.T) {
	daemon := startMockDaemon(t, http.StatusOK, allocationReply)
	for fields, expected := range map[string]string{
		`, "runtimeConfig": {"io.kubernetes.cri.pod-annotations": {"ringlet/address": "10.33.6.9/24"}}`: "10.33.6.9",
		`, "runtimeConfig": {"ips": ["10.33.6.0/24"]}`:                                                  "10.33.6.0",
	} {
		requireResult(t, daemon.formatConfig(fields, ""), nil)
		<-daemon.requests
		require.Contains(t, <-daemon.requests, `{"address":"`+expected+`"}`)
	}
}

func TestPodSuppliesItsNameAndAddress(t *testing.T) {
	daemon := startMockDaemon(t, http.StatusOK, allocationReply)
	requireResult(t, daemon.formatConfig(`, "runtimeConfig": {"io.kubernetes.cri.pod-annotations": {"other": "x", "ringlet/address": " 10.32.0.8"}}`, ""),
		environment{"CNI_ARGS": "IgnoreUnknown=1;K8S_POD_NAMESPACE=shop;K8S_POD_NAME=web"})
	<-daemon.requests
	require.Equal(t, `PUT /v1/allocations/cni%2Fpods%2Fweb%2Feth0 {"name":"shop/web","address":"10.32.0.8"}`, <-daemon.requests)
}

func TestInvalidInputNeverReachesTheDaemon(t *testing.T) {
	daemon := startMockDaemon(t, http.StatusOK, allocationReply)
	gc := environment{"CNI_COMMAND": "GC"}
	for _, testCase := range []struct {
		config, fields, ipamFields string
		variables                  environment
		code                       int
		message                    string
	}{
		{fields: `, "runtimeConfig": {"io.kubernetes.cri.pod-annotations": {"ringlet/address": "web"}}`, code: 7, message: "annotation ringlet/address"},
		{fields: `, "runtimeConfig": {"io.kubernetes.cri.pod-annotations": {"ringlet/address": "10.33.6.0/24"}}`, code: 7, message: "10.33.6.0/24 is a network"},
		{fields: `, "cniVersion": "9.0.0"`, code: 1, message: "9.0.0"},
		{fields: `, "cniVersion": "0.3.1"`, variables: environment{"CNI_COMMAND": "CHECK"}, code: 1, message: "0.4.0"},
		{fields: `, "cniVersion": "1.0.0"`, variables: gc, code: 1, message: "1.1.0"},
		{ipamFields: `, "subnet": "10.1.0.0/24"`, code: 2, message: `"subnet": "10.1.0.0/24"`},
		{ipamFields: `, "routes": [{"dst": "0.0.0.0/0", "via": "10.32.0.1"}]`, code: 2, message: "via"},
		{variables: environment{"CNI_COMMAND": ""}, code: 4, message: "CNI_COMMAND"},
		{variables: environment{"CNI_CONTAINERID": "a/b\x01"}, code: 4, message: "CNI_CONTAINERID"},
		{variables: environment{"CNI_IFNAME": "sixteen-letters0"}, code: 4, message: "CNI_IFNAME"},
		{variables: environment{"CNI_NETNS": ""}, code: 4, message: "CNI_NETNS"},
		{variables: environment{"CNI_ARGS": "POD=web"}, code: 4, message: "IgnoreUnknown"},
		{variables: environment{"CNI_ARGS": "IP"}, code: 4, message: "KEY=VALUE"},
		{variables: environment{"CNI_ARGS": "IP=fd00::1,fd00::2"}, code: 4, message: "IPv4"},
		{ipamFields: `, "resolvConf": "` + t.TempDir() + `/absent"`, code: 5, message: "resolvConf"},
		{config: "{\"name\x01\xff", code: 6, message: "JSON"},
		{config: `[]`, code: 6, message: "JSON object"},
		{config: strings.Repeat("[", maxConfigValueCount), code: 6, message: "JSON"},
		{config: "[" + strings.Repeat("0,", maxConfigValueCount) + "0]", code: 7, message: "JSON values"},
		{fields: `, "mtu": 1.2.3`, code: 6, message: "JSON"},
		{config: strings.Repeat(" ", maxConfigBytes+1), code: 7, message: "exceeds"},
		{fields: `, "name": ""`, code: 7, message: "network name"},
		{fields: `, "ipam": []`, code: 7, message: "expected object"},
		{ipamFields: `, "runtimeDir": "run"`, code: 7, message: "absolute"},
		{ipamFields: `, "routes": {}`, code: 7, message: "expected array"},
		{ipamFields: `, "routes": [null]`, code: 7, message: "routes[0]"},
		{ipamFields: `, "routes": [{"dst": "default"}]`, code: 7, message: "dst"},
		{ipamFields: `, "routes": [{"dst": "0.0.0.0/0", "mtu": -1}]`, code: 7, message: "mtu"},
		{ipamFields: `, "dns": {"nameservers": ["dns.example"]}`, code: 7, message: "nameserver"},
		{fields: `, "runtimeConfig": {"ips": ["10.32.0.8", "10.32.0.9"]}`, code: 7, message: "one IPv4 address"},
		{fields: `, "runtimeConfig": {"ips": [7]}`, code: 7, message: "expected string"},
		{variables: gc, code: 7, message: "nothing was released"},
		{variables: gc, fields: `, "cni.dev/valid-attachments": {}`, code: 7, message: "expected array"},
		{variables: gc, fields: `, "cni.dev/valid-attachments": [{"containerID": "web"}]`, code: 7, message: "ifname"},
	} {
		config := cmp.Or(testCase.config, daemon.formatConfig(testCase.fields, testCase.ipamFields))
		require.Contains(t, requireError(t, config, testCase.variables, testCase.code), testCase.message)
	}
	require.Empty(t, daemon.requests)
}

func TestDaemonErrorsGetCNICodes(t *testing.T) {
	for apiCode, expected := range map[string]int{"no_space": 11, "not_ready": 11, "storage_failed": 5, "invalid_request": 7, "address_in_use": 100} {
		daemon := startMockDaemon(t, http.StatusServiceUnavailable, `{"code": "`+apiCode+`", "message": "the \"cause\"\u0007"}`)
		require.Contains(t, requireError(t, daemon.formatConfig("", ""), nil, expected), `the "cause"`)
	}
	requireError(t, startMockDaemon(t, http.StatusOK, allocationReply[:30]).formatConfig("", ""), nil, 11)
	requireError(t, startMockDaemon(t, http.StatusOK, `{}`).formatConfig("", ""), nil, 6)
}

func TestDeleteSucceedsAfterAFailedAdd(t *testing.T) {
	config := mockDaemon{directory: filepath.Join(t.TempDir(), "absent")}.formatConfig("", `, "subnet": 1, "routes": 2`)
	require.Empty(t, requireResult(t, config, environment{"CNI_COMMAND": "DEL", "CNI_NETNS": "", "CNI_ARGS": "malformed"}))
}

func TestDeleteFailsWhenTheSpoolIsFull(t *testing.T) {
	daemon := mockDaemon{directory: t.TempDir()}
	pending := spool.Locate(daemon.directory)
	require.NoError(t, os.Mkdir(string(pending), 0o700))
	for index := range maxPendingReleases - 1 {
		require.NoError(t, os.WriteFile(pending.GetEntryPath(fmt.Sprint(index)), nil, 0o600))
	}
	for range 2 {
		requireResult(t, daemon.formatConfig("", ""), environment{"CNI_COMMAND": "DEL"})
	}
	requireError(t, daemon.formatConfig("", ""), environment{"CNI_COMMAND": "DEL", "CNI_CONTAINERID": "other"}, 11)
}

func TestErrorsAvoidPhrasesThatContainerdIgnores(t *testing.T) {
	message := requireError(t, mockDaemon{directory: t.TempDir()}.formatConfig("", ""), nil, 11)
	require.Contains(t, message, "cannot reach the ringlet daemon")
	require.NotContains(t, message, "no such file or directory")
}

func TestCheckNeedsOneFamilyListedAndNoneContradicted(t *testing.T) {
	daemon := startMockDaemon(t, http.StatusOK, `{"address": "10.32.0.9", "prefix_length": 12, "ipv6_address": "fd00::9", "ipv6_prefix_length": 64}`)
	for addresses, isValid := range map[[2]string]bool{
		{"10.32.0.9/32", "192.0.2.1/24"}: true, {"192.0.2.1/24", "fd00::9/128"}: true,
		{"10.32.0.9/32", "fd00::8/128"}: false, {"10.32.0.8/32", "fd00::9/128"}: false, {"192.0.2.1/24", "fd01::9/128"}: false,
	} {
		fields := fmt.Sprintf(`, "prevResult": {"ips": [{"address": %q}, {"address": %q}]}`, addresses[0], addresses[1])
		output, exitStatus := runPlugin(daemon.formatConfig(fields, ""), environment{"CNI_COMMAND": "CHECK"})
		require.Equal(t, isValid, exitStatus == 0, "%s: %s", addresses, output)
	}
}
