package plugin

import (
	"net/netip"

	"github.com/valyala/fastjson"
)

// setRoutes validates ipam.routes and copies them to result.
func (c *invocation) setRoutes(result *fastjson.Value) error {
	configured, err := getArray(c.config, "ipam", "routes")
	if err != nil || len(configured) == 0 {
		return err
	}
	routes := c.arena.NewArray()
	for index, value := range configured {
		route, err := c.encodeRoute(value)
		if err != nil {
			return newError(getErrorCode(err), "ipam.routes[%d]: %v", index, err)
		}
		routes.SetArrayItem(index, route)
	}
	result.Set("routes", routes)
	return nil
}

func (c *invocation) encodeRoute(configured *fastjson.Value) (*fastjson.Value, error) {
	route := c.arena.NewObject()
	destination, err := getString(configured, "dst")
	if err != nil {
		return nil, err
	}
	if prefix, err := netip.ParsePrefix(destination); err != nil || !prefix.Addr().Is4() {
		return nil, newError(codeInvalidConfig, "dst is %q, expected an IPv4 CIDR", destination)
	}
	route.Set("dst", c.arena.NewString(destination))
	gateway, err := getString(configured, "gw")
	if err != nil {
		return nil, err
	}
	if gateway != "" {
		if address, err := netip.ParseAddr(gateway); err != nil || !address.Is4() {
			return nil, newError(codeInvalidConfig, "gw is %q, expected an IPv4 address", gateway)
		}
		route.Set("gw", c.arena.NewString(gateway))
	}
	numericKeys := []string{"mtu", "advmss", "priority", "table", "scope"}
	for _, key := range numericKeys {
		number := findMember(configured, key)
		if number == nil {
			continue
		}
		if _, err := number.Uint(); err != nil {
			return nil, newError(codeInvalidConfig, "%s is %s, expected a non-negative integer", key, number)
		}
		route.Set(key, number)
	}
	return route, rejectUnknownFields(configured, "a route", append(numericKeys, "dst", "gw")...)
}
