package firewall

import (
	"encoding/binary"

	"github.com/google/nftables/expr"

	"ringlet/internal/platform/rtnetlink"
)

// Offsets in struct xt_conntrack_mtinfo2 and its successor, and their flags, from linux/netfilter/xt_conntrack.h.
const (
	conntrackFlagsOffset, conntrackInversionOffset, conntrackStatesOffset = 146, 148, 150
	conntrackStateFlag, conntrackAliasFlag                                = 1, 1 << 13
)

// evaluateMatch is evaluateExpression for a match of iptables.
func (p *samplePacket) evaluateMatch(name string, revision uint32, options rtnetlink.Attributes) bool {
	switch name {
	case "comment":
		return true
	case "tcp", "udp", "multiport":
		return p.evaluateTransportMatch(name, options)
	case "mark":
		// Its options are a value, a mask and a byte that inverts the result.
		const invertOffset = 8
		return len(options) > invertOffset && (p.readMark(p.mark)&options.GetUint32(1) == options.GetUint32(0)) == (options[invertOffset] == 0)
	case "state":
		return options.GetUint32(0)&expr.CtStateBitNEW != 0
	case "conntrack":
		if revision >= 2 && len(options) >= conntrackStatesOffset+2 {
			return p.evaluateConntrackMatch(options)
		}
	}
	p.hasUnknownCondition = true
	return true
}

func (p *samplePacket) evaluateConntrackMatch(options []byte) bool {
	readField := func(offset int) uint32 { return uint32(binary.NativeEndian.Uint16(options[offset:])) }
	flags := readField(conntrackFlagsOffset)
	p.hasUnknownCondition = p.hasUnknownCondition || flags&^(conntrackStateFlag|conntrackAliasFlag) != 0
	includesNew, isInverted := readField(conntrackStatesOffset)&expr.CtStateBitNEW != 0, readField(conntrackInversionOffset)&conntrackStateFlag != 0
	return flags&conntrackStateFlag == 0 || includesNew != isInverted
}

// evaluateTarget applies a target of iptables.
func (p *samplePacket) evaluateTarget(name string, options rtnetlink.Attributes) {
	switch name {
	case "MARK":
		// Its options are a value and a mask.
		p.mark, p.setsMark = p.mark&^options.GetUint32(1)^options.GetUint32(0), true
	case "CONNMARK":
		p.hasUnknownMark = true
	case "REJECT":
		p.verdict.Kind = expr.VerdictDrop
	case "NFQUEUE":
		p.verdict.Kind, p.hasUnknownCondition = expr.VerdictAccept, true
	}
}
