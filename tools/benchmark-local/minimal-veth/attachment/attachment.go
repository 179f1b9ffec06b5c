// Package attachment makes the netlink calls of ringlet-veth, with addresses that need no daemon.
package attachment

import (
	"net/netip"

	"ringlet/internal/platform/veth"
)

// CreatePair connects the network namespace at path, and gives it the addresses in addressTexts.
func CreatePair(path string, addressTexts []string) error {
	var addresses []netip.Addr
	var routes []veth.Route
	for _, text := range addressTexts {
		address, err := netip.ParseAddr(text)
		if err != nil {
			return err
		}
		addresses = append(addresses, address)
		routes = append(routes, veth.Route{Destination: netip.PrefixFrom(address, 0)}, veth.Route{Destination: netip.PrefixFrom(address, 16)})
	}
	pair, err := veth.Open(path, path, "eth0")
	if err != nil {
		return err
	}
	defer pair.Close()
	if err := pair.Create(0); err != nil {
		return err
	}
	return pair.Configure(addresses, routes)
}

// DeletePair undoes CreatePair.
func DeletePair(path string) error {
	pair, err := veth.Open(path, path, "eth0")
	if err == nil {
		_, err = pair.Detach(nil)
		pair.Close()
	}
	return err
}
