package netns

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A walk of all addresses for each address would take minutes.
func TestManyAddressesAreClassifiedInLinearTime(t *testing.T) {
	const addressCount = 1 << 19
	entry := &indexEntry{isHostOwned: true, Reference: Reference{Inode: 7}}
	for address := netip.MustParseAddr("172.16.0.1"); len(entry.addresses) < addressCount; address = address.Next() {
		entry.addresses = append(entry.addresses, interfaceAddress{Addr: address, linkIndex: 1})
	}
	links, startTime := newTopology(&index{}), time.Now()
	links.links[entry] = newLinkTable([]link{{index: 1, flags: unix.IFF_LOOPBACK}, {index: 2, kind: "veth", isUplink: true}})
	require.Equal(t, addressCount, len(links.describeNamespaces([]*indexEntry{entry}, Request{IsThorough: true})[0].Addresses))
	require.Less(t, time.Since(startTime), 30*time.Second)
}

func TestRepeatedAddressOfATapIsClassifiedInLinearTime(t *testing.T) {
	const addressCount = 1 << 16
	entry := &indexEntry{isHostOwned: true, Reference: Reference{Inode: 7}}
	for range addressCount {
		entry.addresses = append(entry.addresses, newAddress("10.32.0.99", 1))
	}
	links, startTime := newTopology(&index{}), time.Now()
	links.links[entry] = newLinkTable([]link{{index: 1, kind: "tun", flags: unix.IFF_POINTOPOINT}})
	require.Equal(t, addressCount, len(links.describeNamespaces([]*indexEntry{entry}, Request{IsThorough: true})[0].Addresses))
	require.Less(t, time.Since(startTime), 30*time.Second)
}
