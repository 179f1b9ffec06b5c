// Package conntrack deletes entries of the kernel's connection tracking table.
package conntrack

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// Constants of linux/netfilter/nfnetlink_conntrack.h.
const (
	getMessage    = unix.NFNL_SUBSYS_CTNETLINK<<8 | 1
	deleteMessage = unix.NFNL_SUBSYS_CTNETLINK<<8 | 2

	originalTupleAttribute, replyTupleAttribute, idAttribute, zoneAttribute = 1, 2, 12, 18
	tupleAddressesAttribute, ipv4SourceAttribute, ipv6SourceAttribute       = 1, 1, 3
	// The flags of the status are in nf_conntrack_common.h.
	statusAttribute, seenReplyFlag, sourceNATFlag = 3, 1 << 1, 1 << 4
	// headerBytes is the size of an nfgenmsg.
	headerBytes = 4
)

// countPath exists only while connection tracking is loaded. A request would load it.
const countPath = "/proc/sys/net/netfilter/nf_conntrack_count"

// deletionBatchSize keeps the errors of one datagram within the socket's receive buffer.
const deletionBatchSize = 64

// Flow identifies one entry, as the payload of the request that deletes it.
type Flow []byte

// DeleteFlows deletes the flows that have one of addresses as an endpoint. An entry keeps
// translating a flow after the rule that created it is gone, for as long as packets arrive.
func DeleteFlows(addresses []netip.Addr) error {
	flowsByAddress, err := ListFlows(addresses)
	return errors.Join(err, DeleteListedFlows(slices.Concat(slices.Collect(maps.Values(flowsByAddress))...)))
}

// ListFlows returns the flows that have each of addresses as an endpoint. It reads the whole table.
func ListFlows(addresses []netip.Addr) (map[netip.Addr][]Flow, error) {
	if len(addresses) == 0 {
		return nil, nil
	}
	flowsByAddress := make(map[netip.Addr][]Flow, len(addresses))
	for _, address := range addresses {
		flowsByAddress[address] = nil
	}
	return flowsByAddress, visitFlows(func(header []byte, flow rtnetlink.Attributes) {
		for _, tuple := range [...]uint16{originalTupleAttribute, replyTupleAttribute} {
			source := getSource(flow.Find(tuple))
			flows, isSelected := flowsByAddress[source]
			if isSelected {
				flowsByAddress[source] = append(flows, identifyFlow(header, flow))
			}
		}
	})
}

// DeleteListedFlows deletes those of flows that still exist, without a read of the table.
func DeleteListedFlows(flows []Flow) (err error) {
	if len(flows) == 0 {
		return nil
	}
	socket, err := openSocket()
	if err != nil {
		return err
	}
	// A close waits for an RCU grace period if any program has just deleted an nftables rule.
	defer func() { go socket.Close() }()
	for batch := range slices.Chunk(flows, deletionBatchSize) {
		requests := make([]rtnetlink.Request, len(batch))
		for index, flow := range batch {
			requests[index] = rtnetlink.Request{Kind: deleteMessage, Payload: flow, HandleError: ignoreMissingFlow}
		}
		err = cmp.Or(err, socket.Send(requests...))
	}
	return err
}

func ignoreMissingFlow(err error) error {
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

// DeleteUnansweredFlows deletes the selected flows that have had neither a reply nor source NAT.
// The next packet of such a flow traverses the NAT rules again.
func DeleteUnansweredFlows(isSelected func(source, destination netip.Addr) bool) error {
	return deleteMatchingFlows(func(flow rtnetlink.Attributes) bool {
		status := flow.Find(statusAttribute)
		return len(status) == 4 && binary.BigEndian.Uint32(status)&(seenReplyFlag|sourceNATFlag) == 0 &&
			isSelected(getSource(flow.Find(originalTupleAttribute)), getSource(flow.Find(replyTupleAttribute)))
	})
}

func deleteMatchingFlows(isMatch func(flow rtnetlink.Attributes) bool) error {
	var flows []Flow
	err := visitFlows(func(header []byte, flow rtnetlink.Attributes) {
		if isMatch(flow) {
			flows = append(flows, identifyFlow(header, flow))
		}
	})
	return errors.Join(err, DeleteListedFlows(flows))
}

func visitFlows(visit func(header []byte, flow rtnetlink.Attributes)) error {
	// A dump visits every bucket even of an empty table.
	if CountFlows() == 0 {
		return nil
	}
	socket, err := openSocket()
	if err != nil {
		return err
	}
	defer socket.Close()
	return socket.Send(rtnetlink.Request{
		Kind: getMessage, Flags: unix.NLM_F_DUMP, Payload: make([]byte, headerBytes),
		Visit: func(reply []byte) { visit(reply[:headerBytes], reply[headerBytes:]) },
	})
}

func openSocket() (rtnetlink.Socket, error) {
	socket, err := rtnetlink.OpenProtocol(unix.NETLINK_NETFILTER, make([]byte, rtnetlink.DatagramBytes))
	if err != nil {
		return socket, fmt.Errorf("open a netfilter socket: %w", err)
	}
	return socket, nil
}

// CountFlows returns the number of entries, or math.MaxInt if that is unknown.
func CountFlows() int {
	text, err := os.ReadFile(countPath)
	if errors.Is(err, os.ErrNotExist) {
		return 0
	}
	count, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return math.MaxInt
	}
	return count
}

func getSource(tuple rtnetlink.Attributes) netip.Addr {
	addresses := tuple.Find(tupleAddressesAttribute)
	if source := addresses.FindAddress(ipv4SourceAttribute); source.IsValid() {
		return source
	}
	return addresses.FindAddress(ipv6SourceAttribute)
}

// identifyFlow includes the entry's ID, so that a deletion spares a later flow with the same tuple.
func identifyFlow(header []byte, flow rtnetlink.Attributes) Flow {
	payload := rtnetlink.Attributes(slices.Clone(header)).Add(unix.NLA_F_NESTED|originalTupleAttribute, flow.Find(originalTupleAttribute))
	for _, kind := range []uint16{idAttribute, zoneAttribute} {
		if value := flow.Find(kind); value != nil {
			payload = payload.Add(kind, value)
		}
	}
	return Flow(payload)
}
