package firewall

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// HasNAT reports whether nftables or the legacy iptables has a NAT hook.
func (f Firewall) HasNAT() bool {
	for _, path := range []string{"/proc/net/ip_tables_names", "/proc/net/ip6_tables_names"} {
		if names, _ := os.ReadFile(path); slices.Contains(strings.Fields(string(names)), "nat") {
			return true
		}
	}
	chains, _ := f.connection.ListChains() // A kernel without nftables has none.
	return slices.ContainsFunc(chains, func(listed *nftables.Chain) bool { return listed.Type == nftables.ChainTypeNAT })
}

// SetListenerExemption exempts the TCP connections that arrive for listener from other programs'
// destination NAT, or ends that. The first translation of a connection is final, so an
// earlier rule translates each to its own destination. Each port has its own table.
// The UDP port for datagrams has no exemption: they are optional, so a mapping of that port takes precedence.
func (f Firewall) SetListenerExemption(listener netip.AddrPort, isExempt bool) error {
	address := listener.Addr().Unmap()
	for _, ipFamily := range families {
		if !address.IsUnspecified() && !ipFamily.hasAddress(address) {
			continue
		}
		table := &nftables.Table{Family: ipFamily.tableFamily, Name: fmt.Sprintf("%s_port_%d", tableName, listener.Port())}
		if !isExempt {
			f.deleteTableIfPresent(table)
		} else if err := f.ensureTable(table, []*chain{ipFamily.buildListenerChain(address, listener.Port())}); err != nil {
			return err
		}
		if err := f.connection.Flush(); err != nil {
			return err
		}
	}
	return nil
}

func (f family) buildListenerChain(address netip.Addr, port uint16) *chain {
	isToListener := []expr.Any{
		&expr.Fib{Register: 1, FlagDADDR: true, ResultADDRTYPE: true},
		&expr.Cmp{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, unix.RTN_LOCAL)},
	}
	if !address.IsUnspecified() {
		isToListener = f.compareAddress(f.destinationOffset, expr.CmpOpEq, netip.PrefixFrom(address, address.BitLen()))
	}
	ingress := &chain{name: "ingress", hook: nftables.ChainHookPrerouting, priority: nftables.ChainPriorityRef(*nftables.ChainPriorityNATDest - 20)}
	ingress.addRule(append(matchDestinationPort(unix.IPPROTO_TCP, port), isToListener...),
		f.loadAddress(f.destinationOffset), &expr.NAT{Type: expr.NATTypeDestNAT, Family: uint32(f.tableFamily), RegAddrMin: 1, RegAddrMax: 1})
	return ingress
}
