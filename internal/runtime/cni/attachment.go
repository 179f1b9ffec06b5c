// Package cni maps CNI attachments to allocation IDs.
//
// The plugin links this package, so it imports nothing that is slow to initialize.
package cni

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// IDPrefix starts the allocation ID of every attachment.
	IDPrefix = "cni/"
	// ListenersPath is the API path at which a GET returns the daemon's TCP "listeners".
	ListenersPath = "/v1/cni/listeners"
	// PairDeletionPath is the API path at which a POST deletes the veth pair whose host end has "name" and "index".
	PairDeletionPath = "/v1/cni/pair-deletions"
	// FlowDeletionPath is the API path at which a POST starts the deletion of the stale UDP flows to "endpoints".
	FlowDeletionPath = "/v1/cni/flow-deletions"
	// ResultDirectory is the cache of the CNI library, which containerd and CRI-O use. It has a file NETWORK-CONTAINER-INTERFACE for each attachment.
	ResultDirectory = "/var/lib/cni/results"
	// maxNameBytes limits a network name and a container ID.
	maxNameBytes = 240
	// maxInterfaceBytes is the kernel's limit on an interface name.
	maxInterfaceBytes = 15
)

// Attachment is one interface of one container on one network.
type Attachment struct {
	Network, ContainerID, Interface string
}

// AllocationID returns cni/NETWORK/CONTAINER/INTERFACE. It is unambiguous for a
// valid attachment, because no part contains a slash.
func (a Attachment) AllocationID() string {
	return IDPrefix + a.Network + "/" + a.ContainerID + "/" + a.Interface
}

// ParseAllocationID is the inverse of AllocationID. It returns false for an ID
// of another origin.
func ParseAllocationID(id string) (Attachment, bool) {
	rest, hasPrefix := strings.CutPrefix(id, IDPrefix)
	parts := strings.Split(rest, "/")
	if !hasPrefix || len(parts) != 3 || ValidateName(parts[0]) != nil || ValidateName(parts[1]) != nil || ValidateInterface(parts[2]) != nil {
		return Attachment{}, false
	}
	return Attachment{Network: parts[0], ContainerID: parts[1], Interface: parts[2]}, true
}

// ValidateName checks a network name or a container ID against the CNI specification.
func ValidateName(name string) error {
	if name == "" || len(name) > maxNameBytes {
		return fmt.Errorf("expected 1 to %d bytes, got %d", maxNameBytes, len(name))
	}
	for index, character := range name {
		isAlphanumeric := character < utf8.RuneSelf && (unicode.IsLetter(character) || unicode.IsDigit(character))
		if !isAlphanumeric && (index == 0 || !strings.ContainsRune("_.-", character)) {
			return fmt.Errorf("%q must be a letter or digit followed by letters, digits, '_', '.' or '-'", name)
		}
	}
	return nil
}

// ValidateInterface checks an interface name against the kernel's rules.
func ValidateInterface(name string) error {
	if name == "" || len(name) > maxInterfaceBytes {
		return fmt.Errorf("expected 1 to %d bytes, got %d", maxInterfaceBytes, len(name))
	}
	isForbidden := func(character rune) bool {
		return strings.ContainsRune("/: ", character) || !unicode.IsPrint(character)
	}
	if name == "." || name == ".." || !utf8.ValidString(name) || strings.ContainsFunc(name, isForbidden) {
		return fmt.Errorf("%q is not a valid interface name", name)
	}
	return nil
}
