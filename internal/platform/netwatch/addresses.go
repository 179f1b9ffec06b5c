package netwatch

import (
	"fmt"

	"github.com/mdlayher/netlink"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// WatchAddresses calls notify, which must not block, after each change of an address in the caller's
// network namespace. The Watcher collects no Changes.
func WatchAddresses(notify func()) (*Watcher, error) {
	watcher := &Watcher{notify: notify}
	err := watcher.subscribeToGroups(unix.NETLINK_ROUTE, []bpf.Instruction{acceptMessage}, func([]netlink.Message) {},
		unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV6_IFADDR)
	if err != nil {
		return nil, fmt.Errorf("watch the host's addresses: %w", err)
	}
	return watcher, nil
}
