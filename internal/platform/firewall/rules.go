package firewall

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// Keys of the expression ct, from linux/netfilter/nf_tables.h.
const connectionSourceIPv4, connectionSourceIPv6 = 19, 21

// filterRule is what a rule of another program does with containers' packets.
type filterRule struct {
	// sources and destinations hold the prefixes that must all contain a packet's addresses.
	sources, destinations []netip.Prefix
	// needsState means that the rule tests the connection's state, and hasOtherCondition anything else.
	needsState, hasOtherCondition bool
	verdict                       *expr.Verdict
}

// matchesBlock reports whether the rule applies to all traffic between the containers of block.
func (r filterRule) matchesBlock(block netip.Prefix) bool {
	for _, prefixes := range [][]netip.Prefix{r.sources, r.destinations} {
		for _, prefix := range prefixes {
			if !prefix.Overlaps(block) || prefix.Bits() > block.Bits() {
				return false
			}
		}
	}
	isOnlyForReplies := len(r.sources) == 0 && (r.needsState || len(r.destinations) > 0)
	return !r.hasOtherCondition && !isOnlyForReplies
}

// listRules does not use nftables.Conn.GetRules, which fails for a whole chain if it cannot decode one expression.
func (f family) listRules(socket *netlink.Conn, table *nftables.Table, chainName string) (rules []filterRule) {
	header := rtnetlink.Attributes{byte(table.Family), unix.NFNETLINK_V0, 0, 0}
	messages, _ := socket.Execute(netlink.Message{ // The chain may be gone.
		Header: netlink.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_GETRULE, Flags: netlink.Request | netlink.Dump},
		Data:   header.AddString(unix.NFTA_RULE_TABLE, table.Name).AddString(unix.NFTA_RULE_CHAIN, chainName),
	})
	for _, message := range messages {
		expressions, _ := netlink.UnmarshalAttributes(rtnetlink.Attributes(message.Data[len(header):]).Find(unix.NFTA_RULE_EXPRESSIONS))
		parser := ruleParser{family: f}
		for _, expression := range expressions {
			parser.parseExpression(expression.Data)
		}
		rules = append(rules, parser.filterRule)
	}
	return rules
}

type ruleParser struct {
	family
	filterRule
	// acceptValue, unless nil, takes the value with which the loaded register is compared. It returns false for an unknown condition.
	acceptValue func(value []byte) bool
	// maskBitCount is the length of the register's mask.
	maskBitCount int
}

func (p *ruleParser) parseExpression(expression rtnetlink.Attributes) {
	data := expression.Find(unix.NFTA_EXPR_DATA)
	decode := func(target expr.Any) bool { return expr.Unmarshal(byte(p.tableFamily), data, target) == nil }
	isKnown := true
	switch unix.ByteSliceToString(expression.Find(unix.NFTA_EXPR_NAME)) {
	case "counter", "log":
	case "immediate":
		if verdict := new(expr.Verdict); data.Find(unix.NFTA_IMMEDIATE_DATA).Find(unix.NFTA_DATA_VERDICT) != nil && decode(verdict) {
			p.verdict = verdict
		}
	case "payload":
		var load expr.Payload
		isKnown = decode(&load) && load.Base == expr.PayloadBaseNetworkHeader && (load.Offset == p.sourceOffset || load.Offset == p.destinationOffset)
		if p.loadPrefix(&p.destinations); load.Offset == p.sourceOffset {
			p.loadPrefix(&p.sources)
		}
	case "ct":
		key := binary.BigEndian.Uint32(data.Find(unix.NFTA_CT_KEY))
		isOriginalSource := (key == connectionSourceIPv4 || key == connectionSourceIPv6) && bytes.Equal(data.Find(unix.NFTA_CT_DIRECTION), []byte{0})
		if p.loadPrefix(&p.sources); !isOriginalSource {
			isKnown, p.needsState, p.acceptValue = key == unix.NFT_CT_STATE, true, nil
		}
	case "meta":
		var load expr.Meta
		isKnown = decode(&load)
		p.acceptValue = func(value []byte) bool {
			// The second is the wildcard veth*, for the containers' own interfaces.
			return (load.Key == expr.MetaKeyNFPROTO && value[0] == byte(p.tableFamily)) || (load.Key == expr.MetaKeyIIFNAME && string(value) == "veth")
		}
	case "bitwise":
		var mask expr.Bitwise
		isKnown = decode(&mask)
		p.maskBitCount, _ = net.IPMask(mask.Mask).Size()
	case "cmp":
		var comparison expr.Cmp
		isKnown = p.acceptValue == nil || (decode(&comparison) && comparison.Op == expr.CmpOpEq && p.acceptValue(comparison.Data))
	case "match":
		if name := unix.ByteSliceToString(data.Find(unix.NFTA_MATCH_NAME)); name != "comment" {
			isKnown, p.needsState = name == "conntrack" || name == "state", true
		}
	default:
		isKnown = false
	}
	p.hasOtherCondition = p.hasOtherCondition || !isKnown
}

// loadPrefix makes the next comparison append to prefixes.
func (p *ruleParser) loadPrefix(prefixes *[]netip.Prefix) {
	p.maskBitCount = 8 * int(p.addressBytes)
	p.acceptValue = func(value []byte) bool {
		octets := make([]byte, p.addressBytes)
		copy(octets, value)
		address, _ := netip.AddrFromSlice(octets)
		*prefixes = append(*prefixes, netip.PrefixFrom(address, min(p.maskBitCount, 8*len(value))))
		return true
	}
}
