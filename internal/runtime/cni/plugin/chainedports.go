package plugin

import (
	"net/netip"
	"os"
	"strings"
	"time"

	"ringlet/internal/core/attachment"
	"ringlet/internal/platform/veth"
	"ringlet/internal/runtime/cni"
	"ringlet/internal/runtime/cni/portrecord"
)

// recordPendingDelete follows a successful ADD. Neither a full runtime directory nor a broken portmap may fail the start.
func (c *invocation) recordPendingDelete(request *addRequest, unseenPrograms string) {
	if c.findPlugin("portmap") == "" {
		return
	}
	id, address := request.id, request.granted[0].Addr()
	// A file that has both id and address is that of a repeated ADD, whose mappings stay valid.
	for _, pending := range portrecord.ListConflictingDeletes(c.runtimeDirectory, id, address) {
		_, isVeth := c.driver.(vethDriver)
		switch earlier, err := pending.ReadFile(); {
		case err != nil:
		case earlier.ID != id:
			_ = c.removeChainedMappings(earlier.ID, earlier.GetVariable)
		case isVeth && len(c.getPortMappings().GetArray()) > 0:
			// publishPorts has replaced the earlier mappings.
			_ = pending.RemoveFile()
		default:
			// This ID has had another address, to which a chained portmap would keep its rules.
			_ = c.sendChainedDelete(id, earlier.GetVariable)
		}
	}
	var addresses []netip.Addr
	for _, assigned := range request.granted {
		addresses = append(addresses, assigned.Addr())
	}
	executable, _ := os.Executable()
	content := portrecord.Invocation{Executable: executable, Environment: []string{
		saveDirectoryVariable + "=" + c.runtimeDirectory, portrecord.AbsentProgramsVariable + "=" + listAbsentPrograms(unseenPrograms),
		"PATH=" + c.getenv("PATH"), "CNI_PATH=" + c.getenv("CNI_PATH"),
	}}
	namespace := attachment.Namespace(request.namespace)
	namespace.Path = c.getenv("CNI_NETNS")
	_ = portrecord.LocatePendingDelete(c.runtimeDirectory, id, address).WriteFile(content.WithAttachment(id, namespace, addresses))
}

// loadRemovalEnvironment replaces loadConfig in a command of the daemon, and returns the attachment's ID.
func (c *invocation) loadRemovalEnvironment() (id string) {
	c.runtimeDirectory, c.deadline = c.getenv(saveDirectoryVariable), time.Now().Add(deleteTimeout)
	// Every release of portmap accepts this version.
	c.version = "0.3.1"
	return c.getenv(saveIDVariable)
}

// removeChainedMappings sends portmap the DEL of id, if that has ended. A chained portmap adds its
// rules after the allocation, so under the lock, those of an ID without one are not a new attachment's.
func (c *invocation) removeChainedMappings(id string, getVariable func(name string) string) error {
	lock, err := c.lockAttachment(id)
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := c.callDaemon("GET", formatAllocationPath(id), ""); getErrorCode(err) != codeCheckFailed {
		return err
	}
	attached, _ := cni.ParseAllocationID(id)
	pair, err := veth.Open(id, getVariable("CNI_NETNS"), attached.Interface)
	if err != nil {
		return err
	}
	defer pair.Close()
	// A container runs without an allocation after a wrong release, or on a host that has lost its state.
	if _, hasInterface := pair.FindContainerMAC(); hasInterface {
		// The path may now be that of another container's namespace.
		if savedID := getVariable(portrecord.NamespaceVariable); savedID == "" || savedID == portrecord.FormatNamespaceID(attachment.Namespace(pair.Namespace.Reference)) {
			return nil
		}
	}
	if attached, err := pair.FindNamespace(); err != nil || attached.Inode != 0 {
		return err
	}
	return c.sendChainedDelete(id, getVariable)
}

// sendChainedDelete requires the lock of id, whose pending delete has getVariable.
func (c *invocation) sendChainedDelete(id string, getVariable func(name string) string) error {
	addresses := portrecord.ListPendingAddresses(c.runtimeDirectory, id)
	for text := range strings.FieldsSeq(getVariable(portrecord.AddressesVariable)) {
		if address, parseErr := netip.ParseAddr(text); parseErr == nil {
			addresses = append(addresses, address)
		}
	}
	if err := c.removeMappingsTo(id, addresses); err != nil {
		return err
	}
	if err := newFirewallReader(getVariable).checkRemoval(id, addresses); err != nil {
		return err
	}
	deleteFlows(addresses)
	return portrecord.RemovePendingDeletes(c.runtimeDirectory, id)
}
