// Package attachment decides whether a CNI command names a container's current attachment.
//
// The daemon and the CNI plugins share it, so it imports nothing that is slow to initialize.
package attachment

import (
	"path"
	"strings"
)

// Namespace identifies a network namespace within one boot. Inode is zero if only its path is known.
type Namespace struct {
	Path          string
	Inode, Cookie uint64
}

// IsNamedBy reports whether a command whose CNI_NETNS is named applies to an attachment in n.
// A runtime sends DEL after a refused ADD, and late for a namespace that it has replaced.
// A command without a namespace applies to any attachment, and so does any command if n is unknown.
func (n Namespace) IsNamedBy(named Namespace) bool {
	switch {
	case n.Inode == 0 || named == Namespace{}:
		return true
	case named.Inode != 0:
		return n.Inode == named.Inode && (n.Cookie == named.Cookie || n.Cookie == 0 || named.Cookie == 0)
	}
	// A path that a scan recorded may have the prefix /proc/PID/root, and /var/run is a link to /run.
	attachedPath, namedPath := strings.TrimPrefix(path.Clean(n.Path), "/var"), strings.TrimPrefix(path.Clean(named.Path), "/var")
	return strings.HasSuffix(attachedPath, namedPath) || strings.HasSuffix(namedPath, attachedPath)
}
