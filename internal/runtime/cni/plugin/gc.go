package plugin

import (
	"errors"
	"net/netip"

	"ringlet/internal/runtime/cni"
	"ringlet/internal/runtime/cni/spool"
)

// collectGarbage answers GC. The runtime runs no ADD or DEL beside it, unless it
// has abandoned this process, which lockAttachment detects.
func (c *invocation) collectGarbage() error {
	isValid, err := c.getValidAttachments()
	if err != nil {
		return err
	}
	reply, err := c.callDaemon("GET", allocationsPath, "")
	if err != nil {
		return err
	}
	var firstErr error
	for _, allocation := range reply.GetArray("allocations") {
		id := string(allocation.GetStringBytes("id"))
		if attachment, isAttachment := cni.ParseAllocationID(id); isAttachment && attachment.Network == c.network && !isValid[attachment] {
			if err := c.spoolStaleAttachment(id, listAllocatedAddresses(allocation)); firstErr == nil {
				firstErr = err
			}
		}
	}
	return errors.Join(firstErr, c.notifyDaemon())
}

func (c *invocation) spoolStaleAttachment(id string, addresses []netip.Addr) error {
	lock, err := c.lockAttachment(id)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := c.driver.deleteStaleInterface(id, addresses); err != nil {
		return err
	}
	return c.spoolRelease(spool.Entry{ID: id})
}

// getValidAttachments reads the list of a GC request. A null list is empty, but
// an absent or malformed one is an error, since it would release live addresses.
func (c *invocation) getValidAttachments() (map[cni.Attachment]bool, error) {
	isValid := make(map[cni.Attachment]bool)
	hasList := false
	// The specification that shipped with libcni 1.2.0 to 1.2.2 used the second key.
	for _, key := range []string{"cni.dev/valid-attachments", "cni.dev/attachments"} {
		hasList = hasList || findMember(c.config, key) != nil
		elements, err := getArray(c.config, key)
		if err != nil {
			return nil, err
		}
		for index, element := range elements {
			containerID := string(findMember(element, "containerID").GetStringBytes())
			interfaceName := string(findMember(element, "ifname").GetStringBytes())
			if cni.ValidateName(containerID) != nil || cni.ValidateInterface(interfaceName) != nil {
				return nil, newError(codeInvalidConfig, "%s[%d] is %.300s, expected a valid containerID and ifname", key, index, element)
			}
			isValid[cni.Attachment{Network: c.network, ContainerID: containerID, Interface: interfaceName}] = true
		}
	}
	if !hasList {
		return nil, newError(codeInvalidConfig, "GC requires cni.dev/valid-attachments; nothing was released")
	}
	return isValid, nil
}
