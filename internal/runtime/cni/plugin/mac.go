package plugin

import (
	"encoding/hex"
	"strings"

	"ringlet/internal/platform/veth"
)

// macArgument is the key of CNI_ARGS by which Podman and Multus request a MAC address.
const macArgument = "MAC"

// getRequestedMAC returns the first of runtimeConfig.mac, args.cni.mac and MAC in CNI_ARGS, or the zero MAC.
func (c *invocation) getRequestedMAC() (veth.MAC, error) {
	for _, path := range [][]string{{"runtimeConfig", "mac"}, {"args", "cni", "mac"}} {
		value, err := getString(c.config, path...)
		if err != nil {
			return veth.MAC{}, err
		}
		if value != "" {
			return parseMAC(value, strings.Join(path, "."), codeInvalidConfig)
		}
	}
	if value := findArgument(c.getenv("CNI_ARGS"), macArgument); value != "" {
		return parseMAC(value, "MAC in CNI_ARGS", codeInvalidEnvironment)
	}
	return veth.MAC{}, nil
}

// parseMAC replaces net.ParseMAC, because linking package net slows every start of the plugin.
func parseMAC(value, source string, errorCode int) (mac veth.MAC, _ error) {
	const multicastBit = 1
	groups := strings.FieldsFunc(value, func(character rune) bool { return strings.ContainsRune(":-. ", character) })
	octets, err := hex.DecodeString(strings.Join(groups, ""))
	if err != nil || len(octets) != len(mac) || veth.MAC(octets) == (veth.MAC{}) || octets[0]&multicastBit != 0 {
		return mac, newError(errorCode, "%s is %.100q, expected a unicast MAC address such as 02:00:00:00:00:01", source, value)
	}
	return veth.MAC(octets), nil
}
