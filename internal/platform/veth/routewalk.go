package veth

import (
	"strconv"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
	"ringlet/internal/platform/sysctl"
)

// The kernel walks all IPv6 routes of the host, under its global lock, when an interface that has IPv6 gets
// its carrier, and when one that can transmit gets IPv6. That takes 0.4 ms for each 1,000 routes.
//
// Beside many routes, the host's end therefore gets its carrier with an MTU that is too small for IPv6. It
// gets its real MTU, and so IPv6, while no transmit queue has a queueing discipline. Only mq, which needs
// two queues, lets a queue lose its discipline without an event. A kernel that orders these steps
// differently makes the walk, and gives the same interface. See journal/busy-host.md.
const (
	// minAvoidedRouteCount is the number of routes whose walk takes longer than its avoidance.
	minAvoidedRouteCount = 2500
	// mtuWithoutIPv6 is one less than the minimum of IPv6.
	mtuWithoutIPv6 = 1279
	// A handle has the number of a discipline in its upper half, and that of one of its queues in the lower.
	rootParent                          = 0xffffffff
	rootHandle, firstQueue, secondQueue = 1 << 16, 1<<16 | 1, 1<<16 | 2
	firstChildHandle, secondChildHandle = 2 << 16, 3 << 16
)

// canAvoidRouteWalk reports whether a pair with mtu gains from activateEndsWithoutRouteWalk. That
// enables IPv6 before it can change a setting, so the default must ignore router advertisements.
func canAvoidRouteWalk(mtu uint32) bool {
	return mtu > mtuWithoutIPv6 && sysctl.CountIPv6Routes() >= minAvoidedRouteCount && sysctl.IsIPv6RouterByDefault()
}

// activateEndsWithoutRouteWalk is activateEnds for a host's end that has mtuWithoutIPv6 and two transmit queues.
func (p *Pair) activateEndsWithoutRouteWalk(mtu uint32) (err error) {
	if p.hostEnd, err = getLink(p.host, 0, p.HostName); err != nil {
		return err
	}
	index, peerIndex := p.hostEnd.index, p.hostEnd.peerIndex
	// Only a discipline with a handle can be deleted. The first queue keeps its own until the carrier is on.
	err = p.host.Send(
		newDisciplineAddition(index, rootParent, rootHandle, "mq"),
		newDisciplineAddition(index, firstQueue, firstChildHandle, "pfifo"),
		newDisciplineAddition(index, secondQueue, secondChildHandle, "pfifo"),
		newDisciplineDeletion(index, secondQueue),
		p.newAliasRequest(), newLinkUpRequest(index),
	)
	if err != nil {
		return err
	}
	if err := p.Namespace.Socket.Send(newNoLinkLocalRequest(peerIndex), newLinkUpRequest(peerIndex)); err != nil {
		return err
	}
	err = p.host.Send(
		newActivationRequest(index),
		newDisciplineDeletion(index, firstQueue),
		newRequest("set the MTU", unix.RTM_SETLINK, 0, newLinkHeader(index, 0).AddUint32(unix.IFLA_MTU, mtu)),
	)
	if err != nil {
		return err
	}
	if p.hostEnd, err = getLink(p.host, index, ""); err != nil {
		return err
	}
	if err := p.hostEnd.ignoreRouterAdvertisements(); err != nil {
		return err
	}
	// newNoLinkLocalRequest would raise NETDEV_CHANGE, because the interface is up.
	if err := p.writeIPv6Setting("addr_gen_mode", strconv.Itoa(addressGenerationNone)); err != nil {
		return err
	}
	// The kernel then gives the interface its default discipline.
	return p.host.Send(newDisciplineDeletion(index, rootParent))
}

// newDisciplineHeader returns a tcmsg.
func newDisciplineHeader(index, parent, handle uint32) rtnetlink.Attributes {
	return newPayload([4]byte{}, index, handle, parent, 0)
}

func newDisciplineAddition(index, parent, handle uint32, kind string) rtnetlink.Request {
	const kindAttribute = 1
	payload := newDisciplineHeader(index, parent, handle).AddString(kindAttribute, kind)
	return newRequest("add the queueing discipline "+kind, unix.RTM_NEWQDISC, createFlags, payload)
}

func newDisciplineDeletion(index, parent uint32) rtnetlink.Request {
	return newRequest("delete a queueing discipline", unix.RTM_DELQDISC, 0, newDisciplineHeader(index, parent, 0))
}
