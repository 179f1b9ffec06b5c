package conntrack

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// Constants of linux/netfilter/nfnetlink_conntrack.h, nf_conntrack_common.h and nf_conntrack_tcp.h.
const (
	createMessage = unix.NFNL_SUBSYS_CTNETLINK << 8

	protocolInfoAttribute, timeoutAttribute, markAttribute, labelsAttribute = 4, 7, 8, 22
	sourceNATAttribute, destinationNATAttribute                             = 6, 13
	natIPv4Attribute, natPortsAttribute, natIPv6Attribute                   = 1, 3, 4
	minPortAttribute, maxPortAttribute                                      = 1, 2
	tcpInfoAttribute, tcpStateAttribute                                     = 1, 1
	tcpOriginalFlagsAttribute, tcpReplyFlagsAttribute                       = 4, 5

	assuredFlag                     = 1 << 2
	tcpLiberalFlag                  = 8
	tcpTimeWaitState, tcpCloseState = 7, 8
)

// tuple is one direction of a TCP, UDP or SCTP flow. Other protocols have the ports 0.
type tuple struct {
	source, destination netip.AddrPort
	protocol            byte
}

func parseTuple(attributes rtnetlink.Attributes) tuple {
	addresses, transport := attributes.Find(tupleAddressesAttribute), attributes.Find(tupleProtocolAttribute)
	var protocol [1]byte
	var sourcePort, destinationPort [2]byte
	copy(protocol[:], transport.Find(protocolNumberAttribute))
	copy(sourcePort[:], transport.Find(sourcePortAttribute))
	copy(destinationPort[:], transport.Find(destinationPortAttribute))
	destination := cmp.Or(addresses.FindAddress(ipv4DestinationAttribute), addresses.FindAddress(ipv6DestinationAttribute))
	return tuple{
		source:      netip.AddrPortFrom(getSource(attributes), binary.BigEndian.Uint16(sourcePort[:])),
		destination: netip.AddrPortFrom(destination, binary.BigEndian.Uint16(destinationPort[:])),
		protocol:    protocol[0],
	}
}

func encodePort(endpoint netip.AddrPort) []byte {
	return binary.BigEndian.AppendUint16(nil, endpoint.Port())
}

func (t tuple) encodeInverse() rtnetlink.Attributes {
	var sourceKind, destinationKind uint16 = ipv4SourceAttribute, ipv4DestinationAttribute
	if t.source.Addr().Is6() {
		sourceKind, destinationKind = ipv6SourceAttribute, ipv6DestinationAttribute
	}
	addresses := rtnetlink.Attributes{}.Add(sourceKind, t.destination.Addr().AsSlice()).Add(destinationKind, t.source.Addr().AsSlice())
	transport := rtnetlink.Attributes{}.Add(protocolNumberAttribute, []byte{t.protocol}).
		Add(sourcePortAttribute, encodePort(t.destination)).Add(destinationPortAttribute, encodePort(t.source))
	return rtnetlink.Attributes{}.Add(unix.NLA_F_NESTED|tupleAddressesAttribute, addresses).Add(unix.NLA_F_NESTED|tupleProtocolAttribute, transport)
}

func encodeTranslation(endpoint netip.AddrPort) rtnetlink.Attributes {
	var kind uint16 = natIPv4Attribute
	if endpoint.Addr().Is6() {
		kind = natIPv6Attribute
	}
	ports := rtnetlink.Attributes{}.Add(minPortAttribute, encodePort(endpoint)).Add(maxPortAttribute, encodePort(endpoint))
	return rtnetlink.Attributes{}.Add(kind, endpoint.Addr().AsSlice()).Add(unix.NLA_F_NESTED|natPortsAttribute, ports)
}

func hasStatus(flow rtnetlink.Attributes, flag uint32) bool {
	status := flow.Find(statusAttribute)
	return len(status) == 4 && binary.BigEndian.Uint32(status)&flag != 0
}

// getTCPState returns nil for another protocol.
func getTCPState(flow rtnetlink.Attributes) []byte {
	return flow.Find(protocolInfoAttribute).Find(tcpInfoAttribute).Find(tcpStateAttribute)
}

func isClosed(flow rtnetlink.Attributes) bool {
	state := getTCPState(flow)
	return len(state) == 1 && (state[0] == tcpTimeWaitState || state[0] == tcpCloseState)
}

// HasOpenConnection reports whether an established flow has an endpoint in prefix, after its translation.
func HasOpenConnection(prefix netip.Prefix) (isFound bool, _ error) {
	err := visitFlows(func(_ []byte, flow rtnetlink.Attributes) {
		if !isFound && hasStatus(flow, assuredFlag) && !isClosed(flow) {
			reply := parseTuple(flow.Find(replyTupleAttribute))
			isFound = prefix.Contains(reply.source.Addr()) || prefix.Contains(reply.destination.Addr())
		}
	})
	return isFound, err
}

// PinTranslations replaces each selected TCP or UDP flow with NAT by a copy that is not bound to an interface. The kernel
// deletes a masqueraded flow when its output interface changes, but keeps such a copy. isSelected gets the translated addresses.
// The caller must drop the TCP segments that arrive between a deletion and the creation that follows it.
func PinTranslations(isSelected func(source, destination netip.Addr) bool) error {
	var replacements [][2]rtnetlink.Request
	err := visitFlows(func(header []byte, flow rtnetlink.Attributes) {
		// Masquerading sets no flag if the source keeps its address and port.
		if !hasStatus(flow, sourceNATFlag|destinationNATFlag) || isClosed(flow) {
			return
		}
		reply := parseTuple(flow.Find(replyTupleAttribute))
		if (reply.protocol == unix.IPPROTO_TCP || reply.protocol == unix.IPPROTO_UDP) && isSelected(reply.destination.Addr(), reply.source.Addr()) {
			replacements = append(replacements, [2]rtnetlink.Request{
				{Kind: deleteMessage, Payload: identifyFlow(header, flow), HandleError: ignoreMissingFlow},
				{Kind: createMessage, Flags: unix.NLM_F_CREATE | unix.NLM_F_EXCL, Payload: copyFlow(header, flow), HandleError: ignoreExistingFlow},
			})
		}
	})
	if len(replacements) == 0 {
		return err
	}
	socket, openErr := openSocket()
	if openErr != nil {
		return errors.Join(err, openErr)
	}
	defer socket.Close()
	for _, replacement := range replacements {
		err = cmp.Or(err, socket.Send(replacement[:]...))
	}
	return err
}

// ignoreExistingFlow accepts that a packet has created a later flow with the same tuple.
func ignoreExistingFlow(err error) error {
	if errors.Is(err, unix.EEXIST) {
		return nil
	}
	return err
}

// copyFlow returns the payload that creates flow. The kernel derives the reply tuple from the two translations.
func copyFlow(header []byte, flow rtnetlink.Attributes) rtnetlink.Attributes {
	original, reply := flow.Find(originalTupleAttribute), parseTuple(flow.Find(replyTupleAttribute))
	payload := rtnetlink.Attributes(slices.Clone(header)).Add(unix.NLA_F_NESTED|originalTupleAttribute, original).
		Add(unix.NLA_F_NESTED|replyTupleAttribute, parseTuple(original).encodeInverse()).
		Add(unix.NLA_F_NESTED|destinationNATAttribute, encodeTranslation(reply.source)).
		Add(unix.NLA_F_NESTED|sourceNATAttribute, encodeTranslation(reply.destination))
	for _, kind := range []uint16{statusAttribute, timeoutAttribute, markAttribute, zoneAttribute, labelsAttribute} {
		if value := flow.Find(kind); value != nil {
			payload = payload.Add(kind, value)
		}
	}
	if state := getTCPState(flow); state != nil {
		// The copy lacks the windows. The flags are a value and a mask.
		flags := []byte{tcpLiberalFlag, tcpLiberalFlag}
		info := rtnetlink.Attributes{}.Add(tcpStateAttribute, state).Add(tcpOriginalFlagsAttribute, flags).Add(tcpReplyFlagsAttribute, flags)
		payload = payload.Add(unix.NLA_F_NESTED|protocolInfoAttribute, rtnetlink.Attributes{}.Add(unix.NLA_F_NESTED|tcpInfoAttribute, info))
	}
	return payload
}
