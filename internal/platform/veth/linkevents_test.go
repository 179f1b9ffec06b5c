package veth

import (
	"strings"
	"testing"
	"time"

	"github.com/mdlayher/netlink"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

func TestOnlyAChangeAfterTheADDNeedsAnInspectionOfNeighbors(t *testing.T) {
	f := newFixture(t)
	events, err := netlink.Dial(unix.NETLINK_ROUTE, &netlink.Config{Groups: unix.RTMGRP_LINK})
	require.NoError(t, err)
	defer events.Close()
	filter, err := bpf.Assemble(BuildLinkFilter())
	require.NoError(t, err)
	require.NoError(t, events.SetBPF(filter))
	require.NoError(t, events.SetOption(netlink.ListenAllNSID, true))
	require.NoError(t, events.SetReadDeadline(time.Now().Add(time.Minute)))
	activations := Activations{}
	countMessages := func() (receivedCount, inspectedCount int) {
		// The loopback interface's message ends each sequence.
		f.runOnHost("ip link set lo down; ip link set lo up")
		for {
			messages, err := events.Receive()
			require.NoError(t, err)
			for _, message := range messages {
				if !parseLink(message.Data).isVeth {
					return receivedCount, inspectedCount
				}
				if receivedCount++; !activations.RecordMessage(message.Data) {
					inspectedCount++
				}
			}
		}
	}
	waitUntilOperational := func() {
		for deadline := time.Now().Add(time.Minute); !strings.Contains(f.runInContainer("ip link show eth0"), "state UP"); {
			require.True(t, time.Now().Before(deadline))
		}
	}

	f.attachPair(testAddresses)
	waitUntilOperational()
	receivedCount, inspectedCount := countMessages()
	require.LessOrEqual(t, receivedCount, 2)
	require.Zero(t, inspectedCount)

	for _, script := range []string{
		"ip link set eth0 address " + f.ContainerMAC.String(),
		"ip link set eth0 address 02:00:00:00:00:07",
		"ip link set eth0 down; ip link set eth0 address 02:00:00:00:00:08; ip link set eth0 up",
	} {
		f.runInContainer(script)
		waitUntilOperational()
		_, inspectedCount = countMessages()
		require.NotZero(t, inspectedCount, script)
	}

	require.True(t, f.detachPair())
	receivedCount, _ = countMessages()
	require.Zero(t, receivedCount)

	// This change can precede the message that the interface is operational.
	f.attachPair(testAddresses)
	sameMAC := newLinkHeader(f.hostEnd.peerIndex, 0).Add(unix.IFLA_ADDRESS, f.ContainerMAC[:])
	require.NoError(t, f.Namespace.Socket.Send(newRequest("set the MAC address", unix.RTM_SETLINK, 0, sameMAC)))
	_, inspectedCount = countMessages()
	require.NotZero(t, inspectedCount)
}
