package hostport

import (
	"errors"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// In the mode ipvs, kube-proxy translates no destination in a NAT chain. It makes the address of each Service
// a local one, on serviceInterface. No mapping applies to those addresses, which serviceSet holds.
const serviceInterface, serviceSet = "kube-ipvs0", "services"

// UpdateServiceAddresses makes the sets of the existing tables equal to the addresses of kube-proxy's Services.
func UpdateServiceAddresses() error {
	return runTransaction(func(change *transaction) error {
		for _, family := range families {
			installed, err := change.listServiceElements(family)
			if errors.Is(err, unix.ENOENT) || isUnavailable(err) {
				continue
			} else if err != nil {
				return err
			}
			expected, err := listServiceAddresses(family)
			if err != nil {
				return err
			}
			change.changeServiceElements(unix.NFT_MSG_DELSETELEM, family, subtractAddresses(installed, expected))
			change.changeServiceElements(unix.NFT_MSG_NEWSETELEM, family, subtractAddresses(expected, installed))
		}
		return nil
	})
}

func (t *transaction) hasServiceSet(family uint8) bool {
	return t.socket.Send(newRequest(unix.NFT_MSG_GETSET, 0, describeSet(family, serviceSet))) == nil
}

// ensureServiceSet adds the set together with its elements, so that no mapping precedes them.
func (t *transaction) ensureServiceSet(family uint8) {
	// These are TYPE_IPADDR and TYPE_IP6ADDR, by which nft prints the keys.
	keyType, keyBytes := uint32(7), uint32(4)
	if family == unix.NFPROTO_IPV6 {
		keyType, keyBytes = 8, 16
	}
	t.appendChange(unix.NFT_MSG_NEWSET, unix.NLM_F_CREATE, describeSet(family, serviceSet).Add(unix.NFTA_SET_ID, encodeInteger(uint32(family))).
		Add(unix.NFTA_SET_KEY_TYPE, encodeInteger(keyType)).Add(unix.NFTA_SET_KEY_LEN, encodeInteger(keyBytes)))
	addresses, _ := listServiceAddresses(family) // The change that interrupts a dump also causes an UpdateServiceAddresses.
	t.changeServiceElements(unix.NFT_MSG_NEWSETELEM, family, addresses)
}

func (t *transaction) changeServiceElements(kind uint16, family uint8, addresses []netip.Addr) {
	for batch := range slices.Chunk(addresses, maxElementCount) {
		var elements rtnetlink.Attributes
		for _, address := range batch {
			elements = elements.Add(unix.NLA_F_NESTED|unix.NFTA_LIST_ELEM, encodeValue(unix.NFTA_SET_ELEM_KEY, address.AsSlice()))
		}
		t.appendChange(kind, 0, selectElements(family, serviceSet).Add(unix.NLA_F_NESTED|unix.NFTA_SET_ELEM_LIST_ELEMENTS, elements))
	}
}

// listServiceElements fails with ENOENT if the set does not exist.
func (t *transaction) listServiceElements(family uint8) (addresses []netip.Addr, _ error) {
	err := t.visitElements(family, serviceSet, nil, func(element rtnetlink.Attributes) {
		addresses = append(addresses, element.Find(unix.NFTA_SET_ELEM_KEY).FindAddress(unix.NFTA_DATA_VALUE))
	})
	return addresses, err
}

// listServiceAddresses omits an address that another interface has too, as if a Service uses the node's own.
func listServiceAddresses(family uint8) (addresses []netip.Addr, _ error) {
	socket, err := rtnetlink.Open(make([]byte, rtnetlink.DatagramBytes))
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	device, _ := unix.NewIfreq(serviceInterface) // The name is valid.
	if err := unix.IoctlIfreq(socket.Descriptor, unix.SIOCGIFINDEX, device); errors.Is(err, unix.ENODEV) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	// NFPROTO_IPV4 and NFPROTO_IPV6 equal AF_INET and AF_INET6.
	header := append([]byte{family}, make([]byte, unix.SizeofIfAddrmsg-1)...)
	var others []netip.Addr
	err = socket.Send(rtnetlink.Request{Kind: unix.RTM_GETADDR, Flags: unix.NLM_F_DUMP, Payload: header, Visit: func(reply []byte) {
		message := rtnetlink.Attributes(reply)
		if address := message[unix.SizeofIfAddrmsg:].FindAddress(unix.IFA_ADDRESS); message[0] == family && message.GetUint32(1) == device.Uint32() {
			addresses = append(addresses, address)
		} else {
			others = append(others, address)
		}
	}})
	return subtractAddresses(addresses, others), err
}

func subtractAddresses(addresses, removed []netip.Addr) []netip.Addr {
	isRemoved := make(map[netip.Addr]bool, len(removed))
	for _, address := range removed {
		isRemoved[address] = true
	}
	return slices.DeleteFunc(slices.Clone(addresses), func(address netip.Addr) bool { return isRemoved[address] })
}
