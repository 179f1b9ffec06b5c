package routetable

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// The attributes and the size of struct ifaddrlblmsg, from linux/if_addrlabel.h.
const labelAddressAttribute, labelValueAttribute, labelHeaderBytes = 1, 2, 12

// SetAddressLabels gives exactly the IPv6 prefixes the address label Protocol. For a destination in one of them, the
// kernel then prefers a source in one of them, unless the output interface has a usable address (RFC 6724, rules 5
// and 6). A prefix that has another label keeps it.
func (t *Table) SetAddressLabels(prefixes []netip.Prefix) error {
	var requests []rtnetlink.Request
	newHeader := func(bits int) rtnetlink.Attributes {
		header := make(rtnetlink.Attributes, labelHeaderBytes)
		header[0], header[2] = unix.AF_INET6, uint8(bits)
		return header
	}
	addRequest := func(kind, flags uint16, prefix netip.Prefix) {
		payload := newHeader(prefix.Bits()).Add(labelAddressAttribute, prefix.Addr().AsSlice()).AddUint32(labelValueAttribute, Protocol)
		requests = append(requests, rtnetlink.Request{Kind: kind, Flags: flags, Payload: payload})
	}
	var present []netip.Prefix
	err := t.socket.Send(rtnetlink.Request{Kind: unix.RTM_GETADDRLABEL, Flags: unix.NLM_F_DUMP, Payload: newHeader(0), Visit: func(payload []byte) {
		attributes := rtnetlink.Attributes(payload[labelHeaderBytes:])
		prefix := netip.PrefixFrom(attributes.FindAddress(labelAddressAttribute), int(payload[2]))
		if slices.Contains(prefixes, prefix) {
			present = append(present, prefix)
		} else if attributes.FindUint32(labelValueAttribute) == Protocol {
			addRequest(unix.RTM_DELADDRLABEL, 0, prefix)
		}
	}})
	if errors.Is(err, unix.EOPNOTSUPP) {
		return nil // The kernel lacks IPv6.
	} else if err != nil {
		return fmt.Errorf("list the IPv6 address labels: %w", err)
	}
	for _, prefix := range prefixes {
		if !slices.Contains(present, prefix) {
			addRequest(unix.RTM_NEWADDRLABEL, unix.NLM_F_CREATE|unix.NLM_F_REPLACE, prefix)
		}
	}
	if err := t.sendInBatches(requests); err != nil {
		return fmt.Errorf("set the IPv6 address label %d: %w", Protocol, err)
	}
	return nil
}
