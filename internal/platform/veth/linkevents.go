package veth

import (
	"encoding/binary"
	"math"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

const (
	// operationalStateUp is IF_OPER_UP of linux/if.h.
	operationalStateUp = 6
	// maxActivationCount limits the entries of interfaces that were deleted before they became operational.
	maxActivationCount = 1024
)

// BuildLinkFilter returns a socket filter that drops the link messages that
// FollowMACChange ignores: those of an interface that is down, or is a pair's host end.
func BuildLinkFilter() []bpf.Instruction {
	const flagsOffset, comparedAliasBytes = unix.NLMSG_HDRLEN + 8, 12
	accept, drop := bpf.RetConstant{Val: math.MaxUint32}, bpf.RetConstant{}
	upFlag := binary.BigEndian.Uint32(binary.NativeEndian.AppendUint32(nil, unix.IFF_UP))
	filter := []bpf.Instruction{
		bpf.LoadAbsolute{Off: flagsOffset, Size: 4},
		bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: upFlag, SkipTrue: 1},
		drop,
		bpf.LoadConstant{Dst: bpf.RegA, Val: unix.NLMSG_HDRLEN + unix.SizeofIfInfomsg},
		bpf.LoadConstant{Dst: bpf.RegX, Val: unix.IFLA_IFALIAS},
		bpf.LoadExtension{Num: bpf.ExtNetlinkAttr},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, SkipTrue: 1},
		accept,
		bpf.TAX{},
	}
	for offset := uint32(0); offset < comparedAliasBytes; offset += 4 {
		filter = append(filter, bpf.LoadIndirect{Off: unix.SizeofRtAttr + offset, Size: 4},
			bpf.JumpIf{Cond: bpf.JumpEqual, Val: binary.BigEndian.Uint32([]byte(aliasFormat[offset:])), SkipTrue: 1}, accept)
	}
	return append(filter, drop)
}

// Activations holds the interfaces that have been set up for the first time, and are not yet operational.
// Clear it after a loss of messages.
type Activations map[activation]bool

type activation struct {
	index, peerIndex uint32
	mac              MAC
}

// RecordMessage reports whether linkMessage is one of the two that every ADD causes for the container's end:
// it is up, and it is operational. They need no FollowMACChange, which walks the neighbor entries of all
// namespaces. A change of the MAC address, even to the current one, always has a message of its own.
func (a Activations) RecordMessage(linkMessage rtnetlink.Attributes) (isActivation bool) {
	announced, attributes := parseLink(linkMessage), linkMessage[unix.SizeofIfInfomsg:]
	key := activation{announced.index, announced.peerIndex, announced.mac}
	state := attributes.Find(unix.IFLA_OPERSTATE)
	isOperational := len(state) > 0 && state[0] == operationalStateUp
	if changedFlags := linkMessage.GetUint32(3); changedFlags&unix.IFF_UP != 0 && attributes.FindUint32(unix.IFLA_CARRIER_UP_COUNT) == 1 {
		if len(a) >= maxActivationCount {
			clear(a)
		}
		if !isOperational {
			a[key] = true
		}
		return true
	}
	isActivation = a[key] && isOperational && attributes.FindUint32(unix.IFLA_CARRIER_UP_COUNT) == 1
	delete(a, key)
	return isActivation
}
