package plugin

import (
	"cmp"
	"context"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fastjson"

	"ringlet/internal/platform/hostport"
	"ringlet/internal/platform/veth"
	"ringlet/internal/runtime/cni"
)

// portmapRemovalTimeout limits the wait for the xtables lock. The daemon repeats a removal that has failed.
const portmapRemovalTimeout = time.Second

// publishedPort is an element of runtimeConfig.portMappings.
type publishedPort struct {
	protocol string
	// hostAddress is invalid if the port is published on every address of both families.
	hostAddress             netip.Addr
	hostPort, containerPort uint16
}

func (c *invocation) hasPublishedPorts() bool {
	elements, _ := getArray(c.config, "runtimeConfig", "portMappings") // ADD has refused another type.
	return len(elements) > 0
}

func (c *invocation) getPublishedPorts() ([]publishedPort, error) {
	elements, err := getArray(c.config, "runtimeConfig", "portMappings")
	ports := make([]publishedPort, len(elements))
	for index, element := range elements {
		if ports[index], err = parsePublishedPort(element); err != nil {
			return nil, newError(codeInvalidConfig, "runtimeConfig.portMappings[%d]: %v", index, err)
		}
	}
	return ports, err
}

func parsePublishedPort(element *fastjson.Value) (port publishedPort, err error) {
	if port.hostPort, err = getPortNumber(element, "hostPort"); err != nil {
		return port, err
	}
	if port.containerPort, err = getPortNumber(element, "containerPort"); err != nil {
		return port, err
	}
	protocol, err := getString(element, "protocol")
	if err != nil {
		return port, err
	}
	port.protocol = cmp.Or(strings.ToLower(protocol), "tcp")
	if hostport.GetProtocolNumber(port.protocol) == 0 {
		return port, newError(codeInvalidConfig, "protocol is %.100q, expected tcp, udp or sctp", protocol)
	}
	hostIP, err := getString(element, "hostIP")
	if err != nil || hostIP == "" {
		return port, err
	}
	address, err := netip.ParseAddr(hostIP)
	if err != nil || address.Zone() != "" {
		return port, newError(codeInvalidConfig, "hostIP is %.100q, expected an IP address", hostIP)
	}
	port.hostAddress = address.Unmap()
	return port, nil
}

func getPortNumber(element *fastjson.Value, key string) (uint16, error) {
	field, err := getField(element, fastjson.TypeNumber, key)
	if err != nil {
		return 0, err
	}
	if field == nil {
		return 0, newError(codeInvalidConfig, "%s is absent, expected an integer from 1 to 65535", key)
	}
	number := field.GetUint()
	if number == 0 || number > math.MaxUint16 {
		return 0, newError(codeInvalidConfig, "%s is %s, expected an integer from 1 to 65535", key, field)
	}
	return uint16(number), nil
}

// buildMappings returns a mapping of each of ports to each of addresses, unless its hostIP has the other family.
func buildMappings(ports []publishedPort, addresses []netip.Addr) (mappings []hostport.Mapping) {
	for _, address := range addresses {
		wildcard := netip.PrefixFrom(address, 0).Masked().Addr()
		for _, port := range ports {
			if hostAddress := cmp.Or(port.hostAddress, wildcard); hostAddress.Is4() == address.Is4() {
				mappings = append(mappings, hostport.Mapping{
					Protocol: port.protocol,
					Host:     netip.AddrPortFrom(hostAddress, port.hostPort), Container: netip.AddrPortFrom(address, port.containerPort),
				})
			}
		}
	}
	return mappings
}

// listConfiguredUDPEndpoints returns the host's side of the configuration's UDP ports, in both families.
func (c *invocation) listConfiguredUDPEndpoints() (endpoints []netip.AddrPort) {
	ports, _ := c.getPublishedPorts() // ADD has refused invalid ones.
	for _, mapping := range buildMappings(ports, []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()}) {
		if mapping.Protocol == "udp" {
			endpoints = append(endpoints, mapping.Host)
		}
	}
	return endpoints
}

// rejectDaemonPorts refuses a port that would divert the connections to the daemon.
func (d vethDriver) rejectDaemonPorts(ports []publishedPort) error {
	if len(ports) == 0 {
		return nil
	}
	reply, err := d.callDaemon("GET", cni.ListenersPath, "")
	for _, element := range reply.GetArray("listeners") {
		listener, _ := netip.ParseAddrPort(string(element.GetStringBytes()))
		if slices.ContainsFunc(ports, func(port publishedPort) bool { return port.divertsListener(listener) }) {
			return newError(codeInvalidConfig,
				"hostPort %d cannot be published, because the ringlet daemon listens on %s; choose another port", listener.Port(), listener)
		}
	}
	return err
}

func (p publishedPort) divertsListener(listener netip.AddrPort) bool {
	isWildcard := !p.hostAddress.IsValid() || p.hostAddress.IsUnspecified() || listener.Addr().IsUnspecified()
	return p.protocol == "tcp" && p.hostPort == listener.Port() && (isWildcard || p.hostAddress == listener.Addr().Unmap())
}

func (d vethDriver) getMappingOwner(pair *veth.Pair) hostport.Owner {
	return hostport.Owner{RuntimeDirectory: d.runtimeDirectory, HostInterface: pair.HostName}
}

// publishPorts also removes the mappings that an earlier ADD of the attachment has left.
func (d vethDriver) publishPorts(pair *veth.Pair, ports []publishedPort, addresses []netip.Addr) error {
	owner, mappings := d.getMappingOwner(pair), buildMappings(ports, addresses)
	if len(mappings) == 0 && !owner.HasRecord() {
		return nil
	}
	return d.setMappings(owner, mappings)
}

// checkPublishedPorts accepts the mappings of portmap, which served a container that another release or plugin attached.
func (d vethDriver) checkPublishedPorts(pair *veth.Pair, addresses []netip.Addr) error {
	ports, err := d.getPublishedPorts()
	owner, mappings := d.getMappingOwner(pair), buildMappings(ports, addresses)
	if err != nil || len(mappings) == 0 {
		return err
	}
	if err = owner.CheckMappings(mappings); err == nil {
		return nil
	}
	if destinations, _ := hostport.ListDestinations(); !owner.HasRecord() && hasCommonAddress(destinations, addresses) {
		return nil
	}
	return newError(codeCheckFailed, "the published ports of %s: %v", addresses, err)
}

// removePortmapMappings frees the host ports at once. The daemon would only before the addresses are reused.
func removePortmapMappings(addresses []netip.Addr) {
	ctx, cancel := context.WithTimeout(context.Background(), portmapRemovalTimeout)
	defer cancel()
	_ = hostport.RemovePortmapMappings(ctx, addresses) // See portmapRemovalTimeout.
}

func hasCommonAddress(left, right []netip.Addr) bool {
	return slices.ContainsFunc(left, func(address netip.Addr) bool { return slices.Contains(right, address) })
}
