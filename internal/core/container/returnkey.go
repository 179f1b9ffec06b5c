package container

import (
	"cmp"
	"strings"
)

// ReturnKey identifies an interface of a container across boots. The zero value identifies none.
type ReturnKey struct{ network, container, interfaceName string }

// BuildReturnKey takes an allocation's ID, and its Attributes.Name and Attributes.Network.
// It prefers the name to the container's ID, because a pod gets a new sandbox after a boot.
func BuildReturnKey(id, name, network string) ReturnKey {
	if network != "" && name != "" {
		return ReturnKey{network: network, container: name}
	}
	attachment, isAttachment := strings.CutPrefix(id, "cni/")
	network, attachment, _ = strings.Cut(attachment, "/")
	containerID, interfaceName, hasInterface := strings.Cut(attachment, "/")
	if !isAttachment || !hasInterface {
		return ReturnKey{}
	}
	return ReturnKey{network, cmp.Or(name, containerID), interfaceName}
}
