package packaging

import (
	"os/exec"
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
