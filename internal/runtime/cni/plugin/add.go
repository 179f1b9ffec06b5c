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
	staticAddress, err := c.getStaticAddress()
	if err != nil {
		return err
	}
	if err := c.setRoutes(result); err != nil {
		return err
	}
	if err := c.setDNS(result); err != nil {
		return err
	}
	allocation, err := c.allocateAddress(id, staticAddress)
	if err != nil {
		return err
	}
	return c.setAddress(result, allocation)
}

func (c *invocation) allocateAddress(id string, staticAddress netip.Addr) (*fastjson.Value, error) {
	lock, err := c.lockAttachment(id)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	// An earlier DEL must be applied first. It may be for this ID, or for the
	// previous holder of a static address.
	if pending := spool.Locate(c.runtimeDirectory); staticAddress.IsValid() || pending.Contains(id) {
		if err := c.notifyDaemon(); err != nil {
			return nil, err
		}
		if pending.Contains(id) {
			return nil, newError(codeTryAgainLater, "the daemon has not applied the earlier DEL of %q in %q", id, pending)
		}
	}
	return c.requestAllocation(id, staticAddress)
}

func (c *invocation) setAddress(result, allocation *fastjson.Value) error {
	prefix, err := decodePrefix(allocation)
	if err != nil {
		return err
	}
	address := c.arena.NewObject()
	if c.isVersionBefore("0.3.0") {
		address.Set("ip", c.arena.NewString(prefix.String()))
		address.Set("gateway", allocation.Get("gateway"))
		if routes := result.Get("routes"); routes != nil {
			address.Set("routes", routes)
			result.Del("routes")
		}
		result.Set("ip4", address)
		return nil
	}
	if c.isVersionBefore("1.0.0") {
		address.Set("version", c.arena.NewString("4"))
	}
	address.Set("address", c.arena.NewString(prefix.String()))
	address.Set("gateway", allocation.Get("gateway"))
	addresses := c.arena.NewArray()
	addresses.SetArrayItem(0, address)
	result.Set("ips", addresses)
	return nil
}

// decodePrefix returns the address and prefix length of an allocation of the API.
func decodePrefix(allocation *fastjson.Value) (netip.Prefix, error) {
	address, err := netip.ParseAddr(string(allocation.GetStringBytes("address")))
	prefix := netip.PrefixFrom(address, allocation.GetInt("prefix_length"))
	if err != nil || prefix.Bits() <= 0 {
		return prefix, newError(codeDecodingFailure, "the daemon's reply %.200s has no valid address and prefix_length", allocation)
	}
	return prefix, nil
}
