package probe

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"

	"golang.org/x/sys/unix"

	"ringlet/internal/api"
	"ringlet/internal/platform/veth"
	"ringlet/internal/protocol/audit"
)

const interfaceName = "eth0"

// container is a network namespace with one UDP socket. A parked thread gives the
// namespace a path, by which the daemon's scans find it. It ends with the daemon.
type container struct {
	audit.ProbeContainer
	namespacePath string
	// hostSocket is in the host's namespace.
	socket, hostSocket *net.UDPConn
	// calls runs functions on the parked thread. Closing it ends that thread.
	calls chan func()
	// pair is nil until attach.
	pair *veth.Pair
	// replies receives the token of each reply.
	replies chan uint64
}

func createContainer() (*container, error) {
	hostSocket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	c := &container{hostSocket: hostSocket, calls: make(chan func()), replies: make(chan uint64, 16*audit.MaxProbeTargetCount)}
	go c.serveCalls(make(chan struct{}))
	err = c.runOnThread(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			c.namespacePath = fmt.Sprintf("/proc/%d/task/%d/ns/net", unix.Getpid(), unix.Gettid())
			c.socket, err = net.ListenUDP("udp", nil)
		}
		return err
	})
	if err != nil {
		close(c.calls)
		return nil, errors.Join(err, hostSocket.Close())
	}
	c.Port = uint16(c.socket.LocalAddr().(*net.UDPAddr).Port)
	go c.receivePackets(c.socket)
	go c.receivePackets(c.hostSocket)
	return c, nil
}

// serveCalls closes started once it has a thread. It avoids the main thread, whose namespace is that of /proc/self.
func (c *container) serveCalls(started chan struct{}) {
	runtime.LockOSThread() // The thread ends with the goroutine, unless it is unlocked.
	if unix.Gettid() == unix.Getpid() {
		go c.serveCalls(started)
		<-started
		runtime.UnlockOSThread()
		return
	}
	close(started)
	for call := range c.calls {
		call()
	}
}

func (c *container) runOnThread(call func() error) error {
	result := make(chan error)
	c.calls <- func() { result <- call() }
	return <-result
}

// attach gives the container the addresses of allocation. An mtu of 0 selects the default of ringlet-veth.
func (c *container) attach(allocation api.Allocation, mtu int) (err error) {
	if c.pair, err = veth.Open(AllocationID, c.namespacePath, interfaceName); err != nil {
		return err
	}
	if c.pair.Namespace == nil {
		return fmt.Errorf("the network namespace %s is not visible", c.namespacePath)
	}
	if err := c.pair.Create(uint32(mtu)); err != nil {
		return err
	}
	c.Addresses = []netip.Addr{allocation.Address}
	if allocation.IPv6Address.IsValid() && c.pair.CanUseIPv6() {
		c.Addresses = append(c.Addresses, allocation.IPv6Address)
	}
	var routes []veth.Route
	for _, address := range c.Addresses {
		routes = append(routes, veth.Route{Destination: netip.PrefixFrom(address, 0).Masked()})
	}
	return errors.Join(c.pair.Configure(c.Addresses, routes), c.forbidFragments(), c.runOnThread(func() error {
		link, err := net.InterfaceByName(interfaceName)
		if err == nil {
			c.MTU = link.MTU
		}
		return err
	}))
}

// forbidFragments also ignores a path MTU that the kernel has learned, which would hide the fault.
func (c *container) forbidFragments() error {
	raw, err := c.socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
		if len(c.Addresses) > 1 {
			err = errors.Join(
				err,
				unix.SetsockoptInt(
					int(descriptor),
					unix.IPPROTO_IPV6,
					unix.IPV6_MTU_DISCOVER,
					unix.IPV6_PMTUDISC_PROBE,
				),
			)
		}
	})
	return errors.Join(controlErr, err)
}

func (c *container) remove() (err error) {
	if c.pair != nil {
		_, err = c.pair.Delete()
		c.pair.Close()
	}
	close(c.calls)
	return errors.Join(err, c.socket.Close(), c.hostSocket.Close())
}
