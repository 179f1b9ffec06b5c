package simulator

import (
	"ringlet/internal/protocol/duplicates"
)

// containerKey identifies a container in the cluster.
type containerKey struct {
	host *Host
	id   string
}

// interfaces implements duplicates.Interfaces. Each container that has had its reply is connected,
// unless Kernel.Disconnected lists it.
type interfaces struct{ host *Host }

func (i interfaces) isConnected(container duplicates.Container) bool {
	offset, isRunning := i.host.containers[container.ID]
	return isRunning && offset == container.Offset && !i.host.Kernel.Disconnected[container.ID]
}

// IsConnected also records which containers of other hosts are duplicates of container at this time.
func (i interfaces) IsConnected(container duplicates.Container, done func(bool)) {
	c, isConnected := i.host.cluster, i.isConnected(container)
	for _, other := range c.Hosts {
		for id, offset := range other.containers {
			if isConnected && other != i.host && offset == container.Offset {
				if c.duplicateOf == nil {
					c.duplicateOf = map[containerKey]containerKey{}
				}
				c.duplicateOf[containerKey{other, id}] = containerKey{i.host, container.ID}
			}
		}
	}
	done(isConnected)
}

// Disconnect reports a violation unless container is a duplicate of one that stays connected.
func (i interfaces) Disconnect(container duplicates.Container, done func(bool, error)) {
	h := i.host
	if i.isConnected(container) {
		other, isDuplicate := h.cluster.duplicateOf[containerKey{h, container.ID}]
		if !isDuplicate || other.host.Kernel.Disconnected[other.id] {
			h.cluster.ReportViolation(Durability, "%s disconnected %q, the only container with offset %d", h, container.ID, container.Offset)
		}
		h.DisconnectContainer(container.ID)
	}
	done(h.Kernel.Disconnected[container.ID], nil)
}

// DisconnectContainer sets the interface of container id down. Its allocation stays.
func (h *Host) DisconnectContainer(id string) {
	if h.Kernel.Disconnected == nil {
		h.Kernel.Disconnected = map[string]bool{}
	}
	h.Kernel.Disconnected[id] = true
}
