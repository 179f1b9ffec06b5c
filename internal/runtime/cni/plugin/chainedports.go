package plugin

import (
	"net/netip"
	"os"
	"time"

	"ringlet/internal/platform/veth"
	"ringlet/internal/runtime/cni"
	"ringlet/internal/runtime/cni/portrecord"
)

// recordPendingDelete follows a successful ADD. Neither a full runtime directory nor a broken portmap may fail the start.
func (c *invocation) recordPendingDelete(id string, address netip.Addr) {
	if c.findPlugin("portmap") == "" {
		return
	}
	addressText := address.String()
	for _, pending := range portrecord.ListPendingDeletes(c.runtimeDirectory) {
		if _, pendingAddress := pending.ParseName(); pendingAddress != addressText {
			continue
		}
		if earlier, err := pending.ReadFile(); err == nil && earlier.ID != id {
			_ = c.removeChainedMappings(earlier.ID, earlier.GetVariable("CNI_NETNS"))
		}
	}
	environment := []string{saveDirectoryVariable + "=" + c.runtimeDirectory, saveIDVariable + "=" + id}
	for _, name := range []string{"PATH", "CNI_PATH", "CNI_NETNS", "CNI_IFNAME"} {
		environment = append(environment, name+"="+c.getenv(name))
	}
	executable, _ := os.Executable()
	_ = portrecord.LocatePendingDelete(c.runtimeDirectory, id, address).WriteFile(portrecord.Invocation{ID: id, Executable: executable, Environment: environment})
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
func (c *invocation) removeChainedMappings(id, namespacePath string) error {
	lock, err := c.lockAttachment(id)
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := c.callDaemon("GET", formatAllocationPath(id), ""); getErrorCode(err) != codeCheckFailed {
		return err
	}
	attachment, _ := cni.ParseAllocationID(id)
	pair, err := veth.Open(id, namespacePath, attachment.Interface)
	if err != nil {
		return err
	}
	defer pair.Close()
	// A container runs without an allocation after a wrong release, or on a host that has lost its state.
	if _, hasInterface := pair.FindContainerMAC(); hasInterface {
		return nil
	}
	if attached, err := pair.FindNamespace(); err != nil || attached.Inode != 0 {
		return err
	}
	if err := c.runPortmap(id, nil); err != nil {
		return err
	}
	addresses, err := portrecord.RemovePendingDeletes(c.runtimeDirectory, id)
	deleteFlows(addresses)
	return err
}
