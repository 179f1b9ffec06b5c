package firewall

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

const (
	// Keys of the expression ct, from linux/netfilter/nf_tables.h.
	connectionSourceIPv4, connectionSourceIPv6 = 19, 21
	// registerBytes is NFT_DATA_VALUE_MAXLEN.
	registerBytes = 64
)

// filterRule is a rule of another program that accepts packets or passes them to another chain.
type filterRule struct {
	conditions []rtnetlink.Attributes
	verdict    expr.Verdict
}

// listRules does not use nftables.Conn.GetRules, which fails for a whole chain if it cannot decode one expression.
func listRules(socket *netlink.Conn, table *nftables.Table, chainName string) (rules []filterRule) {
	header := rtnetlink.Attributes{byte(table.Family), unix.NFNETLINK_V0, 0, 0}
	messages, _ := socket.Execute(netlink.Message{ // The chain may be gone.
		Header: netlink.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_GETRULE, Flags: netlink.Request | netlink.Dump},
		Data:   header.AddString(unix.NFTA_RULE_TABLE, table.Name).AddString(unix.NFTA_RULE_CHAIN, chainName),
	})
	for _, message := range messages {
		expressions, _ := netlink.UnmarshalAttributes(rtnetlink.Attributes(message.Data[len(header):]).Find(unix.NFTA_RULE_EXPRESSIONS))
		var rule filterRule
		for _, attribute := range expressions {
			if name, data := splitExpression(attribute.Data); name != "immediate" {
				rule.conditions = append(rule.conditions, attribute.Data)
			} else if data.Find(unix.NFTA_IMMEDIATE_DATA).Find(unix.NFTA_DATA_VERDICT) != nil {
				_ = expr.Unmarshal(byte(table.Family), data, &rule.verdict) // The zero value drops.
			}
		}
		if rule.verdict.Kind == expr.VerdictAccept || rule.verdict.Chain != "" {
			rules = append(rules, rule)
		}
	}
	return rules
}

func splitExpression(expression rtnetlink.Attributes) (name string, data rtnetlink.Attributes) {
	return unix.ByteSliceToString(expression.Find(unix.NFTA_EXPR_NAME)), expression.Find(unix.NFTA_EXPR_DATA)
}

// samplePacket is the first packet of a connection between two containers, with address as its source and destination.
type samplePacket struct {
	family
	address netip.Addr
	isInSet func(setName string, key []byte) bool
	// uplink is the interface to the other host, on which the packet arrives if isInbound.
	uplink    string
	isInbound bool
	protocol  byte

	// register holds the value that the rule has loaded last.
	register                  [registerBytes]byte
	testsSource, mayNeedReply bool
}

// matchesRule is false if rule has a condition that only some such packets may meet, such as a port.
func (p samplePacket) matchesRule(rule filterRule) bool {
	for _, condition := range rule.conditions {
		if !p.evaluateExpression(splitExpression(condition)) {
			return false
		}
	}
	return rule.verdict.Kind != expr.VerdictAccept || p.testsSource || !p.mayNeedReply
}

func (p *samplePacket) loadRegister(value []byte) {
	clear(p.register[copy(p.register[:], value):])
}

// evaluateExpression reports whether the evaluation of the rule continues.
func (p *samplePacket) evaluateExpression(name string, data rtnetlink.Attributes) bool {
	decode := func(target expr.Any) bool { return expr.Unmarshal(byte(p.tableFamily), data, target) == nil }
	switch name {
	case "payload":
		var load expr.Payload
		isInHeader := decode(&load) && load.Base == expr.PayloadBaseNetworkHeader
		p.loadRegister(p.address.AsSlice())
		// A test of the destination suffices for an inbound packet.
		p.testsSource, p.mayNeedReply = p.testsSource || p.isInbound || load.Offset == p.sourceOffset, true
		return isInHeader && (load.Offset == p.sourceOffset || load.Offset == p.destinationOffset)
	case "ct":
		// With a source register, ct and meta are statements that set a value.
		return data.Find(unix.NFTA_CT_SREG) != nil || p.loadConnectionKey(data)
	case "meta":
		var load expr.Meta
		return data.Find(unix.NFTA_META_SREG) != nil || (decode(&load) && p.loadMetaKey(load.Key))
	case "fib":
		// Both containers have a route.
		p.loadRegister([]byte{1})
		return binary.BigEndian.Uint32(data.Find(unix.NFTA_FIB_FLAGS))&unix.NFTA_FIB_F_PRESENT != 0
	case "bitwise":
		var operation expr.Bitwise
		isKnown := decode(&operation) && len(operation.Mask) > 0
		for index := range min(len(operation.Mask), len(operation.Xor)) {
			p.register[index] = p.register[index]&operation.Mask[index] ^ operation.Xor[index]
		}
		return isKnown
	case "cmp":
		var comparison expr.Cmp
		return decode(&comparison) && comparison.Op <= expr.CmpOpNeq && bytes.HasPrefix(p.register[:], comparison.Data) == (comparison.Op == expr.CmpOpEq)
	case "lookup":
		var lookup expr.Lookup
		return decode(&lookup) && p.isInSet(lookup.SetName, p.register[:]) != lookup.Invert
	case "match":
		extension := unix.ByteSliceToString(data.Find(unix.NFTA_MATCH_NAME))
		p.mayNeedReply = p.mayNeedReply || extension != "comment"
		return slices.Contains([]string{"comment", "conntrack", "state"}, extension)
	}
	return name == "counter" || name == "log" || name == "dynset"
}

func (p *samplePacket) loadConnectionKey(data rtnetlink.Attributes) (isKnown bool) {
	key := binary.BigEndian.Uint32(data.Find(unix.NFTA_CT_KEY))
	if key == unix.NFT_CT_STATE {
		p.loadRegister(binary.NativeEndian.AppendUint32(nil, expr.CtStateBitNEW))
		return true
	}
	p.loadRegister(p.address.AsSlice())
	p.testsSource = true
	return (key == connectionSourceIPv4 || key == connectionSourceIPv6) && bytes.Equal(data.Find(unix.NFTA_CT_DIRECTION), []byte{0})
}

func (p *samplePacket) loadMetaKey(key expr.MetaKey) (isKnown bool) {
	// No real interface has the name veth/, but it matches the wildcard veth*.
	input, output := []byte("veth/"), []byte(p.uplink)
	if p.isInbound {
		input, output = output, input
	}
	value, isKnown := map[expr.MetaKey][]byte{expr.MetaKeyNFPROTO: {byte(p.tableFamily)}, expr.MetaKeyL4PROTO: {p.protocol}, expr.MetaKeyIIFNAME: input, expr.MetaKeyOIFNAME: output}[key]
	p.loadRegister(value)
	return isKnown
}
