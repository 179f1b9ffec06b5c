package firewall

import (
	"bytes"
	"encoding/binary"
	"net/netip"

	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

const (
	// Keys of the expression ct, from linux/netfilter/nf_tables.h.
	connectionSourceIPv4, connectionSourceIPv6 = 19, 21
	// registerBytes is the size of all data registers, and wordBytes that of the smallest.
	registerBytes, wordBytes = 64, unix.NFT_REG32_SIZE
	// sampleTimeToLive is Linux's default after one hop.
	sampleTimeToLive = 63
)

// Interface is a network interface of the host.
type Interface struct {
	Name  string
	Index int
}

// samplePacket is the first packet of a connection between two containers, with address as its source and destination.
type samplePacket struct {
	family
	address       netip.Addr
	input, output Interface
	// isInbound means that the packet comes from another host.
	isInbound       bool
	protocol        byte
	destinationPort uint16
	// recordBoundary receives each constant that a rule compares, with a mask of its significant bits.
	recordBoundary func(value, mask []byte)
	// skipsRefusals omits the rules that drop or reject.
	skipsRefusals bool

	mark, connectionMark uint32
	visitedChainCount    int
	// isUncertain means that a rule that could not be evaluated may prevent a drop, and hasUnknownMark that one may have set a mark.
	isUncertain, hasUnknownMark bool
	// hasOtherDestination means that a rule has accepted an outbound packet by its destination alone.
	// The packet then represents the connections that leave the block.
	hasOtherDestination bool
	ruleState
}

// ruleState is the part of a samplePacket that lasts for one rule.
type ruleState struct {
	registers [registerBytes]byte
	// mask is that of the latest bitwise expression, until the next load.
	mask                                           []byte
	verdict                                        expr.Verdict
	isRefusal, setsMark, testsSource, testsAddress bool
	// testsPlaceholder means that the rule has loaded an interface or a destination that no real packet has.
	testsPlaceholder    bool
	hasUnknownCondition bool
	// hasUnknownValue is true from the load of an unknown value until the first load after its comparison.
	hasUnknownValue, isValueCompared bool
}

// loadUnknownValue returns true, since a later condition can still show that the rule does not apply.
func (r *ruleState) loadUnknownValue() bool {
	r.hasUnknownCondition, r.hasUnknownValue, r.isValueCompared = true, true, false
	return true
}

// getRegister returns the registers from the one that the attribute of kind names.
func (p *samplePacket) getRegister(data rtnetlink.Attributes, kind uint16) []byte {
	number := int(findInteger(data, kind))
	offset := (number - unix.NFT_REG_1) * unix.NFT_REG_SIZE
	if number >= unix.NFT_REG32_00 {
		offset = (number - unix.NFT_REG32_00) * wordBytes
	}
	return p.registers[min(max(offset, 0), registerBytes-wordBytes):]
}

func padToRegister(length int) int { return (length + wordBytes - 1) / wordBytes * wordBytes }

func (p *samplePacket) loadRegister(data rtnetlink.Attributes, kind uint16, value []byte) {
	register := p.getRegister(data, kind)
	clear(register[:min(padToRegister(len(value)), len(register))])
	copy(register, value)
	p.mask, p.hasUnknownValue = nil, p.hasUnknownValue && !p.isValueCompared
}

// loadData loads a constant or the result of a map, either of which may be a verdict.
func (p *samplePacket) loadData(data rtnetlink.Attributes, kind uint16, value rtnetlink.Attributes) {
	if verdict := value.Find(unix.NFTA_DATA_VERDICT); verdict != nil {
		p.verdict = expr.Verdict{Kind: expr.VerdictKind(int32(findInteger(verdict, unix.NFTA_VERDICT_CODE))), Chain: unix.ByteSliceToString(verdict.Find(unix.NFTA_VERDICT_CHAIN))}
	} else {
		p.loadRegister(data, kind, value.Find(unix.NFTA_DATA_VALUE))
	}
}

// compareRegister compares the register that the attribute of kind names with value.
func (p *samplePacket) compareRegister(data rtnetlink.Attributes, kind uint16, value []byte) int {
	if !p.isRefusal {
		p.recordBoundary(value, p.mask)
	}
	register := p.getRegister(data, kind)
	return bytes.Compare(register[:min(len(value), len(register))], value)
}

// evaluateExpression reports whether the evaluation of the rule continues.
func (p *samplePacket) evaluateExpression(table *foreignTable, next expression) bool {
	if p.hasUnknownValue && (next.name == "cmp" || next.name == "range" || next.name == "lookup") {
		if p.isValueCompared = true; next.isVerdictMap() {
			p.verdict.Kind = expr.VerdictAccept
		}
		return true
	}
	switch data := next.data; next.name {
	case "immediate":
		p.loadData(data, unix.NFTA_IMMEDIATE_DREG, data.Find(unix.NFTA_IMMEDIATE_DATA))
		return true
	case "payload":
		return p.evaluatePayload(data)
	case "ct":
		return p.evaluateConnectionKey(data)
	case "meta":
		return p.evaluateMetaKey(data)
	case "fib":
		// Both containers have a route.
		p.loadRegister(data, unix.NFTA_FIB_DREG, []byte{1})
		return findInteger(data, unix.NFTA_FIB_FLAGS)&unix.NFTA_FIB_F_PRESENT != 0 || p.loadUnknownValue()
	case "bitwise":
		mask, xor, source := findValue(data, unix.NFTA_BITWISE_MASK), findValue(data, unix.NFTA_BITWISE_XOR), p.getRegister(data, unix.NFTA_BITWISE_SREG)
		result := make([]byte, min(len(mask), len(xor), len(source)))
		for index := range result {
			result[index] = source[index]&mask[index] ^ xor[index]
		}
		p.loadRegister(data, unix.NFTA_BITWISE_DREG, result)
		p.mask = mask
		return len(mask) > 0 || p.loadUnknownValue()
	case "cmp":
		order := p.compareRegister(data, unix.NFTA_CMP_SREG, findValue(data, unix.NFTA_CMP_DATA))
		resultByOperator := []bool{unix.NFT_CMP_EQ: order == 0, unix.NFT_CMP_NEQ: order != 0, unix.NFT_CMP_LT: order < 0, unix.NFT_CMP_LTE: order <= 0, unix.NFT_CMP_GT: order > 0, unix.NFT_CMP_GTE: order >= 0}
		operator := int(findInteger(data, unix.NFTA_CMP_OP))
		return operator < len(resultByOperator) && resultByOperator[operator]
	case "range":
		fromOrder := p.compareRegister(data, unix.NFTA_RANGE_SREG, findValue(data, unix.NFTA_RANGE_FROM_DATA))
		toOrder := p.compareRegister(data, unix.NFTA_RANGE_SREG, findValue(data, unix.NFTA_RANGE_TO_DATA))
		return (fromOrder >= 0 && toOrder <= 0) == (findInteger(data, unix.NFTA_RANGE_OP) == unix.NFT_RANGE_EQ)
	case "lookup":
		return p.evaluateLookup(table, data)
	case "match":
		return p.evaluateMatch(unix.ByteSliceToString(data.Find(unix.NFTA_MATCH_NAME)), findInteger(data, unix.NFTA_MATCH_REV), data.Find(unix.NFTA_MATCH_INFO))
	case "target":
		p.evaluateTarget(next.getTargetName(), data.Find(unix.NFTA_TARGET_INFO))
		return true
	case "reject":
		p.verdict.Kind = expr.VerdictDrop
		return true
	case "queue":
		p.verdict.Kind, p.hasUnknownCondition = expr.VerdictAccept, true
		return true
	case "limit", "quota", "connlimit":
		p.hasUnknownCondition = true
		return true
	case "objref":
		return findInteger(data, unix.NFTA_OBJREF_IMM_TYPE) == unix.NFT_OBJECT_COUNTER || p.loadUnknownValue()
	}
	return next.name == "counter" || next.name == "log" || next.name == "dynset" || p.loadUnknownValue()
}

func (p *samplePacket) evaluateLookup(table *foreignTable, data rtnetlink.Attributes) bool {
	name := unix.ByteSliceToString(data.Find(unix.NFTA_LOOKUP_SET))
	if !p.isRefusal {
		table.loadSet(name)
	}
	element, isKnown := table.findElement(name, p.getRegister(data, unix.NFTA_LOOKUP_SREG))
	if !isKnown {
		p.loadUnknownValue()
		return p.evaluateExpression(table, expression{"lookup", data})
	}
	if element != nil && data.Find(unix.NFTA_LOOKUP_DREG) != nil {
		p.loadData(data, unix.NFTA_LOOKUP_DREG, element.data)
	}
	return (element != nil) == (findInteger(data, unix.NFTA_LOOKUP_FLAGS)&unix.NFT_LOOKUP_F_INV == 0)
}

func (p *samplePacket) evaluatePayload(data rtnetlink.Attributes) bool {
	base, offset, length := findInteger(data, unix.NFTA_PAYLOAD_BASE), findInteger(data, unix.NFTA_PAYLOAD_OFFSET), findInteger(data, unix.NFTA_PAYLOAD_LEN)
	switch {
	case data.Find(unix.NFTA_PAYLOAD_DREG) == nil:
		return p.loadUnknownValue()
	case base == unix.NFT_PAYLOAD_TRANSPORT_HEADER:
		return p.evaluateTransportPayload(data, offset, length)
	case base != unix.NFT_PAYLOAD_NETWORK_HEADER:
		return p.loadUnknownValue()
	case offset == p.protocolOffset && length == 1:
		p.loadRegister(data, unix.NFTA_PAYLOAD_DREG, []byte{p.protocol})
	case offset == p.timeToLiveOffset && length == 1:
		p.loadRegister(data, unix.NFTA_PAYLOAD_DREG, []byte{sampleTimeToLive})
	case offset == p.sourceOffset || offset == p.destinationOffset:
		// The destination follows the source, and one load can cover both.
		p.loadRegister(data, unix.NFTA_PAYLOAD_DREG, bytes.Repeat(p.address.AsSlice(), 2)[:min(length, 2*p.addressBytes)])
		// A test of the destination suffices for an inbound packet.
		p.testsSource, p.testsAddress = p.testsSource || p.isInbound || offset == p.sourceOffset, true
		p.testsPlaceholder = p.testsPlaceholder || (p.hasOtherDestination && offset+length > p.destinationOffset)
	default:
		return p.loadUnknownValue()
	}
	return true
}

// readMark returns mark, and records that the result depends on it.
func (p *samplePacket) readMark(mark uint32) uint32 {
	p.isUncertain = p.isUncertain || p.hasUnknownMark
	return mark
}

func encodeWord(value uint32) []byte { return binary.NativeEndian.AppendUint32(nil, value) }

func (p *samplePacket) evaluateConnectionKey(data rtnetlink.Attributes) bool {
	switch key := findInteger(data, unix.NFTA_CT_KEY); {
	// With a source register, the expression is a statement that sets a value.
	case data.Find(unix.NFTA_CT_SREG) != nil:
		if key == unix.NFT_CT_MARK {
			p.connectionMark, p.setsMark = binary.NativeEndian.Uint32(p.getRegister(data, unix.NFTA_CT_SREG)), true
		}
	case key == unix.NFT_CT_MARK:
		p.loadRegister(data, unix.NFTA_CT_DREG, encodeWord(p.readMark(p.connectionMark)))
	case key == unix.NFT_CT_STATE:
		p.loadRegister(data, unix.NFTA_CT_DREG, encodeWord(expr.CtStateBitNEW))
	default:
		p.loadRegister(data, unix.NFTA_CT_DREG, p.address.AsSlice())
		p.testsSource = true
		isSource := (key == connectionSourceIPv4 || key == connectionSourceIPv6) && bytes.Equal(data.Find(unix.NFTA_CT_DIRECTION), []byte{0})
		return isSource || p.loadUnknownValue()
	}
	return true
}

func (p *samplePacket) evaluateMetaKey(data rtnetlink.Attributes) bool {
	key := findInteger(data, unix.NFTA_META_KEY)
	if data.Find(unix.NFTA_META_SREG) != nil {
		if key == unix.NFT_META_MARK {
			p.mark, p.setsMark = binary.NativeEndian.Uint32(p.getRegister(data, unix.NFTA_META_SREG)), true
		}
		return true
	}
	value, device := []byte(nil), p.input
	if key == unix.NFT_META_OIFNAME || key == unix.NFT_META_OIF {
		device = p.output
	}
	switch key {
	case unix.NFT_META_NFPROTO:
		value = []byte{byte(p.tableFamily)}
	case unix.NFT_META_L4PROTO:
		value = []byte{p.protocol}
	case unix.NFT_META_MARK:
		value = encodeWord(p.readMark(p.mark))
	case unix.NFT_META_IIF, unix.NFT_META_OIF:
		value, p.testsPlaceholder = encodeWord(uint32(device.Index)), p.testsPlaceholder || device == unknownUplink
	case unix.NFT_META_IIFNAME, unix.NFT_META_OIFNAME:
		value, p.testsPlaceholder = make([]byte, unix.IFNAMSIZ), p.testsPlaceholder || device == unknownUplink
		copy(value, device.Name)
	}
	p.loadRegister(data, unix.NFTA_META_DREG, value)
	return value != nil || p.loadUnknownValue()
}
