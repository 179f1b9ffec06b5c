package overlap

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// Kind says what else uses an address. A check that tolerates one kind tolerates
// all lower ones. Values are part of the wire format.
type Kind uint8

// The kinds.
const (
	// Route leads to other machines, or is a summary route that does no harm. Only the operator knows which.
	Route Kind = iota + 1
	// InterfaceAddress has the prefix length of an allocation, so Ringlet may have issued it.
	InterfaceAddress
	// InterfaceNetwork has another prefix length, as has the bridge of the allocator that an import replaces.
	InterfaceNetwork
	ForeignBridge
	ServiceCIDR
	Endpoint
	SpecialRange
	Unreadable
)

// Finding is one other use of an address that a container could get.
type Finding struct {
	Kind   Kind         `cbor:"1,keyasint"`
	Prefix netip.Prefix `cbor:"2,keyasint,omitzero"`
	// Detail names the interface, the special range or the error.
	Detail string `cbor:"3,keyasint,omitempty"`
}

// Findings are those of one host.
type Findings []Finding

// Error is the refusal of addresses that a host uses otherwise.
type Error struct {
	HostName string
	Findings Findings
}

// CheckTolerated returns an *Error unless every finding's kind is at most tolerated, which may be 0.
func (f Findings) CheckTolerated(hostName string, tolerated Kind) error {
	refused := slices.DeleteFunc(slices.Clone(f), func(finding Finding) bool { return finding.Kind <= tolerated })
	if len(refused) == 0 {
		return nil
	}
	return &Error{hostName, refused[:min(len(refused), maxFindingCount)]}
}

// HasOnlyRoutes reports whether the operator may override the refusal.
func (e *Error) HasOnlyRoutes() bool { return e.Findings.CheckTolerated(e.HostName, Route) == nil }

func (e *Error) Error() string {
	texts := make([]string, len(e.Findings))
	for index, finding := range e.Findings {
		if finding.Kind == Unreadable {
			return fmt.Sprintf("host %q cannot list the addresses in use: %.200s", e.HostName, finding.Detail)
		}
		texts[index] = finding.describeUse(e.HostName)
	}
	return "the containers' addresses would overlap " + strings.Join(texts, ", and ")
}

func (f Finding) describeUse(hostName string) string {
	switch f.Kind {
	case Route:
		return fmt.Sprintf("the route to %s on host %q", f.Prefix, hostName)
	case ServiceCIDR:
		return fmt.Sprintf("the Service CIDR %s", f.Prefix)
	case Endpoint:
		return fmt.Sprintf("%s, the address of host %q", f.Prefix.Addr(), hostName)
	case SpecialRange:
		return fmt.Sprintf("the %.32s range %s", f.Detail, f.Prefix)
	default:
		return fmt.Sprintf("%s on the interface %.32q of host %q", f.Prefix, f.Detail, hostName)
	}
}
