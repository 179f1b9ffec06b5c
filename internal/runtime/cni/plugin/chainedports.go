package plugin

import (
	"errors"
	"os"
	"time"

	"ringlet/internal/runtime/cni/portrecord"
)

// recordPendingDelete follows a successful ADD. A full runtime directory must not fail the start.
func (c *invocation) recordPendingDelete(id string) {
	if c.findPlugin("portmap") == "" {
		return
	}
	environment := []string{saveDirectoryVariable + "=" + c.runtimeDirectory, saveIDVariable + "=" + id}
	for _, name := range []string{"PATH", "CNI_PATH", "CNI_NETNS", "CNI_IFNAME"} {
		environment = append(environment, name+"="+c.getenv(name))
	}
	executable, _ := os.Executable()
	_ = portrecord.LocatePendingDelete(c.runtimeDirectory, id).WriteFile(portrecord.Invocation{ID: id, Executable: executable, Environment: environment})
}

// loadRemovalEnvironment replaces loadConfig in a command of the daemon, and returns the attachment's ID.
func (c *invocation) loadRemovalEnvironment() (id string) {
	c.runtimeDirectory, c.deadline = c.getenv(saveDirectoryVariable), time.Now().Add(deleteTimeout)
	// Every release of portmap accepts this version.
	c.version = "0.3.1"
	return c.getenv(saveIDVariable)
}

// removeChainedMappings answers portrecord.ChainedRemovalCommand. A chained portmap adds its
// rules after the allocation, so under the lock, those of an ID without one are not a new attachment's.
func (c *invocation) removeChainedMappings() error {
	id := c.loadRemovalEnvironment()
	lock, err := c.lockAttachment(id)
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := c.callDaemon("GET", formatAllocationPath(id), ""); getErrorCode(err) != codeCheckFailed {
		return err
	}
	pair, err := c.openPair(id)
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
	// portmap fails on a host without iptables, and would fail every retry too.
	return errors.Join(c.runPortmap(id, nil), portrecord.LocatePendingDelete(c.runtimeDirectory, id).RemoveFile())
}
