package netns

import (
	"bytes"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// tunKind is the kind of tun and tap interfaces.
const tunKind = "tun"

// tapWatch saves the dump of links while the caller's namespace has no interface of tunKind. That dump takes
// the kernel's RTNL mutex, which all namespaces share, so it waits for every change of any interface.
type tapWatch struct {
	linkEvents *subscription
	// hasNoTun means that the namespace had no interface of tunKind when linkEvents was last drained.
	hasNoTun bool
}

// listTunLinks returns the interfaces of tunKind in the result of dumpLinks, which it calls only if there may be one.
func (w *tapWatch) listTunLinks(buffer []byte, dumpLinks func() ([]link, error)) ([]link, error) {
	if w.linkEvents == nil {
		if hasOnlyLoopback() {
			return nil, nil
		}
		// Without the subscription, each call dumps the links.
		w.linkEvents, _ = subscribeToGroups(unix.RTMGRP_LINK, false)
	}
	isComplete := w.linkEvents.drainEvents(buffer, func(_ peerID, message syscall.NetlinkMessage) {
		w.hasNoTun = w.hasNoTun && parseLinkMessage(message.Data).kind != tunKind
	})
	if w.hasNoTun && isComplete {
		return nil, nil
	}
	links, err := dumpLinks()
	links = slices.DeleteFunc(links, func(candidate link) bool { return candidate.kind != tunKind })
	// A dump that a change has interrupted may have skipped an interface.
	hasChanged := false
	isComplete = w.linkEvents.drainEvents(buffer, func(peerID, syscall.NetlinkMessage) { hasChanged = true })
	w.hasNoTun = len(links) == 0 && err == nil && isComplete && !hasChanged
	return links, err
}

// hasOnlyLoopback takes no mutex. It saves the subscription and the first dump of a testbed's daemons, which share one kernel.
func hasOnlyLoopback() bool {
	const headerLineCount = 2
	table, err := os.ReadFile("/proc/thread-self/net/dev")
	return err == nil && bytes.Count(table, []byte("\n")) == headerLineCount+1
}
