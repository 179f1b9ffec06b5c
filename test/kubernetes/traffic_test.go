package kubernetes

import (
	"fmt"
	"net"
	"strings"

	"github.com/stretchr/testify/require"
)

const (
	// These are the ports of web.yaml and static.yaml.
	nodePort = "30080"
	hostPort = "8080"
	// The control plane's machine stands for the outside. It has no route to the pods.
	outsideIPv4Address = "192.0.2.1"
	outsideIPv6Address = "2001:db8::1"
)

// formatFetch returns a command that prints a page. Each server's /cgi-bin/source is the client's address.
func formatFetch(host, port, path string) []string {
	return []string{"busybox", "timeout", "2", "busybox", "wget", "-q", "-O", "-", "http://" + net.JoinHostPort(host, port) + path}
}

func (c *cluster) waitForPageInPod(pod, expected, host, path string) {
	c.t.Helper()
	c.control.waitForOutput(expected, append([]string{"kubectl", "exec", pod, "--"}, formatFetch(host, "80", path)...)...)
}

func (c *cluster) listFields(object, jsonPath string) []string {
	return strings.Fields(c.runKubectl("get", object, "--output", "jsonpath={"+jsonPath+"}"))
}

// requireServiceAndEgressTraffic checks a Service, a NodePort, a hostPort and masquerading. It needs web.yaml and static.yaml.
func (c *cluster) requireServiceAndEgressTraffic() {
	c.t.Helper()
	c.waitForPageInPod("static", staticAddress+"]", c.listFields("service/web", ".spec.clusterIP")[0], "/cgi-bin/source")
	c.waitForPageInPod("static", getNodeAddress("a-1")+"]", outsideIPv4Address, "/cgi-bin/source")
	c.waitForPageInPod("deployment/web", "static", staticAddress, "/")
	c.control.waitForOutput("static", formatFetch(getNodeAddress("a-1"), hostPort, "/")...)
	for name := range c.nodes {
		c.control.waitForOutput("web-", formatFetch(getNodeAddress(name), nodePort, "/")...)
	}
}

// requirePodsReachEachOther fetches the name of every web pod from a pod on each node that has one.
func (c *cluster) requirePodsReachEachOther() {
	c.t.Helper()
	var urls, names []string
	clients := map[string]string{}
	for line := range strings.Lines(c.runKubectl("get", "pods", "--selector", "app=web", "--output",
		`go-template={{range .items}}{{if not .metadata.deletionTimestamp}}{{.metadata.name}} {{.status.podIP}} {{.spec.nodeName}}{{"\n"}}{{end}}{{end}}`)) {
		fields := strings.Fields(line)
		names, urls, clients[fields[2]] = append(names, fields[0]), append(urls, "http://"+fields[1]), fields[0]
	}
	require.GreaterOrEqual(c.t, len(clients), siteCount)
	for _, pod := range clients {
		c.control.waitForOutput(strings.Join(names, "\n"), append([]string{"kubectl", "exec", pod, "--", "timeout", "10", "wget", "-q", "-O", "-"}, urls...)...)
	}
}

// runStaticPod starts a server that requests address.
func (c *cluster) runStaticPod(namespace, name, nodeName, address string) {
	c.control.waitForOutput("", "kubectl", "--namespace", namespace, "run", name, "--image", "localhost/busybox:test", "--annotations", "ringlet/address="+address,
		"--overrides", fmt.Sprintf(`{"spec": {"nodeName": %q, "terminationGracePeriodSeconds": 1}}`, nodeName), "--command", "--", "serve-http")
}

// The pods are in different blocks and on different nodes. In both families they see
// each other's own address, also through a Service, and reach the outside.
func (c *cluster) checkGrowth() {
	c.nodes["a-3"].waitForOutput("", "ringlet", "block", "add", "10.64.0.0/24")
	c.nodes["a-3"].waitForOutput("", "ringlet", "block", "enable-ipv6", "fd00:32::/64")
	_, err := c.nodes["a-3"].tryCommand("ringlet", "block", "add", "10.96.0.128/25")
	require.ErrorContains(c.t, err, "10.96.0.0/24", "the block overlaps the Services' addresses")
	for _, node := range c.nodes {
		node.waitForOutput("fd00:32::/64", "ringlet", "block", "list")
	}
	pods := []struct{ name, node, requested string }{{"first", "a-3", "fd00:32::9"}, {"second", "b-3", "10.64.0.9"}}
	for _, pod := range pods {
		c.runStaticPod("default", pod.name, pod.node, pod.requested)
		c.runKubectl("expose", "pod", pod.name, "--port", "80", "--overrides", `{"spec": {"ipFamilyPolicy": "RequireDualStack"}}`)
	}
	c.runKubectl("wait", "pods/first", "pods/second", "--for", "condition=Ready", "--timeout", waitTimeout.String())
	for index, client := range pods {
		server := pods[1-index].name
		sources, nodeAddresses := c.listFields("pod/"+client.name, ".status.podIPs[*].ip"), c.listFields("pod/"+client.name, ".status.hostIPs[*].ip")
		podAddresses, serviceAddresses := c.listFields("pod/"+server, ".status.podIPs[*].ip"), c.listFields("service/"+server, ".spec.clusterIPs[*]")
		require.Len(c.t, sources, 2)
		for family, outside := range []string{outsideIPv4Address, outsideIPv6Address} {
			c.waitForPageInPod(client.name, sources[family]+"]", podAddresses[family], "/cgi-bin/source")
			c.waitForPageInPod(client.name, sources[family]+"]", serviceAddresses[family], "/cgi-bin/source")
			c.waitForPageInPod(client.name, nodeAddresses[family]+"]", outside, "/cgi-bin/source")
		}
	}
}
