package veth

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"ringlet/internal/core/backoff"
	"ringlet/internal/platform/rtnetlink"
)

// removalPolling separates the checks of StartDeletion. An idle kernel needs about 0.3 ms.
var removalPolling = backoff.Policy{Initial: 100 * time.Microsecond, Limit: 2 * time.Millisecond}

// Deleter asks another process to call StartDeletion for a host's end, and reports whether that has succeeded.
type Deleter func(name string, index uint32) (isDeleted bool)

// Delete removes the pair, whichever namespace has its other end, and reports whether it existed.
func (p *Pair) Delete() (hasExisted bool, _ error) {
	p.hostEnd = link{}
	return deleteLink(p.host, p.HostName)
}

func deleteLink(socket rtnetlink.Socket, name string) (hasExisted bool, _ error) {
	query := newLinkHeader(0, 0).AddString(unix.IFLA_IFNAME, name)
	err := socket.Send(newRequest("delete the interface "+name, unix.RTM_DELLINK, 0, query))
	if errors.Is(err, unix.ENODEV) {
		return false, nil
	}
	return true, err
}

// Detach undoes Create and Configure, and reports whether the pair existed. It leaves a pair that leads
// to another namespace than a visible Namespace. It deletes the pair itself if deleter is nil or fails.
func (p *Pair) Detach(deleter Deleter) (hasExisted bool, _ error) {
	hostEnd, err := getLink(p.host, 0, p.HostName)
	if errors.Is(err, unix.ENODEV) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if p.Namespace != nil {
		attached, err := p.findPeerNamespace(hostEnd)
		if err != nil || attached.Inode != p.Namespace.Inode {
			return false, err
		}
		if err := p.deleteSourceRules(hostEnd.peerIndex); err != nil {
			return true, err
		}
		p.deleteHostRoutes(hostEnd.index)
	}
	p.hostEnd = link{}
	if deleter == nil || !deleter(p.HostName, hostEnd.index) {
		_, err = p.Delete()
	}
	return true, err
}

// deleteHostRoutes spares the kernel a walk of all IPv4 routes, which it makes under its global lock
// when an interface that still has a route goes down. After an error the kernel makes that walk.
func (p *Pair) deleteHostRoutes(index uint32) {
	addresses, _ := p.ListAddresses()
	for _, address := range addresses {
		if address.Is4() {
			route := newRouteHeader(ToHostPrefix(address), unix.RT_SCOPE_LINK, 0).AddUint32(unix.RTA_OIF, index)
			_ = p.host.Send(rtnetlink.Request{Kind: unix.RTM_DELROUTE, Payload: route})
		}
	}
}

// StartDeletion deletes the pair whose host end has name and index, and returns once both ends have
// left their namespaces. The kernel then keeps a thread of the calling process for 15 to 50 ms, until it has
// freed them. A process cannot exit meanwhile, so only a long-running one gains. See journal/busy-host.md.
func StartDeletion(name string, index uint32) error {
	socket, err := rtnetlink.Open(make([]byte, rtnetlink.DatagramBytes))
	if err != nil {
		return err
	}
	// The caller may be in another network namespace, or may have replaced the pair since its request.
	hostEnd, err := getLink(socket, 0, name)
	if err != nil || hostEnd.index != index || decodeAlias(hostEnd.alias).Inode == 0 {
		socket.Close()
		return fmt.Errorf("no pair of ringlet-veth has the name %q and the index %d", name, index)
	}
	result := make(chan error, 1)
	go func() {
		defer socket.Close()
		result <- socket.Send(newRequest("delete the interface "+name, unix.RTM_DELLINK, 0, newLinkHeader(index, 0)))
	}()
	return waitForRemoval(index, result)
}

// waitForRemoval polls, because the kernel announces a deletion only after two further RCU grace periods.
func waitForRemoval(index uint32, result <-chan error) error {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return <-result
	}
	defer unix.Close(descriptor)
	for doublingCount := 0; len(result) == 0; doublingCount++ {
		// time.Sleep would round the delay up to a millisecond. An interruption only shortens it.
		delay := unix.NsecToTimespec(removalPolling.ComputeDelay(doublingCount / 4).Nanoseconds())
		_ = unix.Nanosleep(&delay, nil)
		// Unlike a netlink query, this takes no global lock.
		var query unix.Ifreq
		query.SetUint32(index)
		if errors.Is(unix.IoctlIfreq(descriptor, unix.SIOCGIFNAME, &query), unix.ENODEV) {
			return nil
		}
	}
	return <-result
}
