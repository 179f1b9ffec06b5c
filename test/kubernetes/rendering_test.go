package kubernetes

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

// checkUpgradeRendering uses a second release that selects no node, so only this test changes what the chart looks up.
func (c *cluster) checkUpgradeRendering() {
	chartPath := c.sharedDirectory + "/ringlet-" + newVersion + ".tgz"
	runHelm := func(flags ...string) string {
		return c.control.runCommand(append([]string{"helm", "upgrade", "--install", "ringlet", chartPath,
			"--namespace", "default", "--set", "nodeSelector.release=none"}, flags...)...)
	}
	// Each of endpoints is NODE:IS_READY.
	setEndpoints := func(endpoints string) {
		entries := regexp.MustCompile(`(\w+):(\w+)`).ReplaceAllString(endpoints, "{addresses: [192.0.2.99], nodeName: $1, conditions: {ready: $2}}")
		c.control.runCommand("sh", "-ec", `echo "$0" | kubectl apply --filename -`, "apiVersion: discovery.k8s.io/v1\nkind: EndpointSlice\n"+
			"metadata: {name: test, labels: {kubernetes.io/service-name: ringlet-peers}}\naddressType: IPv4\nendpoints: ["+entries+"]")
	}
	runHelm()

	for endpoints, expected := range map[string]string{
		"halted:true,halted:false,healthy:true,down:false": "healthy",
		"healthy:true,halted:false,halted:true":            "healthy",
		"halted:true,halted:false,down:false":              "halted",
	} {
		setEndpoints(endpoints)
		rendered := runHelm("--dry-run=server", "--set", "image.tag=other")
		require.Contains(c.t, rendered, fmt.Sprintf("nodeName: %q", expected), endpoints)
		require.Equal(c.t, expected == "halted", strings.Contains(rendered, `"requests":{"cpu":0,"memory":0}`), endpoints)
	}

	// The role omits a former Secret once a rollout has replaced all of its pods.
	for index, name := range []string{"second", "third"} {
		c.runKubectl("wait", "daemonset/ringlet", "--for", fmt.Sprint("jsonpath={.status.observedGeneration}=", index+1), "--timeout", waitTimeout.String())
		runHelm("--set", "keySecret.name="+name)
	}
	require.Equal(c.t, `["third"]["get","patch"]["second"]["get"]`, c.runKubectl("get", "role/ringlet-default",
		"--output", `jsonpath={range .rules[?(@.resources[0]=="secrets")]}{.resourceNames}{.verbs}{end}`))
}

func (c *cluster) checkNodeSelector() {
	c.waitForReadyNodes()
	renderUpgrade := func(dryRunMode, label string) error {
		_, err := c.control.tryCommand(append(c.formatInstallCommand(newVersion, "nodeSelector."+label), "--dry-run="+dryRunMode)...)
		return err
	}
	for _, label := range []string{"release=mistyped", "absent="} {
		require.ErrorContains(c.t, renderUpgrade("server", label), "matches no node")
	}
	for _, label := range []string{`topology\.kubernetes\.io/zone=a`, "release=null"} {
		require.NoError(c.t, renderUpgrade("server", label))
	}
	manifest, err := c.control.tryCommand(append(c.formatInstallCommand(newVersion, "nodeSelector.release=null"), "--dry-run=server")...)
	require.NoError(c.t, err)
	require.Equal(c.t, []string{`nodeSelector: {"kubernetes.io/os":"linux"}`}, regexp.MustCompile(`nodeSelector: .*`).FindAllString(manifest, -1))

	// Argo CD applies what the chart renders without access to the cluster.
	var violation error
	if renderUpgrade("client", "release=mistyped") == nil {
		violation = errors.New("without access to the cluster, the chart accepts a nodeSelector that matches no node")
	}
	knownbug.ExpectFailure(c.t, "N408", violation, "accepts a nodeSelector that matches no node")
	previous := c.runKubectl("--namespace", "kube-system", "get", "pods", "--selector", ringletSelector, "--output", "name")
	c.runKubectl("--namespace", "kube-system", "patch", "daemonset/ringlet", "--patch", `{"spec": {"template": {"spec": {"nodeSelector": {"release": "mistyped"}}}}}`)
	c.control.waitForOutput(`"node_selector_matches_no_node":true`, "kubectl", "--namespace", "kube-system", "logs", strings.TrimSpace(previous))
	c.getAnyNode().runCommand("ringlet", "allocate", "unselected")
	c.getAnyNode().runCommand("ringlet", "release", "unselected")
	c.control.runCommand(append(c.formatInstallCommand(newVersion), "--force-conflicts")...)
	c.control.waitForOutput("", "sh", "-c", `! kubectl --namespace kube-system get "$0"`, strings.TrimSpace(previous))
	c.waitForReadyNodes()
}
