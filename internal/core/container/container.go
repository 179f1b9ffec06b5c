// Package container describes the holder of an address: its origin, its boot and its network namespace.
// The types are part of the log's format.
package container

import "time"

// Boot identifies one boot of the machine. Zero means unknown.
type Boot uint64

// Namespace identifies a network namespace within one boot. The zero value means unknown.
type Namespace struct {
	Path  string `cbor:"1,keyasint,omitempty"`
	Inode uint64 `cbor:"2,keyasint,omitempty"`
	// Cookie, unlike Inode, is never reused. It is zero before Linux 5.14.
	Cookie uint64 `cbor:"3,keyasint,omitempty"`
}

// IsKnown reports whether n identifies a namespace.
func (n Namespace) IsKnown() bool { return n.Inode != 0 }

// Matches reports whether n and other are known, and can be the same namespace.
func (n Namespace) Matches(other Namespace) bool {
	return n.IsKnown() && n.Inode == other.Inode && (n.Cookie == other.Cookie || n.Cookie == 0 || other.Cookie == 0)
}

// Attributes describe the container of an allocation. Each is optional.
type Attributes struct {
	// Name is for display, such as a pod's NAMESPACE/NAME.
	Name      string    `cbor:"1,keyasint,omitempty"`
	Namespace Namespace `cbor:"2,keyasint,omitempty"`
	Kind      Kind      `cbor:"5,keyasint,omitempty"`
	// ConfigurationTimeout is how long after a release the runtime may still put the address on an interface.
	ConfigurationTimeout time.Duration `cbor:"9,keyasint,omitempty"`
	// Uptime is the machine's at the first request for a CNI allocation in its Boot.
	Uptime time.Duration `cbor:"10,keyasint,omitempty"`
	// Network, if not empty, is the Docker pool in which Name identifies the container.
	Network string `cbor:"16,keyasint,omitempty"`
	// PodUID is only for the history, and is not logged.
	PodUID string `cbor:"-"`
	// Pool is the one that the request has named. It is empty for an address that has become a pool's since.
	Pool string `cbor:"17,keyasint,omitempty"`
	// Identity distinguishes the allocation from every other one of its ID and address, also after a restart.
	// It is 0 while the history is off. A daemon that does not know it can only drop it.
	Identity uint64 `cbor:"23,keyasint,omitempty"`
	// IsReturning means that the container had this address in an earlier boot.
	IsReturning bool `cbor:"31,keyasint,omitempty"`
}
