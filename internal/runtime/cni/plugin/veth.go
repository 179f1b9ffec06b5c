package plugin

import (
	"io"
	"net/netip"

	"github.com/valyala/fastjson"

	"ringlet/internal/platform/veth"
	"ringlet/internal/runtime/cni"
	"ringlet/internal/runtime/cni/ipmasq"
	"ringlet/internal/runtime/cni/spool"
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

func (d vethDriver) detachContainer(id string) (bool, error) {
	// A failed ADD has removed its mappings, and the same failure must not block its DEL.
	if err := d.delegatePortMappings("DEL", nil); err != nil && !d.isReleased(id) {
		return false, err
	}
	pair, err := d.openPair(id)
	if err != nil {
		return false, err
	}
	defer pair.Close()
	if pair.Namespace != nil && pair.IsHostNamespace() {
		return false, nil
	}
	if hasExisted, err := pair.Detach(); hasExisted || err != nil || d.isReleased(id) {
		return hasExisted, err
	}
	// A runtime deletes with the current configuration, so another plugin may have attached the container.
	attachment, _ := cni.ParseAllocationID(id)
	if err := ipmasq.RemoveRules(attachment, d.deadline); err != nil {
		return false, newError(codeTryAgainLater, "remove the ipMasq rules of %q: %v", id, err)
	}
	return false, pair.DeleteForeignInterface()
}

// isReleased reports whether id is known to hold no address.
func (d vethDriver) isReleased(id string) bool {
	if spool.Locate(d.runtimeDirectory).Contains(id) {
		return true
	}
	_, err := d.callDaemon("GET", formatAllocationPath(id), "")
	return getErrorCode(err) == codeCheckFailed
}

func (vethDriver) deleteStaleInterface(id string) error {
	pair, err := veth.Open(id, "", "")
	if err != nil {
		return err
	}
	defer pair.Close()
	_, err = pair.Delete()
	return err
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
	return nil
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
