// Package neighbors keeps the neighbor entries of ringlet-veth's pairs correct while their containers change the interface.
package neighbors

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"ringlet/internal/platform/rtnetlink"
	"ringlet/internal/platform/veth"
)

const (
	// linkEventBufferBytes holds the messages of a few hundred starts.
	linkEventBufferBytes = 2 << 20
	// linkOverflowDelay spaces the inspections of all pairs while messages are being lost.
	linkOverflowDelay = time.Second
)

// FollowContainerLinks repairs each pair whose container's end changes, until ctx is done.
func FollowContainerLinks(ctx context.Context, logger *slog.Logger) {
	failureLog := rate.Sometimes{Interval: time.Hour}
	logFailure := func(err error) {
		if err != nil && ctx.Err() == nil {
			failureLog.Do(func() { logger.Warn("cannot follow the MAC addresses of containers", "error", err) })
		}
	}
	logFailure(watchContainerLinks(ctx, logFailure))
}

func watchContainerLinks(ctx context.Context, logFailure func(error)) error {
	host, err := rtnetlink.Open(make([]byte, rtnetlink.DatagramBytes))
	if err != nil {
		return err
	}
	defer host.Close()
	events, err := netlink.Dial(unix.NETLINK_ROUTE, &netlink.Config{Groups: unix.RTMGRP_LINK})
	if err != nil {
		return err
	}
	defer events.Close()
	defer context.AfterFunc(ctx, func() { _ = events.SetReadDeadline(time.Now()) })()
	filter, err := bpf.Assemble(veth.BuildLinkFilter())
	if err != nil {
		return err
	}
	if err := errors.Join(events.SetBPF(filter), events.SetOption(netlink.ListenAllNSID, true), events.SetReadBuffer(linkEventBufferBytes)); err != nil {
		return err
	}
	logFailure(veth.RepairAllPairs(host))
	activations := veth.Activations{}
	for ctx.Err() == nil {
		messages, err := events.Receive()
		if errors.Is(err, unix.ENOBUFS) {
			// The kernel reports no further loss until the queue has been empty.
			for _ = events.SetReadDeadline(time.Now().Add(linkOverflowDelay)); err == nil || errors.Is(err, unix.ENOBUFS); {
				_, err = events.Receive()
			}
			_ = events.SetReadDeadline(time.Time{})
			clear(activations)
			logFailure(veth.RepairAllPairs(host))
		} else if err != nil {
			return err
		}
		for _, message := range messages {
			if message.Header.Type == unix.RTM_NEWLINK && !activations.RecordMessage(message.Data) {
				logFailure(veth.FollowMACChange(host, message.Data))
			}
		}
	}
	return nil
}
