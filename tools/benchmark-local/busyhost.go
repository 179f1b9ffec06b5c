package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"
)

const (
	busyMountCount = 3000
	// idleProcessScript starts 1,800 processes with higher PIDs than the next ones, as after a wraparound.
	idleProcessScript = `echo $(($(cat /proc/sys/kernel/pid_max) - 2500)) >/proc/sys/kernel/ns_last_pid
		for _ in $(seq 1800); do sleep 3600 >/dev/null 2>&1 & done
		echo 300 >/proc/sys/kernel/ns_last_pid`
)

// createBusyHost creates the mounts, the idle processes, and a namespace with a veth pair for each of addresses.
func createBusyHost(addresses []netip.Addr) error {
	err := errors.Join(unix.Mount("tmpfs", "/run", "tmpfs", 0, ""), os.Mkdir("/run/netns", 0o755), exec.Command("ip", "link", "set", "lo", "up").Run())
	for index := 0; index < busyMountCount && err == nil; index++ {
		path := fmt.Sprintf("/run/mounts/%064d", index)
		err = errors.Join(os.MkdirAll(path, 0o755), unix.Mount("tmpfs", path, "tmpfs", 0, ""))
	}
	for index := 0; index < len(addresses) && err == nil; index++ {
		err = runInNewNamespace(fmt.Sprint("/run/netns/idle", index), func() error {
			pair := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "eth0", NumTxQueues: 1, NumRxQueues: 1}, PeerName: fmt.Sprint("idle", index), PeerNamespace: netlink.NsPid(1)}
			return errors.Join(netlink.LinkAdd(pair), netlink.AddrAdd(pair, convertAddress(addresses[index])))
		})
	}
	return errors.Join(err, exec.Command("sh", "-ec", idleProcessScript).Run())
}

func convertAddress(address netip.Addr) *netlink.Addr {
	return &netlink.Addr{IPNet: netipx.AddrIPNet(address)}
}

// runInNewNamespace mounts a new network namespace at path, and runs action on a thread inside it.
func runInNewNamespace(path string, action func() error) error {
	original, err := os.Open("/proc/1/ns/net")
	if err != nil {
		return err
	}
	defer original.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err = errors.Join(os.WriteFile(path, nil, 0o600), unix.Unshare(unix.CLONE_NEWNET), unix.Mount("/proc/thread-self/ns/net", path, "", unix.MS_BIND, ""))
	if err == nil {
		err = action()
	}
	return errors.Join(err, unix.Setns(int(original.Fd()), unix.CLONE_NEWNET))
}
