package firewall

import (
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// RestrictForwarding forwards an IPv4 packet that arrives on one of interfaces only to an address of blocks.
func (f Firewall) RestrictForwarding(interfaces []string, blocks []netip.Prefix) error {
	ipv4 := families[0]
	restricted := newFilterChain("forward", nftables.ChainHookForward, nftables.ChainPriorityFilter)
	for _, block := range ipv4.selectPrefixes(blocks) {
		restricted.addRule(ipv4.compareAddress(ipv4.destinationOffset, expr.CmpOpEq, block), returnVerdict)
	}
	for _, name := range interfaces {
		restricted.addRule(compareInterface(expr.MetaKeyIIFNAME, expr.CmpOpEq, name), dropVerdict)
	}
	return f.setUplinkTable("forwarding", restricted, len(interfaces) > 0)
}

func (f Firewall) setUplinkTable(suffix string, only *chain, isNeeded bool) error {
	table := &nftables.Table{Family: nftables.TableFamilyIPv4, Name: tableName + "_" + suffix}
	if !isNeeded {
		f.deleteTableIfPresent(table)
	} else if err := f.ensureTable(table, []*chain{only}); err != nil {
		return err
	}
	return f.connection.Flush()
}
