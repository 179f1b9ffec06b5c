// Package masquerade keeps the source address of traffic between a cluster's blocks.
// The CNI plugins' ipMasq exempts only a container's own block.
package masquerade

import (
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// The positions of the addresses in an IPv4 header.
const (
	sourceOffset      = 12
	destinationOffset = 16
)

// ExemptBlocks atomically replaces the nftables table "ringlet". For an unmarked connection
// from one of blocks to another, it translates the source to itself. The first translation
// is final, so no later rule masquerades it. kube-proxy and portmap mark what they must translate.
func ExemptBlocks(blocks []netip.Prefix) error {
	connection := &nftables.Conn{}
	table := connection.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "ringlet"})
	connection.DelTable(table)
	connection.AddTable(table)
	destinations := connection.AddChain(&nftables.Chain{Table: table, Name: "destinations"})
	sources := connection.AddChain(&nftables.Chain{
		Table: table, Name: "postrouting", Type: nftables.ChainTypeNAT,
		Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityRef(*nftables.ChainPriorityNATSource - 1),
	})
	isUnmarked := []expr.Any{&expr.Meta{Key: expr.MetaKeyMARK, Register: 1}, &expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: make([]byte, 4)}}
	for _, block := range blocks {
		connection.AddRule(&nftables.Rule{Table: table, Chain: sources, Exprs: slices.Concat(
			isUnmarked, compareAddress(sourceOffset, expr.CmpOpEq, block), compareAddress(destinationOffset, expr.CmpOpNeq, block),
			[]expr.Any{&expr.Verdict{Kind: expr.VerdictJump, Chain: destinations.Name}})})
		connection.AddRule(&nftables.Rule{Table: table, Chain: destinations, Exprs: append(
			compareAddress(destinationOffset, expr.CmpOpEq, block),
			loadAddress(sourceOffset), &expr.NAT{Type: expr.NATTypeSourceNAT, Family: unix.NFPROTO_IPV4, RegAddrMin: 1})})
	}
	if err := connection.Flush(); err != nil {
		return fmt.Errorf("exempt the traffic between the blocks from masquerading, which needs nftables: %w", err)
	}
	return nil
}

func loadAddress(headerOffset uint32) expr.Any {
	return &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: headerOffset, Len: net.IPv4len}
}

func compareAddress(headerOffset uint32, operator expr.CmpOp, block netip.Prefix) []expr.Any {
	return []expr.Any{
		loadAddress(headerOffset),
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: net.IPv4len, Mask: net.CIDRMask(block.Bits(), 8*net.IPv4len), Xor: make([]byte, net.IPv4len)},
		&expr.Cmp{Op: operator, Register: 1, Data: block.Addr().AsSlice()},
	}
}
