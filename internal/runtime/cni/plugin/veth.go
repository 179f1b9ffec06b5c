package plugin

import (
	"io"
	"net/netip"

	"github.com/valyala/fastjson"

	"ringlet/internal/platform/veth"
)

// RunVeth is ringlet-veth. Its parameters and result are those of RunIPAM.
func RunVeth(getenv func(name string) string, input io.Reader, output io.Writer) int {
	call := invocation{executable: "ringlet-veth", getenv: getenv, output: output}
	call.driver = vethDriver{&call}
	return call.runPlugin(input)
}

// vethDriver gives each attachment a veth pair.
type vethDriver struct{ *invocation }

// openContainerPair is openPair for a command that needs the container's namespace.
func (d vethDriver) openContainerPair(id string) (*veth.Pair, error) {
	pair, err := d.openPair(id)
	if err == nil && (pair.Namespace == nil || pair.IsHostNamespace()) {
		pair.Close()
		return nil, newError(codeInvalidEnvironment, "CNI_NETNS is %q, expected the path of a network namespace other than the host's", d.getenv("CNI_NETNS"))
	}
	return pair, err
}

func (d vethDriver) checkInterface(id string, previousResult *fastjson.Value) error {
	pair, err := d.openContainerPair(id)
	if err != nil {
		return err
	}
	defer pair.Close()
	var addresses []netip.Addr
	for _, entry := range previousResult.GetArray("ips") {
		prefix, err := netip.ParsePrefix(string(entry.GetStringBytes("address")))
		if err == nil && isOnInterface(previousResult, entry, pair.ContainerName) {
			addresses = append(addresses, prefix.Addr())
		}
	}
	var destinations []netip.Prefix
	for _, entry := range previousResult.GetArray("routes") {
		destination, err := netip.ParsePrefix(string(entry.GetStringBytes("dst")))
		if err == nil && string(entry.GetStringBytes("gw")) == veth.GetGateway(destination.Addr()).String() {
			destinations = append(destinations, destination)
		}
	}
	if err := pair.Check(addresses, destinations); err != nil {
		return newError(codeCheckFailed, "the interface %s in %q: %v", pair.ContainerName, pair.Namespace.Path, err)
	}
	return d.checkPublishedPorts(pair, addresses)
}

// isOnInterface reports whether the entry address of result.ips belongs to the container's interface name.
func isOnInterface(result, address *fastjson.Value, name string) bool {
	index := address.Get("interface")
	if index == nil {
		return false
	}
	described := result.Get("interfaces", index.String())
	return string(described.GetStringBytes("name")) == name && len(described.GetStringBytes("sandbox")) > 0
}
