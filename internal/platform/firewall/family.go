// Package firewall keeps the daemon's nftables rules, and finds other
// programs' policies that drop containers' traffic.
package firewall

import (
	"errors"
	"net"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
)

// socketBufferBytes holds the transaction for 64 blocks, and its acknowledgements.
const socketBufferBytes = 4 << 20

// family describes IPv4 or IPv6.
type family struct {
	tableFamily nftables.TableFamily
	// The offsets are those of the fields of the IP header.
	addressBytes, timeToLiveOffset, protocolOffset, sourceOffset, destinationOffset uint32
	nextHopKey                                                                      expr.RtKey
	// multicast includes the broadcast address.
	multicast []netip.Prefix
	// keyword names the family in nft, and program is its iptables.
	keyword, program string
}

var families = []family{
	{nftables.TableFamilyIPv4, net.IPv4len, 8, 9, 12, 16, expr.RtNexthop4, []netip.Prefix{netip.MustParsePrefix("224.0.0.0/4"), netip.MustParsePrefix("255.255.255.255/32")}, "ip", "iptables"},
	{nftables.TableFamilyIPv6, net.IPv6len, 7, 6, 8, 24, expr.RtNexthop6, []netip.Prefix{netip.MustParsePrefix("ff00::/8")}, "ip6", "ip6tables"},
}

func (f family) selectPrefixes(prefixes []netip.Prefix) []netip.Prefix {
	return slices.DeleteFunc(slices.Clone(prefixes), func(prefix netip.Prefix) bool { return !f.hasAddress(prefix.Addr()) })
}

func (f family) hasAddress(address netip.Addr) bool { return address.BitLen() == 8*int(f.addressBytes) }

func (f family) loadAddress(headerOffset uint32) expr.Any {
	return &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: headerOffset, Len: f.addressBytes}
}

func (f family) compareAddress(headerOffset uint32, operator expr.CmpOp, prefix netip.Prefix) []expr.Any {
	return compareMasked(f.loadAddress(headerOffset), net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen()), operator, prefix.Addr().AsSlice())
}

func compareMasked(load expr.Any, mask []byte, operator expr.CmpOp, value []byte) []expr.Any {
	return []expr.Any{
		load,
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: uint32(len(mask)), Mask: mask, Xor: make([]byte, len(mask))},
		&expr.Cmp{Op: operator, Register: 1, Data: value},
	}
}

// Firewall is a connection to nftables. It is not safe for concurrent use.
type Firewall struct {
	connection       *nftables.Conn
	hasReplacedTable *bool
}

// Open connects to the caller's network namespace. A Firewall must be closed after any error.
func Open() (Firewall, error) {
	connection, err := nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(socket *netlink.Conn) error {
		return errors.Join(socket.SetReadBuffer(socketBufferBytes), socket.SetWriteBuffer(socketBufferBytes))
	}))
	return Firewall{connection, new(bool)}, err
}

// HasReplacedTable reports whether a table was missing or different since Open.
func (f Firewall) HasReplacedTable() bool { return *f.hasReplacedTable }

// Close leaves the rules in the kernel.
func (f Firewall) Close() { _ = f.connection.CloseLasting() }
