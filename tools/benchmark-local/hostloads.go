package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/conntrack"
)

// floorPortScript creates the map to which floor-plugin adds a published port.
const floorPortScript = `nft 'table ip floor {
	map ports { type inet_service : ipv4_addr . inet_service; }
	chain prerouting { type nat hook prerouting priority dstnat; fib daddr type local dnat ip to tcp dport map @ports; }
	chain output { type nat hook output priority -100; fib daddr type local dnat ip to tcp dport map @ports; }
}'`

func runScript(script string) error {
	output, err := exec.Command("sh", "-ec", script).CombinedOutput()
	if err != nil {
		return fmt.Errorf("run %q: %w: %s", script, err, output)
	}
	return nil
}

func (f *fixture) enableIPv6() error {
	return runScript(fmt.Sprintf("%q block enable-ipv6 fd00:32::/64 --config /dev/null", filepath.Join(f.buildDirectories[0], "ringlet")))
}

// createFlows tracks count UDP flows on the loopback interface of this network namespace.
func createFlows(count int) error {
	err := runScript(`nft 'table ip flows { chain output { type filter hook output priority 0; ct state new; }; }'
		echo 3600 >/proc/sys/net/netfilter/nf_conntrack_udp_timeout`)
	if err != nil {
		return err
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	err = unix.Bind(socket, &unix.SockaddrInet4{Port: 9})
	for index := 0; index < count && err == nil; index++ {
		address := [4]byte{127, byte(1 + index>>16), byte(index >> 8), byte(index)}
		err = unix.Sendto(socket, []byte{0}, 0, &unix.SockaddrInet4{Port: 9, Addr: address})
	}
	if trackedCount := conntrack.CountFlows(); err == nil && trackedCount < count {
		return fmt.Errorf("the conntrack table has %d entries, expected %d; raise nf_conntrack_max", trackedCount, count)
	}
	return err
}

// createFleetRoutes adds count routes of each family, through 1,800 gateways, in scattered order.
func createFleetRoutes(count int) error {
	var batch strings.Builder
	batch.WriteString("address add 198.18.0.2/16 dev uplink\n")
	for step := range count {
		index := step * 7919 % count
		offset, peer := index*8, 256+index%1800
		fmt.Fprintf(&batch, "route add 10.%d.%d.%d/29 via 198.18.%d.%d dev uplink proto bgp\n",
			128+offset>>16, byte(offset>>8), byte(offset), peer>>8, byte(peer))
		fmt.Fprintf(&batch, "route add fd00:80::%x:%x/125 via fe80::82:0:%x dev uplink proto bgp\n", offset>>16, uint16(offset), peer)
	}
	if err := os.WriteFile("/run/routes.batch", []byte(batch.String()), 0o600); err != nil {
		return err
	}
	return runScript("ip -batch /run/routes.batch")
}

// saturateCores runs two busy loops for each core, with the weight of every other process.
func (f *fixture) saturateCores(wrapper []string) error {
	arguments := append(wrapper, "sh", "-c", "while :; do :; done")
	for range 2 * runtime.NumCPU() {
		if _, err := f.startProcess(arguments[0], arguments[1:]...); err != nil {
			return err
		}
	}
	return nil
}
