// Package sysctl reads and writes the network settings of the caller's namespace.
//
// The CNI plugins link it, so it avoids os.OpenFile, which starts the Go runtime's poller.
package sysctl

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	rootDirectory  = "/proc/sys/net/"
	ipv4Forwarding = "ipv4/ip_forward"
	ipv6Forwarding = "ipv6/conf/all/forwarding"
)

// ContainerInterfacePrefixes begin the names of the host's ends of containers: those of Ringlet and the standard plugins, of Calico, and of Cilium.
var ContainerInterfacePrefixes = []string{"veth", "cali", "lxc"}

// LXCBridgePrefix is the exception to ContainerInterfacePrefixes. Cilium's hexadecimal suffixes cannot match it.
const LXCBridgePrefix = "lxcbr"

func isContainerInterface(name string) bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
	return slices.ContainsFunc(ContainerInterfacePrefixes, hasPrefix) && !hasPrefix(LXCBridgePrefix)
}

// readValue returns the integer setting at the path name below /proc/sys/net, or "" if it is unreadable.
func readValue(name string) string {
	var buffer [16]byte
	return readFilePrefix(rootDirectory+name, buffer[:])
}

// readFilePrefix returns the trimmed result of one read into buffer, or "" after an error.
func readFilePrefix(path string, buffer []byte) string {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(descriptor)
	count, _ := unix.Read(descriptor, buffer)
	return strings.TrimSpace(string(buffer[:max(count, 0)]))
}

// WriteValue changes the setting at the path name below /proc/sys/net.
func WriteValue(name, value string) error {
	descriptor, err := unix.Open(rootDirectory+name, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		_, err = unix.Write(descriptor, []byte(value))
		_ = unix.Close(descriptor)
	}
	if err != nil {
		return &fs.PathError{Op: "write " + value + " to", Path: rootDirectory + name, Err: err}
	}
	return nil
}

// IsIPv6Enabled reports whether a new interface can have an IPv6 address.
func IsIPv6Enabled() bool { return readValue("ipv6/conf/default/disable_ipv6") == "0" }

// IsIPv6RouterByDefault reports whether a new interface forwards IPv6, and ignores router advertisements.
func IsIPv6RouterByDefault() bool {
	return IsIPv6Enabled() && readValue("ipv6/conf/default/forwarding") == "1" && readValue("ipv6/conf/default/accept_ra") != "2"
}

// CountIPv6Routes returns the number of routes in all tables, or 0 on a kernel without IPv6.
func CountIPv6Routes() int {
	const routeColumn = 3
	var buffer [128]byte
	fields := strings.Fields(readFilePrefix("/proc/thread-self/net/rt6_stats", buffer[:]))
	if len(fields) <= routeColumn {
		return 0
	}
	count, _ := strconv.ParseUint(fields[routeColumn], 16, 31) // An unknown format counts as 0.
	return int(count)
}

// EnableIPv4Forwarding writes nothing if forwarding is enabled.
func EnableIPv4Forwarding() error {
	if readValue(ipv4Forwarding) == "1" {
		return nil
	}
	return WriteValue(ipv4Forwarding, "1")
}

// ReadIPv4Setting returns the setting of the interface name, or "" if there is no such interface.
func ReadIPv4Setting(name, setting string) string {
	return readValue("ipv4/conf/" + name + "/" + setting)
}

// WriteIPv4Setting changes the setting of the interface name. It succeeds if that interface is gone.
func WriteIPv4Setting(name, setting, value string) error {
	if err := WriteValue("ipv4/conf/"+name+"/"+setting, value); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ListInterfaces returns the interfaces, and possibly "default" and "all", whose IPv4 setting has one of values.
func ListInterfaces(setting string, values ...string) (names []string) {
	interfaces, _ := os.ReadDir(rootDirectory + "ipv4/conf") // EnableIPv4Forwarding reports a missing /proc.
	for _, entry := range interfaces {
		if slices.Contains(values, ReadIPv4Setting(entry.Name(), setting)) {
			names = append(names, entry.Name())
		}
	}
	return names
}

// EnableIPv6Forwarding writes nothing if forwarding is enabled. Forwarding makes an interface
// with accept_ra=1 drop its advertised default route, so those interfaces get accept_ra=2 first.
func EnableIPv6Forwarding() error {
	if readValue(ipv6Forwarding) == "1" {
		return nil
	}
	for _, directory := range listDefaultAdvertisementSettings() {
		value := "2"
		if readValue(directory+"/forwarding") != "0" {
			// The interface already ignores advertisements, which KeepRouterAdvertisements must not change.
			value = "0"
		}
		_ = WriteValue(directory+"/accept_ra", value) // The interface may be gone.
	}
	return WriteValue(ipv6Forwarding, "1")
}

// KeepRouterAdvertisements gives accept_ra=2 to the interfaces that were created after EnableIPv6Forwarding. It
// writes nothing if another program has enabled forwarding, and so has ended advertisements on purpose. The
// setting of the loopback interface, which has no other effect, distinguishes the two cases.
func KeepRouterAdvertisements() {
	if readValue("ipv6/conf/lo/accept_ra") != "2" {
		return
	}
	for _, directory := range listDefaultAdvertisementSettings() {
		_ = WriteValue(directory+"/accept_ra", "2") // The interface may be gone.
	}
}

// listDefaultAdvertisementSettings returns the directory of each interface that has accept_ra=1 and may be an uplink.
func listDefaultAdvertisementSettings() (directories []string) {
	interfaces, _ := os.ReadDir(rootDirectory + "ipv6/conf") // The write of ipv6Forwarding reports a missing /proc.
	uplinks := listDefaultRouteInterfaces()
	for _, entry := range interfaces {
		name := entry.Name()
		// No container may become the host's router.
		mayBeUplink := name != "all" && name != "default" && (!isContainerInterface(name) || slices.Contains(uplinks, name))
		if mayBeUplink && readValue("ipv6/conf/"+name+"/accept_ra") == "1" {
			directories = append(directories, "ipv6/conf/"+name)
		}
	}
	return directories
}

// listDefaultRouteInterfaces reads only IPv4 routes, which no container can advertise.
func listDefaultRouteInterfaces() (names []string) {
	// The kernel sorts the routes by destination, so the default ones are on the first page.
	for route := range strings.Lines(readFilePrefix("/proc/thread-self/net/route", make([]byte, 4096))) {
		const maskColumn = 7
		if fields := strings.Fields(route); len(fields) > maskColumn && fields[maskColumn] == "00000000" {
			names = append(names, fields[0])
		}
	}
	return names
}
