// Package ipaddress parses an address as a person or a listing writes it.
//
// The CNI plugins link it, so it imports nothing that is slow to initialize.
package ipaddress

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
)

// ErrNetwork is the error of Parse for a whole network.
var ErrNetwork = errors.New("is a network, not one address")

// Parse ignores a prefix length, which `ip address` and CNI results include, unless text names a whole network.
func Parse(text string) (netip.Addr, error) {
	text = strings.TrimSpace(text)
	if prefix, err := netip.ParsePrefix(text); err == nil && !prefix.IsSingleIP() && prefix == prefix.Masked() {
		return netip.Addr{}, fmt.Errorf("%s %w; to keep it from containers, run `ringlet reserve %[1]s`", text, ErrNetwork)
	}
	return ParseIgnoringPrefix(text)
}

// ParseIgnoringPrefix reads the form IP[/PREFIX] of the CNI conventions, in which the prefix length never makes IP a network.
func ParseIgnoringPrefix(text string) (netip.Addr, error) {
	text = strings.TrimSpace(text)
	if prefix, err := netip.ParsePrefix(text); err == nil {
		return prefix.Addr().Unmap(), nil
	}
	address, err := netip.ParseAddr(text)
	if err != nil {
		return address, fmt.Errorf("%.100q is not an IP address such as 10.32.0.9", text)
	}
	return address.Unmap(), nil
}
