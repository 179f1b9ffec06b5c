package plugin

import (
	"io"
	"net/netip"

	"github.com/valyala/fastjson"

	"ringlet/internal/platform/netns"
	"ringlet/internal/platform/sysctl"
	"ringlet/internal/runtime/cni/spool"
)

// RunIPAM is ringlet-ipam. It executes the command in CNI_COMMAND on the network configuration
// in input, writes the result or the error to output, and returns the exit status.
func RunIPAM(getenv func(name string) string, input io.Reader, output io.Writer) int {
	call := invocation{executable: "ringlet-ipam", settingsKey: "ipam", getenv: getenv, output: output}
	call.driver = ipamDriver{&call}
	return call.runPlugin(input)
}

// ipamDriver leaves the container's interface to the plugin that calls it.
type ipamDriver struct{ *invocation }

func (d ipamDriver) attachContainer(request *addRequest, result *fastjson.Value) error {
	if err := rejectUnknownFields(findMember(d.config, "ipam"), "ipam", settingFields...); err != nil {
		return err
	}
	// The namespace is an optional attribute.
	request.namespace, _ = netns.Identify(d.getenv("CNI_NETNS"))
	return d.runAllocation(request, func() error {
		assignments, err := d.allocateAddresses(request, nil)
		if err == nil {
			assignments, err = request.selectFamilies(assignments, sysctl.IsIPv6Enabled)
		}
		for _, assigned := range assignments {
			d.appendAddress(result, assigned, d.selectRoutes(request.routes, assigned))
		}
		return err
	})
}

func (ipamDriver) detachContainer(spool.Entry) (bool, error) { return false, nil }

func (ipamDriver) deleteStaleInterface(string, []netip.Addr) error { return nil }

func (ipamDriver) checkInterface(string, *fastjson.Value) error { return nil }
