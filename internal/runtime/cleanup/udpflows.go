package cleanup

import (
	"context"
	"errors"
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/hostport"
	"ringlet/internal/platform/netns"
	"ringlet/internal/platform/wakeup"
)

// changedPorts holds the UDP endpoints whose mapping has changed, and whose flows have not followed yet.
type changedPorts struct {
	mutex     sync.Mutex
	endpoints []netip.AddrPort
	wakeups   chan struct{}
}

// QueueUDPEndpoints runs hostport.DeleteStaleUDPFlows in the background, for
// a plugin in the network namespace with namespaceInode.
func (q *Queue) QueueUDPEndpoints(endpoints []netip.AddrPort, namespaceInode uint64) error {
	own, err := netns.Resolve("/proc/thread-self/ns/net")
	if err != nil || own.Inode != namespaceInode || !canAdministerNetwork() {
		return errors.New("the daemon cannot change the conntrack table of the caller's network namespace")
	}
	q.ports.mutex.Lock()
	defer q.ports.mutex.Unlock()
	q.ports.endpoints = append(q.ports.endpoints, endpoints...)
	wakeup.SendSignal(q.ports.wakeups)
	return nil
}

func canAdministerNetwork() bool {
	var capabilities [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0])
	return err == nil && capabilities[0].Effective&(1<<unix.CAP_NET_ADMIN) != 0
}

// runDeletions begins with every mapped endpoint, because an earlier daemon may have left some in its queue.
func (c *changedPorts) runDeletions(ctx context.Context) {
	hostport.DeleteStaleUDPFlows(hostport.ListUDPEndpoints())
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wakeups:
		}
		c.mutex.Lock()
		endpoints := c.endpoints
		c.endpoints = nil
		c.mutex.Unlock()
		hostport.DeleteStaleUDPFlows(endpoints)
	}
}
