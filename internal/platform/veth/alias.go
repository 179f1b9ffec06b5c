package veth

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/netns"
)

const (
	// aliasFormat starts the alias of the host's end, with the inode and the cookie of the
	// container's namespace. Its path follows, without its beginning if it exceeds maxAliasBytes.
	aliasFormat   = "ringlet netns %d %d:"
	maxAliasBytes = 255
)

func encodeAlias(namespace netns.Reference) []byte {
	alias := fmt.Appendf(nil, aliasFormat, namespace.Inode, namespace.Cookie)
	return append(alias, namespace.Path[max(len(alias)+len(namespace.Path)-maxAliasBytes, 0):]...)
}

// decodeAlias returns the zero Reference for an alias of another origin.
func decodeAlias(alias string) (namespace netns.Reference) {
	if _, err := fmt.Sscanf(alias, aliasFormat, &namespace.Inode, &namespace.Cookie); err != nil {
		return netns.Reference{}
	}
	_, namespace.Path, _ = strings.Cut(alias, ":")
	return namespace
}

// FindNamespace returns the namespace for which the pair was created, or the zero Reference if
// the pair does not exist. The pair of an older release has no alias. Its result is zero unless
// Namespace is visible, and then either Namespace or one that equals no namespace.
func (p *Pair) FindNamespace() (netns.Reference, error) {
	hostEnd, err := getLink(p.host, 0, p.HostName)
	if errors.Is(err, unix.ENODEV) {
		return netns.Reference{}, nil
	} else if err != nil {
		return netns.Reference{}, err
	}
	return p.findPeerNamespace(hostEnd)
}

func (p *Pair) findPeerNamespace(hostEnd link) (netns.Reference, error) {
	if recorded := decodeAlias(hostEnd.alias); recorded.Inode != 0 || p.Namespace == nil {
		return recorded, nil
	}
	containerEnd, err := getLink(p.Namespace.Socket, hostEnd.peerIndex, "")
	if errors.Is(err, unix.ENODEV) || (err == nil && containerEnd.peerIndex != hostEnd.index) {
		return netns.Reference{Inode: math.MaxUint64}, nil
	}
	return p.Namespace.Reference, err
}
