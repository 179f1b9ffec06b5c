package oldallocator

import (
	"net/netip"
	"regexp"
	"strings"
)

// Kind is the origin of an allocation, which decides whether garbage collection may
// release it. The values are part of the log's format. Zero means unspecified.
type Kind uint8

// The kinds.
const (
	// KindPlain is an allocation of the local API. It stays until it is released.
	KindPlain Kind = iota + 1
	// KindCNI is an attachment of a CNI network.
	KindCNI
	// KindDocker is an allocation of the Docker driver.
	KindDocker
	// KindImported is an imported address with an ID of the operator's choice.
	KindImported
	// KindImportedAnonymous is an imported address that was listed without an ID.
	KindImportedAnonymous
	// KindHostInterface is an imported address of the host's own interfaces.
	KindHostInterface
	// KindVersion1Hold is a released address, which the first release stored as an allocation.
	KindVersion1Hold
)

var (
	dockerIDPattern = regexp.MustCompile(`^docker/[A-Z2-7]{26}$`)
	holdIDPattern   = regexp.MustCompile(`^releasing/\d+(\.\d+){3}/\d+/`)
)

// IsImported reports whether k is a kind that only an import creates.
func (k Kind) IsImported() bool {
	return k == KindImported || k == KindImportedAnonymous || k == KindHostInterface
}

// SelectAPIKind returns the kind of a new allocation of the local API. The CNI plugins
// use that API too, so an ID of their exact form names an attachment.
func SelectAPIKind(id string, isImported bool) Kind {
	switch kind := getDefaultKind(id); {
	case kind == KindCNI, isImported && kind.IsImported():
		return kind
	case isImported:
		return KindImported
	default:
		return KindPlain
	}
}

// getDefaultKind returns the kind of an allocation for which the log holds none. The log
// holds every other kind. Only the exact forms of Ringlet's generated IDs are not KindPlain.
func getDefaultKind(id string) Kind {
	prefix, rest, _ := strings.Cut(id, "/")
	switch {
	case prefix == "cni" && strings.Count(rest, "/") == 2:
		return KindCNI
	case prefix == "docker" && IsDockerID(id):
		return KindDocker
	case prefix == "imported" && isAddress(rest):
		return KindImportedAnonymous
	case prefix == "interface" && isAddress(rest):
		return KindHostInterface
	case prefix == "releasing" && holdIDPattern.MatchString(id):
		return KindVersion1Hold
	default:
		return KindPlain
	}
}

// IsDockerID reports whether id has the exact form that the Docker driver generates.
// It is for allocations of other hosts, whose replies do not include the Kind.
func IsDockerID(id string) bool { return dockerIDPattern.MatchString(id) }

func isAddress(text string) bool {
	_, err := netip.ParseAddr(text)
	return err == nil
}
