package packaging

import (
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/prerequisite"
)

// renderChart takes the values as YAML.
func renderChart(t *testing.T, values string) (string, error) {
	prerequisite.RequirePrograms(t, "helm")
	command := exec.Command("helm", "template", getSourcePath(t, "packaging/kubernetes/chart"), "--set", "image.repository=ringlet", "--values", "-")
	command.Stdin = strings.NewReader(values)
	output, err := command.CombinedOutput()
	return string(output), err
}

func formatPeerValues(peer string) string {
	return "routing: {mode: bgp, bgp: {peers: [" + peer + "]}}"
}

func TestChartDerivesTheDaemonsRoutes(t *testing.T) {
	for values, expected := range map[string]string{
		"{}":                                                "auto",
		"{routing: null, networkPolicy: null}":              "auto",
		"installRoutes: all":                                "all",
		"installRoutes: own":                                "own",
		"installRoutes: none":                               "none",
		"settings: {install-routes: own}":                   "own",
		"routing: {mode: direct}":                           "all",
		"{installRoutes: all, routing: {mode: vxlan}}":      "vxlan",
		formatPeerValues("{address: ipv6-gateway, asn: 1}"): "own",
		formatPeerValues(`{address: "2001:db8::1", asn: 4294967294}`): "own",
	} {
		output, err := renderChart(t, values)
		require.NoError(t, err, output)
		require.Contains(t, output, `{name: RINGLET_INSTALL_ROUTES, value: "`+expected+`"}`, values)
		require.Equal(t, strings.Contains(values, "peers"), strings.Contains(output, "name: ringlet-bgp\n"), values)
	}
}

func TestChartAddsItsSettingsOnlyToRingletsPlugins(t *testing.T) {
	const settings = `"poolsFromAgent": true, "staticAddresses": {"shop": ["10.32.6.3"]}`
	// The chart must add settings where the configuration has the field "marker".
	for _, plugins := range []string{
		`"plugins": [{"type": "ringlet-veth", "marker": 0}, {"type": "portmap"}]`,
		`"plugins": [{"type": "ptp", "ipam": {"type": "ringlet-ipam", "marker": 0}}, {"type": "tuning"}]`,
		`"plugins": [{"type": "bridge", "ipam": {"type": "host-local"}}, {"type": "ptp", "ipam": {"type": "ringlet-ipam", "marker": 0}}]`,
	} {
		config := `{"cniVersion": "1.0.0", "name": "pods", ` + plugins + `}`
		output, err := renderChart(t, `{staticAddresses: {shop: [10.32.6.3]}, cni: {config: `+strings.ReplaceAll(config, `, "marker": 0`, "")+`}}`)
		require.NoError(t, err, output)
		arguments := listMatches(t, `(?m)- ("--network-config=.*")$`, output)
		require.Len(t, arguments, 1)
		argument, err := strconv.Unquote(arguments[0])
		require.NoError(t, err)
		require.JSONEq(t, strings.ReplaceAll(config, `"marker": 0`, settings), strings.TrimPrefix(argument, "--network-config="))
	}
}

func TestChartNamesABadNetworkValue(t *testing.T) {
	for values, expected := range map[string]string{
		"routing: {mode: overlay}":                                                   "routing.mode",
		"routing: {vxlanPort: 70000}":                                                "routing.vxlanPort",
		"routing: {mode: bgp}":                                                       "routing.bgp.peers",
		"{installRoutes: own, routing: {mode: auto}}":                                "installRoutes",
		"{settings: {install-routes: all}, routing: {mode: auto}}":                   "settings.install-routes",
		"routing: {bgp: {localASN: 0}}":                                              "routing.bgp.localASN",
		"routing: {bgp: {holdTimeSeconds: 2}}":                                       "routing.bgp.holdTimeSeconds",
		"routing: {bgp: {password: secret}}":                                         "password",
		formatPeerValues("{address: 192.0.2.1}"):                                     "asn",
		formatPeerValues("{address: 192.0.2.1, asn: 4294967295}"):                    "routing.bgp.peers.0.asn",
		formatPeerValues("{address: 192.0.2.256, asn: 1}"):                           "routing.bgp.peers[0].address",
		formatPeerValues("{address: 192.0.2.1/24, asn: 1}"):                          "routing.bgp.peers[0].address",
		formatPeerValues("{address: router.example, asn: 1}"):                        "routing.bgp.peers[0].address",
		formatPeerValues(`{address: "1::2::3", asn: 1}`):                             "routing.bgp.peers[0].address",
		formatPeerValues(`{address: "fe80::1", asn: 1}`):                             "routing.bgp.peers[0].address",
		formatPeerValues("{address: ipv4-gateway, asn: 1, nodeSelector: {rack: 7}}"): "nodeSelector.rack",
		`networkPolicy: {enabled: "false"}`:                                          "networkPolicy.enabled",
		"networkPolicy: {enabled: true, externalEnforcer: true}":                     "networkPolicy.externalEnforcer",
	} {
		output, err := renderChart(t, values)
		require.Error(t, err, values)
		// The schema's errors separate a value's path with slashes.
		require.Contains(t, strings.ReplaceAll(output, "/", "."), expected, values)
	}
}

func formatPoolValues(firstCIDR, secondName, secondCIDR string) string {
	return "pools: [{name: web, cidrs: [" + firstCIDR + "]}, {name: " + secondName + ", cidrs: [" + secondCIDR + "]}]"
}

func TestChartNamesAMistypedValue(t *testing.T) {
	for values, expected := range map[string]string{
		"cidr: 10.33.0.0/12":      "cidr is 10.33.0.0/12, which has host bits set; its network is 10.32.0.0/12",
		"cidr: 10.32.0.0/33":      `cidr is "10.32.0.0/33"`,
		"cidr: 10.320.0.0/12":     `cidr is "10.320.0.0/12"`,
		"cidr: 10.32.0.0":         "cidr is 10.32.0.0, but needs a prefix length",
		"gateway: 10.0.0.1":       `gateway is "10.0.0.1"`,
		"gateway: 10.47.255.255":  `gateway is "10.47.255.255"`,
		"exclude: [10.32.1.0/33]": `exclude[0] is "10.32.1.0/33"`,
		"exclude: [10.48.0.0/24]": "exclude[0] is 10.48.0.0/24, which is not inside",

		formatPoolValues("10.32.17.0/22", "db", "10.32.8.0/24"):      "pools[0].cidrs[0] is 10.32.17.0/22, which has host bits",
		formatPoolValues("10.32.16.0/22", "db", "10.32.316.0/24"):    `pools[1].cidrs[0] is "10.32.316.0/24"`,
		formatPoolValues("10.32.16.0/22", "db", "10.32.19.0/24"):     `overlaps 10.32.16.0/22 of the pool "web"`,
		formatPoolValues("10.32.16.0/22", "web", "10.32.8.0/24"):     `pools[1].name repeats "web"`,
		formatPoolValues("10.32.16.0/22", "default", "10.32.8.0/24"): `pools[1].name is "default", which stands for`,

		formatPoolValues("10.23.16.0/22", "db", "10.32.8.0/24"): "pools[0].cidrs[0] is 10.23.16.0/22, which is not inside cidr",
		formatPoolValues("10.32.16.0/22", "db", "10.48.0.0/24"): "pools[1].cidrs[0] is 10.48.0.0/24, which is not inside cidr",
		"addedCIDRs: [10.64.0.1/16]":                            "addedCIDRs[0] is 10.64.0.1/16, which has host bits",
		"settings: {reuse-dealy: 1m}":                           "settings.reuse-dealy is no flag",
		"settings: {reuseDelay: 1m}":                            "settings.reuseDelay is no flag",

		"staticAddresses: {Shop: [10.32.6.3]}":           "staticAddresses.Shop names no namespace",
		"staticAddresses: {shop: [10.32.6.300]}":         "staticAddresses.shop[0]",
		"staticAddresses: {shop: [10.32.6.1/28]}":        "staticAddresses.shop[0]",
		"staticAddresses: {shop: [10.32.6.0-10.32.6.9]}": "staticAddresses.shop[0]",
		`staticAddresses: {shop: ["fd00::/129"]}`:        "staticAddresses.shop[0]",

		"cni: {MTU: 1400}": "MTU",
		"cni: {mtu: 145}":  "cni.mtu is 145",
		"maxSurge: 0":      "maxSurge is 0",
		"peerPort: 6791":   "peerPort and metricsPort are both 6791",

		"monitoring: {manualUrl: https://example.com}":        "manualUrl",
		"monitoring: {manualURL: example.com/docs}":           "monitoring.manualURL",
		`monitoring: {manualURL: "https://example.com/#top"}`: "monitoring.manualURL",
	} {
		output, err := renderChart(t, values)
		require.Error(t, err, values)
		require.Contains(t, output, expected, values)
	}
	for _, values := range []string{
		"{cidr: 240.0.0.0/8, gateway: 240.255.255.254, exclude: [240.255.255.0/25, 240.0.0.9/32]}",
		"addedCIDRs: [10.64.0.0/16]\n" + formatPoolValues("10.32.16.0/22", "db", "10.32.20.0/24, 10.64.0.0/16"),
		"settings: {reuse-delay: 1m, gc_interval: 1m}",
		`staticAddresses: {shop: [10.32.6.1, 0.0.0.0/0, "fd00:32::9", "::/0", "fd00:32::/120"]}`,
		"{cni: {mtu: 9000}, maxSurge: 3, monitoring: {manualURL: 'https://example.com:8443/docs/', dashboardLabels: null}}",
	} {
		output, err := renderChart(t, values)
		require.NoError(t, err, output)
	}
}
