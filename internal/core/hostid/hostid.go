// Package hostid defines the identifiers of domains, data directories and hosts.
package hostid

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// Domain identifies one membership domain. It is random and never zero.
type Domain uint32

// String returns the domain as 8 hexadecimal digits.
func (d Domain) String() string { return fmt.Sprintf("%08x", uint32(d)) }

// Node identifies one data directory and is the host's overlay address. It is
// random, never zero, and exists before the host has joined a cluster.
type Node uint64

// String returns the node as 16 hexadecimal digits.
func (n Node) String() string { return fmt.Sprintf("%016x", uint64(n)) }

// ID is a host identity: the unit that owns addresses and appears in member
// tables. A Node takes a new ID, with a later Epoch, when its first admission
// does not complete or when its previous ID is fenced.
type ID struct {
	_      struct{} `cbor:",toarray"`
	Domain Domain
	// Epoch is the epoch number of the first admission.
	Epoch uint32
	Node  Node
}

// NewPoolID returns the pseudo-identity that holds a domain's refused grants and
// is the author of its takeovers.
func NewPoolID(domain Domain) ID { return ID{Domain: domain} }

// IsZero reports whether id is the zero value, which names no host.
func (id ID) IsZero() bool { return id == ID{} }

// IsPool reports whether id is a domain's pool.
func (id ID) IsPool() bool { return id.Domain != 0 && id.Node == 0 }

// Compare orders identities by Domain, then Node, then Epoch.
func (id ID) Compare(other ID) int {
	switch {
	case id.Domain != other.Domain:
		return cmp.Compare(id.Domain, other.Domain)
	case id.Node != other.Node:
		return cmp.Compare(id.Node, other.Node)
	default:
		return cmp.Compare(id.Epoch, other.Epoch)
	}
}

// String returns DOMAIN-EPOCH-NODE.
func (id ID) String() string {
	return fmt.Sprintf("%08x-%d-%016x", uint32(id.Domain), id.Epoch, uint64(id.Node))
}

// Parse is the inverse of ID.String. It ignores letter case and surrounding
// white space.
func Parse(text string) (ID, error) {
	fields := strings.Split(strings.TrimSpace(text), "-")
	if len(fields) == 3 && len(fields[0]) == 8 && len(fields[2]) == 16 {
		domain, domainErr := strconv.ParseUint(fields[0], 16, 32)
		epoch, epochErr := strconv.ParseUint(fields[1], 10, 32)
		node, nodeErr := strconv.ParseUint(fields[2], 16, 64)
		if cmp.Or(domainErr, epochErr, nodeErr) == nil {
			return ID{Domain: Domain(domain), Epoch: uint32(epoch), Node: Node(node)}, nil
		}
	}
	return ID{}, fmt.Errorf("%q is not a host identity of the form DOMAIN-EPOCH-NODE", text)
}
