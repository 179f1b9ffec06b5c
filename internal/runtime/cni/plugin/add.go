package plugin

import (
	"net/netip"

	"github.com/valyala/fastjson"

	"ringlet/internal/runtime/cni/spool"
)

// addAttachment answers ADD in result. It validates all input before it allocates.
func (c *invocation) addAttachment(result *fastjson.Value) error {
	id, err := c.getAllocationID()
	if err != nil {
		return err
	}
	if c.getenv("CNI_NETNS") == "" {
		return newError(codeInvalidEnvironment, "CNI_NETNS is empty, expected the path of a network namespace")
	}
	if err := rejectUnknownFields(findMember(c.config, "ipam"), "ipam", "type", "runtimeDir", "routes", "dns", "resolvConf"); err != nil {
		return err
	}
	requested, err := c.getStaticAddresses()
	if err != nil {
		return err
	}
	routes, err := c.getRoutes()
	if err != nil {
		return err
	}
	if err := c.setDNS(result); err != nil {
		return err
	}
	allocation, err := c.allocateAddress(id, requested)
	if err != nil {
		return err
	}
	return c.setAddresses(result, allocation, routes)
}

func (c *invocation) allocateAddress(id string, requested staticAddresses) (*fastjson.Value, error) {
	lock, err := c.lockAttachment(id)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	// An earlier DEL must be applied first. It may be for this ID, or for the
	// previous holder of a static address.
	if pending := spool.Locate(c.runtimeDirectory); requested != (staticAddresses{}) || pending.Contains(id) {
		if err := c.notifyDaemon(); err != nil {
			return nil, err
		}
		if pending.Contains(id) {
			return nil, newError(codeTryAgainLater, "the daemon has not applied the earlier DEL of %q in %q", id, pending)
		}
	}
	return c.requestAllocation(id, requested)
}

// family names the fields of one address family.
type family struct {
	// keyPrefix starts its keys in an allocation of the API.
	keyPrefix, version string
}

var families = [...]family{{"", "4"}, {"ipv6_", "6"}}

// assignment is one address of an allocation.
type assignment struct {
	netip.Prefix
	version string
	gateway *fastjson.Value
}

func (c *invocation) setAddresses(result, allocation *fastjson.Value, configured []route) error {
	assignments, err := decodeAssignments(allocation)
	if err != nil {
		return err
	}
	var addresses, allRoutes []*fastjson.Value
	for _, assigned := range assignments {
		address, routes := c.arena.NewObject(), c.selectRoutes(configured, assigned)
		if c.isVersionBefore("0.3.0") {
			address.Set("ip", c.arena.NewString(assigned.String()))
			address.Set("gateway", assigned.gateway)
			c.setArray(address, "routes", routes)
			result.Set("ip"+assigned.version, address)
			continue
		}
		if c.isVersionBefore("1.0.0") {
			address.Set("version", c.arena.NewString(assigned.version))
		}
		address.Set("address", c.arena.NewString(assigned.String()))
		address.Set("gateway", assigned.gateway)
		addresses, allRoutes = append(addresses, address), append(allRoutes, routes...)
	}
	c.setArray(result, "routes", allRoutes)
	c.setArray(result, "ips", addresses)
	return nil
}

// decodeAssignments returns the IPv4 address of an allocation of the API, and any IPv6 address.
func decodeAssignments(allocation *fastjson.Value) (assignments []assignment, _ error) {
	for index, fields := range families {
		text := allocation.GetStringBytes(fields.keyPrefix + "address")
		if text == nil && index > 0 {
			break
		}
		address, err := netip.ParseAddr(string(text))
		prefix := netip.PrefixFrom(address, allocation.GetInt(fields.keyPrefix+"prefix_length"))
		if err != nil || prefix.Bits() <= 0 {
			return nil, newError(codeDecodingFailure, "the daemon's reply %.200s has no valid %saddress and %[2]sprefix_length", allocation, fields.keyPrefix)
		}
		assignments = append(assignments, assignment{prefix, fields.version, allocation.Get(fields.keyPrefix + "gateway")})
	}
	return assignments, nil
}
