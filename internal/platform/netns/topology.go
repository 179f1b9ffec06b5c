package netns

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// stackedLinkKinds exchange frames with their parent or other end. A tunnel only sends packets through its parent.
var stackedLinkKinds = []string{"veth", "netkit", "macvlan", "macvtap", "ipvlan", "ipvtap", "vlan", "macsec"}

// linkKey names an interface of a namespace.
type linkKey struct {
	entry *indexEntry
	index uint32
}

// topology tells, during one scan, which interfaces are connected to the host's network: those from
// which bridges, veth pairs and parents lead to an interface of the host, a network card, a relayed uplink or a tunnel to the host.
// No unprivileged process can create the last step of such a path.
type topology struct {
	*index
	links     map[*indexEntry]*linkTable
	connected map[linkKey]bool
	// unread holds the namespaces that have got their peer ID during the scan.
	unread map[peerID]*indexEntry
	// err is the first failure to read links, after which the answers may lack a connection.
	err error
}

func newTopology(x *index) *topology {
	return &topology{index: x, links: map[*indexEntry]*linkTable{}, connected: map[linkKey]bool{}, unread: map[peerID]*indexEntry{}}
}

// recordError ignores the errors of a namespace or interface that has ended.
func (t *topology) recordError(entry *indexEntry, err error) {
	if err != nil && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.ENODEV) {
		t.err = cmp.Or(t.err, fmt.Errorf("list the interfaces of the network namespace %q: %w", entry.describeEntry().Path, err))
	}
}

func (t *topology) getLinks(entry *indexEntry) *linkTable {
	if t.links[entry] == nil {
		links, err := t.readLinks(entry, "")
		t.recordError(entry, err)
		t.links[entry] = newLinkTable(links)
	}
	return t.links[entry]
}

// isHostNetwork reports whether entry is the host's namespace, or one without a path to which an interface of
// the host leads. That may be the outside of a host that is itself a container, and a dump of its
// links would give peer IDs to the namespaces of other hosts.
func (t *topology) isHostNetwork(entry *indexEntry) bool {
	host := t.byID[noPeerID]
	return entry == host || (entry.Inode == 0 && t.getLinks(host).hasRemoteID[entry.id])
}

func (t *topology) hasConnectedLink(entry *indexEntry) bool {
	// No interface has index 0.
	key := linkKey{entry: entry}
	if _, isKnown := t.connected[key]; !isKnown {
		t.connected[key] = t.isHostNetwork(entry) ||
			t.getLinks(entry).hasLink(func(candidate link) bool { return t.isConnected(linkKey{entry, candidate.index}) })
	}
	return t.connected[key]
}

// isConnected searches the network segment of start. A scan visits each interface at most once.
func (t *topology) isConnected(start linkKey) (isConnected bool) {
	segment, isListed := []linkKey{start}, map[linkKey]bool{start: true}
	for index := 0; index < len(segment) && !isConnected; index++ {
		key := segment[index]
		var isKnown bool
		if isConnected, isKnown = t.connected[key]; isKnown {
			continue
		}
		if isConnected = t.isHostNetwork(key.entry) || t.getLinks(key.entry).byIndex[key.index].leadsToHost() || t.isRelayedUplink(key) || t.isTunnelToHost(key); isConnected {
			break
		}
		for _, neighbor := range t.listNeighbors(key) {
			if !isListed[neighbor] {
				segment, isListed[neighbor] = append(segment, neighbor), true
			}
		}
	}
	for _, key := range segment {
		t.connected[key] = isConnected
	}
	return isConnected
}

func (t *topology) listNeighbors(key linkKey) (neighbors []linkKey) {
	links := t.getLinks(key.entry)
	for _, index := range links.neighbors[key.index] {
		neighbors = append(neighbors, linkKey{key.entry, index})
	}
	if current := links.byIndex[key.index]; current.remoteID == noPeerID || !slices.Contains(stackedLinkKinds, current.kind) || key.entry.id == noPeerID {
		return neighbors
	}
	current, err := t.readPeerLink(key)
	if t.recordError(key.entry, err); err != nil || current.remoteID == noPeerID || current.parentIndex == 0 {
		return neighbors
	}
	remote := cmp.Or(t.byID[current.remoteID], t.unread[current.remoteID])
	if remote == nil {
		remote = &indexEntry{id: current.remoteID}
		t.unread[remote.id] = remote
	}
	return append(neighbors, linkKey{remote, current.parentIndex})
}
