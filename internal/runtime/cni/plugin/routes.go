package plugin

import (
	"math"
	"net/netip"

	"github.com/valyala/fastjson"

	"ringlet/internal/platform/veth"
)

// route is one valid entry of the setting routes.
type route struct {
	veth.Route
	gateway netip.Addr
	encoded *fastjson.Value
}

var defaultIPv6Route = netip.PrefixFrom(netip.IPv6Unspecified(), 0)

// allocatedIPv6PrefixLength is that of a prefix which holds every address that the cluster
// allocates, and is longer than any IPv6 prefix of a cluster.
const allocatedIPv6PrefixLength = 97

func (c *invocation) getRoutes() ([]route, error) {
	configured, err := getArray(c.config, c.locateSetting("routes")...)
	routes := make([]route, len(configured))
	for index, value := range configured {
		if routes[index], err = c.parseRoute(value); err != nil {
			return nil, newError(getErrorCode(err), "%s[%d]: %v", c.formatSetting("routes"), index, err)
		}
	}
	return routes, err
}

// selectRoutes returns the routes of the family of assigned, so that a configuration
// can list IPv6 routes before the cluster has an IPv6 prefix.
func (c *invocation) selectRoutes(configured []route, assigned assignment) (routes []*fastjson.Value) {
	var defaultRoute *fastjson.Value
	for _, candidate := range configured {
		if candidate.Destination.Addr().Is4() == assigned.Addr().Is4() {
			routes = append(routes, candidate.encoded)
		}
		if candidate.Destination == defaultIPv6Route {
			defaultRoute = candidate.encoded
		}
	}
	isDefaultGateway := findMember(c.config, "isDefaultGateway").GetBool()
	isGateway := isDefaultGateway || findMember(c.config, "isGateway").GetBool()
	if assigned.Addr().Is4() || !isGateway {
		return routes
	}
	// A container on a host's own bridge takes its prefix to be on the link, and IPv6 has no
	// proxy ARP, so other hosts' containers need a route. The kernel refuses any later route
	// through the gateway, so the bridge plugin must have no default route left to add.
	if isDefaultGateway && defaultRoute == nil {
		defaultRoute = c.encodeRoute(defaultIPv6Route)
		routes = append(routes, defaultRoute)
	}
	if isDefaultGateway && !defaultRoute.Exists("gw") {
		defaultRoute.Set("gw", assigned.gateway)
	}
	clusterRoute := c.encodeRoute(netip.PrefixFrom(assigned.Addr(), allocatedIPv6PrefixLength).Masked())
	clusterRoute.Set("gw", assigned.gateway) // The bridge plugin's CHECK compares it.
	return append(routes, clusterRoute)
}

func (c *invocation) encodeRoute(destination netip.Prefix) *fastjson.Value {
	encoded := c.arena.NewObject()
	encoded.Set("dst", c.arena.NewString(destination.String()))
	return encoded
}

func (c *invocation) parseRoute(configured *fastjson.Value) (parsed route, _ error) {
	destination, err := getString(configured, "dst")
	if err != nil {
		return parsed, err
	}
	if parsed.Destination, err = netip.ParsePrefix(destination); err != nil {
		return parsed, newError(codeInvalidConfig, "dst is %q, expected a CIDR", destination)
	}
	parsed.encoded = c.encodeRoute(parsed.Destination)
	gateway, err := getString(configured, "gw")
	if err != nil {
		return parsed, err
	}
	if gateway != "" {
		if parsed.gateway, err = netip.ParseAddr(gateway); err != nil || parsed.gateway.Zone() != "" || parsed.gateway.Is4() != parsed.Destination.Addr().Is4() {
			return parsed, newError(codeInvalidConfig, "gw is %q, expected an address of the family of dst", gateway)
		}
		parsed.encoded.Set("gw", c.arena.NewString(gateway))
	}
	knownKeys := []string{"dst", "gw"}
	for _, field := range listNumericFields(&parsed.Route) {
		knownKeys = append(knownKeys, field.key)
		number := findMember(configured, field.key)
		if number == nil {
			continue
		}
		value, err := number.Uint64()
		if err != nil || value > math.MaxUint32 {
			return parsed, newError(codeInvalidConfig, "%s is %s, expected an unsigned 32-bit integer", field.key, number)
		}
		*field.value = uint32(value)
		parsed.encoded.Set(field.key, number)
	}
	return parsed, rejectUnknownFields(configured, "a route", knownKeys...)
}

// numericField is a numeric member of a route in a configuration or a result.
type numericField struct {
	key   string
	value *uint32
}

// listNumericFields points into target, except for the scope, which only other interface plugins apply.
func listNumericFields(target *veth.Route) []numericField {
	return []numericField{{"mtu", &target.MTU}, {"advmss", &target.AdvertisedMSS}, {"priority", &target.Priority}, {"table", &target.Table}, {"scope", new(uint32)}}
}
