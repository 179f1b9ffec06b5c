// Package conntrack deletes entries of the kernel's connection tracking table.
package conntrack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"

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

// DeleteFlows deletes the flows that have one of addresses as an endpoint. An entry keeps
// translating a flow after the rule that created it is gone, for as long as packets arrive.
func DeleteFlows(addresses []netip.Addr) error {
	if len(addresses) == 0 {
		return nil
	}
	isSelected := make(map[netip.Addr]bool, len(addresses))
	for _, address := range addresses {
		isSelected[address] = true
	}
	return deleteMatchingFlows(func(flow rtnetlink.Attributes) bool {
		return isSelected[getSource(flow.Find(originalTupleAttribute))] || isSelected[getSource(flow.Find(replyTupleAttribute))]
	})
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
	if isTableEmpty() {
		return nil
	}
	socket, err := rtnetlink.OpenProtocol(unix.NETLINK_NETFILTER, make([]byte, rtnetlink.DatagramBytes))
	if err != nil {
		return fmt.Errorf("open a netfilter socket: %w", err)
	}
	defer socket.Close()
	var deletions []rtnetlink.Request
	err = socket.Send(rtnetlink.Request{Kind: getMessage, Flags: unix.NLM_F_DUMP, Payload: make([]byte, headerBytes), Visit: func(reply []byte) {
		if flow := rtnetlink.Attributes(reply[headerBytes:]); isMatch(flow) {
			deletions = append(deletions, newDeletion(reply[:headerBytes], flow))
		}
	}})
	for _, deletion := range deletions {
		if deletionErr := socket.Send(deletion); err == nil && !errors.Is(deletionErr, unix.ENOENT) {
			err = deletionErr
		}
	}
	return err
}

// isTableEmpty saves a dump, which visits every bucket even of an empty table.
func isTableEmpty() bool {
	count, err := os.ReadFile(countPath)
	return errors.Is(err, os.ErrNotExist) || string(count) == "0\n"
}

func getSource(tuple rtnetlink.Attributes) netip.Addr {
	addresses := tuple.Find(tupleAddressesAttribute)
	if source := addresses.FindAddress(ipv4SourceAttribute); source.IsValid() {
		return source
	}
	return addresses.FindAddress(ipv6SourceAttribute)
}

func newDeletion(header []byte, flow rtnetlink.Attributes) rtnetlink.Request {
	payload := rtnetlink.Attributes(slices.Clone(header)).Add(unix.NLA_F_NESTED|originalTupleAttribute, flow.Find(originalTupleAttribute))
	for _, kind := range []uint16{idAttribute, zoneAttribute} {
		if value := flow.Find(kind); value != nil {
			payload = payload.Add(kind, value)
		}
	}
	return rtnetlink.Request{Kind: deleteMessage, Payload: payload}
}
