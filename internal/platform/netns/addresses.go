package netns

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"syscall"
)

// ListAddresses returns the IPv4 addresses of all interfaces, up or down.
func (r Reference) ListAddresses() (addresses []netip.Addr, err error) {
	err = r.visitAddresses(func(address netip.Addr, _ []byte) error {
		addresses = append(addresses, address)
		return nil
	})
	return addresses, err
}

// ListProcessAddresses returns the addresses of every namespace that IndexProcessNamespaces finds.
func ListProcessAddresses() (map[netip.Addr]bool, error) {
	namespaces, err := IndexProcessNamespaces()
	if err != nil {
		return nil, err
	}
	isConfigured := make(map[netip.Addr]bool)
	for _, namespace := range namespaces {
		addresses, err := namespace.ListAddresses()
		if err != nil && !errors.Is(err, ErrNotVisible) {
			return nil, err
		}
		for _, address := range addresses {
			isConfigured[address] = true
		}
	}
	return isConfigured, nil
}

// RemoveAddress removes address from every interface that has it.
func (r Reference) RemoveAddress(address netip.Addr) error {
	return r.visitAddresses(func(configured netip.Addr, payload []byte) error {
		if configured != address {
			return nil
		}
		if err := sendDeleteRequest(payload); err != nil {
			return fmt.Errorf("remove %s in network namespace %q: %w", address, r.Path, err)
		}
		return nil
	})
}

// visitAddresses calls visit inside the namespace with each address and the
// payload of the netlink message that describes it.
func (r Reference) visitAddresses(visit func(address netip.Addr, payload []byte) error) error {
	return r.runInside(func() error {
		dump, err := syscall.NetlinkRIB(syscall.RTM_GETADDR, syscall.AF_INET)
		if err != nil {
			return fmt.Errorf("list addresses in network namespace %q: %w", r.Path, err)
		}
		messages, err := syscall.ParseNetlinkMessage(dump)
		if err != nil {
			return err
		}
		for _, message := range messages {
			if message.Header.Type != syscall.RTM_NEWADDR {
				continue
			}
			address, err := parseLocalAddress(&message)
			if err != nil {
				return err
			}
			if err := visit(address, message.Data); err != nil {
				return err
			}
		}
		return nil
	})
}

func parseLocalAddress(message *syscall.NetlinkMessage) (address netip.Addr, err error) {
	attributes, err := syscall.ParseNetlinkRouteAttr(message)
	for _, attribute := range attributes {
		if attribute.Attr.Type == syscall.IFA_LOCAL {
			address, _ = netip.AddrFromSlice(attribute.Value)
		}
	}
	return address, err
}

// sendDeleteRequest sends the payload of an RTM_NEWADDR message back as RTM_DELADDR.
func sendDeleteRequest(payload []byte) error {
	descriptor, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_RAW|syscall.SOCK_CLOEXEC, syscall.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	socket := os.NewFile(uintptr(descriptor), "netlink")
	defer socket.Close()
	request := make([]byte, syscall.NLMSG_HDRLEN+len(payload))
	binary.NativeEndian.PutUint32(request, uint32(len(request)))
	binary.NativeEndian.PutUint16(request[4:], syscall.RTM_DELADDR)
	binary.NativeEndian.PutUint16(request[6:], syscall.NLM_F_REQUEST|syscall.NLM_F_ACK)
	copy(request[syscall.NLMSG_HDRLEN:], payload)
	if _, err := socket.Write(request); err != nil {
		return err
	}
	acknowledgement := make([]byte, syscall.NLMSG_HDRLEN+syscall.SizeofNlMsgerr)
	if _, err := socket.Read(acknowledgement); err != nil {
		return err
	}
	if errno := -int32(binary.NativeEndian.Uint32(acknowledgement[syscall.NLMSG_HDRLEN:])); errno != 0 {
		return syscall.Errno(errno)
	}
	return nil
}
