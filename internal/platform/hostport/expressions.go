package hostport

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// expressions is a part of the body of an nftables rule, in the kernel's encoding.
type expressions = rtnetlink.Attributes

// Constants of linux/netfilter.h and linux/netfilter/nf_conntrack_common.h.
const (
	dropVerdict          = 0
	destinationNATStatus = 1 << 5
)

func encodeInteger(value uint32) []byte { return binary.BigEndian.AppendUint32(nil, value) }

func findInteger(attributes rtnetlink.Attributes, kind uint16) uint32 {
	if value := attributes.Find(kind); len(value) == 4 {
		return binary.BigEndian.Uint32(value)
	}
	return 0
}

func findString(attributes rtnetlink.Attributes, kind uint16) string {
	return unix.ByteSliceToString(attributes.Find(kind))
}

// field is an integer attribute of an expression.
type field struct {
	kind  uint16
	value uint32
}

// newExpression returns the expression name, whose attributes are data and fields.
func newExpression(name string, data rtnetlink.Attributes, fields ...field) expressions {
	for _, added := range fields {
		data = data.Add(added.kind, encodeInteger(added.value))
	}
	expression := rtnetlink.Attributes{}.AddString(unix.NFTA_EXPR_NAME, name).Add(unix.NLA_F_NESTED|unix.NFTA_EXPR_DATA, data)
	return expressions{}.Add(unix.NLA_F_NESTED|unix.NFTA_LIST_ELEM, expression)
}

// encodeValue returns the attribute kind, which holds a constant.
func encodeValue(kind uint16, value []byte) rtnetlink.Attributes {
	return rtnetlink.Attributes{}.Add(unix.NLA_F_NESTED|kind, rtnetlink.Attributes{}.Add(unix.NFTA_DATA_VALUE, value))
}

// compareLoaded ends the rule unless the result of load, in the first register, compares with value by operator.
func compareLoaded(load expressions, operator uint32, value []byte) expressions {
	return append(load, newExpression("cmp", encodeValue(unix.NFTA_CMP_DATA, value),
		field{unix.NFTA_CMP_SREG, unix.NFT_REG_1}, field{unix.NFTA_CMP_OP, operator})...)
}

func matchMeta(key, operator uint32, value []byte) expressions {
	load := newExpression("meta", nil, field{unix.NFTA_META_DREG, unix.NFT_REG_1}, field{unix.NFTA_META_KEY, key})
	return compareLoaded(load, operator, value)
}

func loadHeader(register, base, offset, length uint32) expressions {
	return newExpression("payload", nil, field{unix.NFTA_PAYLOAD_DREG, register}, field{unix.NFTA_PAYLOAD_BASE, base},
		field{unix.NFTA_PAYLOAD_OFFSET, offset}, field{unix.NFTA_PAYLOAD_LEN, length})
}

func matchHeader(base, offset, operator uint32, value []byte) expressions {
	return compareLoaded(loadHeader(unix.NFT_REG_1, base, offset, uint32(len(value))), operator, value)
}

func getAddressOffsets(family uint8) (source, destination uint32) {
	if family == unix.NFPROTO_IPV4 {
		return 12, 16
	}
	return 8, 24
}

// matchSource and matchDestination compare the first bytes of an address with prefix.
func matchSource(family uint8, prefix []byte) expressions {
	offset, _ := getAddressOffsets(family)
	return matchHeader(unix.NFT_PAYLOAD_NETWORK_HEADER, offset, unix.NFT_CMP_EQ, prefix)
}

func matchDestination(family uint8, operator uint32, prefix []byte) expressions {
	_, offset := getAddressOffsets(family)
	return matchHeader(unix.NFT_PAYLOAD_NETWORK_HEADER, offset, operator, prefix)
}

// matchDestinationOutsideSet matches a destination that is no element of the set called name.
func matchDestinationOutsideSet(family uint8, name string) expressions {
	sourceOffset, offset := getAddressOffsets(family)
	return append(loadHeader(unix.NFT_REG_1, unix.NFT_PAYLOAD_NETWORK_HEADER, offset, offset-sourceOffset),
		newExpression("lookup", rtnetlink.Attributes{}.AddString(unix.NFTA_LOOKUP_SET, name),
			field{unix.NFTA_LOOKUP_SREG, unix.NFT_REG_1}, field{unix.NFTA_LOOKUP_FLAGS, unix.NFT_LOOKUP_F_INV})...)
}

// portOffset is that of the destination port, in TCP, UDP and SCTP.
const portOffset = 2

func encodePort(port uint16) []byte { return binary.BigEndian.AppendUint16(nil, port) }

func matchPort(port uint16) expressions {
	return matchHeader(unix.NFT_PAYLOAD_TRANSPORT_HEADER, portOffset, unix.NFT_CMP_EQ, encodePort(port))
}

// lookUpPort loads the value for the destination port into the second register, or ends the rule. The batch adds the map with id.
func lookUpPort(name string, id uint32) expressions {
	return append(loadHeader(unix.NFT_REG_2, unix.NFT_PAYLOAD_TRANSPORT_HEADER, portOffset, portBytes),
		newExpression("lookup", rtnetlink.Attributes{}.AddString(unix.NFTA_LOOKUP_SET, name), field{unix.NFTA_LOOKUP_SET_ID, id},
			field{unix.NFTA_LOOKUP_SREG, unix.NFT_REG_2}, field{unix.NFTA_LOOKUP_DREG, unix.NFT_REG_2})...)
}

func matchLocalDestination() expressions { return compareDestinationWithLocal(unix.NFT_CMP_EQ) }

func compareDestinationWithLocal(operator uint32) expressions {
	load := newExpression("fib", nil, field{unix.NFTA_FIB_DREG, unix.NFT_REG_1},
		field{unix.NFTA_FIB_RESULT, unix.NFT_FIB_RESULT_ADDRTYPE}, field{unix.NFTA_FIB_FLAGS, unix.NFTA_FIB_F_DADDR})
	return compareLoaded(load, operator, binary.NativeEndian.AppendUint32(nil, unix.RTN_LOCAL))
}

// matchDestinationNAT matches a connection whose destination has been translated.
func matchDestinationNAT() expressions {
	mask := binary.NativeEndian.AppendUint32(nil, destinationNATStatus)
	load := newExpression("ct", nil, field{unix.NFTA_CT_DREG, unix.NFT_REG_1}, field{unix.NFTA_CT_KEY, unix.NFT_CT_STATUS})
	return compareLoaded(append(load, applyMask(mask)...), unix.NFT_CMP_NEQ, make([]byte, len(mask)))
}

// applyMask clears the bits of the first register that mask lacks.
func applyMask(mask []byte) expressions {
	operands := append(encodeValue(unix.NFTA_BITWISE_MASK, mask), encodeValue(unix.NFTA_BITWISE_XOR, make([]byte, len(mask)))...)
	return newExpression("bitwise", operands, field{unix.NFTA_BITWISE_SREG, unix.NFT_REG_1},
		field{unix.NFTA_BITWISE_DREG, unix.NFT_REG_1}, field{unix.NFTA_BITWISE_LEN, uint32(len(mask))})
}

func loadValue(register uint32, value []byte) expressions {
	return newExpression("immediate", encodeValue(unix.NFTA_IMMEDIATE_DATA, value), field{unix.NFTA_IMMEDIATE_DREG, register})
}

// translateDestination takes the port that loadPort leaves in the second register.
func translateDestination(address netip.Addr, loadPort expressions) expressions {
	return slices.Concat(loadValue(unix.NFT_REG_1, address.AsSlice()), loadPort,
		newExpression("nat", nil, field{unix.NFTA_NAT_TYPE, unix.NFT_NAT_DNAT},
			field{unix.NFTA_NAT_FAMILY, uint32(getFamily(address))},
			field{unix.NFTA_NAT_REG_ADDR_MIN, unix.NFT_REG_1}, field{unix.NFTA_NAT_REG_PROTO_MIN, unix.NFT_REG_2}))
}

func masqueradeSource() expressions { return newExpression("masq", nil) }

func dropPacket() expressions { return applyVerdict(dropVerdict, nil) }

func jumpToChain(name string) expressions {
	return applyVerdict(unix.NFT_JUMP, rtnetlink.Attributes{}.AddString(unix.NFTA_VERDICT_CHAIN, name))
}

func applyVerdict(code int32, arguments rtnetlink.Attributes) expressions {
	verdict := arguments.Add(unix.NFTA_VERDICT_CODE, encodeInteger(uint32(code)))
	data := rtnetlink.Attributes{}.Add(unix.NLA_F_NESTED|unix.NFTA_DATA_VERDICT, verdict)
	return newExpression("immediate", rtnetlink.Attributes{}.Add(unix.NLA_F_NESTED|unix.NFTA_IMMEDIATE_DATA, data),
		field{unix.NFTA_IMMEDIATE_DREG, unix.NFT_REG_VERDICT})
}

// decodeAction sets destination, targetChain and mapName from body.
func (r *rule) decodeAction(body expressions) {
	var loaded netip.Addr
	for expression := range body.Values() {
		switch data := expression.Find(unix.NFTA_EXPR_DATA); findString(expression, unix.NFTA_EXPR_NAME) {
		case "immediate":
			constant := data.Find(unix.NFTA_IMMEDIATE_DATA)
			r.targetChain = findString(constant.Find(unix.NFTA_DATA_VERDICT), unix.NFTA_VERDICT_CHAIN)
			if address := constant.FindAddress(unix.NFTA_DATA_VALUE); address.IsValid() {
				loaded = address
			}
		case "lookup":
			r.mapName = findString(data, unix.NFTA_LOOKUP_SET)
		case "nat":
			if findInteger(data, unix.NFTA_NAT_TYPE) == unix.NFT_NAT_DNAT {
				r.destination = loaded
			}
		case "target":
			if findString(data, unix.NFTA_TARGET_NAME) == "DNAT" {
				r.destination = decodeDNATTarget(r.family, findInteger(data, unix.NFTA_TARGET_REV), data.Find(unix.NFTA_TARGET_INFO))
			}
		}
	}
}
