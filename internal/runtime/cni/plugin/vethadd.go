package plugin

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/valyala/fastjson"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/veth"
)

// deletionMargin is the time before the deadline from which an ADD waits without
// interfaces. Deleting them is slow in a burst, and must not delay a refusal.
const deletionMargin = 1200 * time.Millisecond

// networkFields are the fields of ringlet-veth's configuration beside settingFields. Multus adds the last two.
var networkFields = []string{"mtu", "name", "cniVersion", "cniVersions", "capabilities", "runtimeConfig", "args", "prevResult", "ipam", "ipMasq", "deviceID", "pciBusID"}

func (d vethDriver) attachContainer(request *addRequest, result *fastjson.Value) error {
	mtu, err := d.validateNetwork(request)
	if err != nil {
		return err
	}
	mac, err := d.getRequestedMAC()
	if err != nil {
		return err
	}
	if request.ports, err = d.getPublishedPorts(); err != nil {
		return err
	}
	if err := d.copyPreviousResult(result); err != nil {
		return err
	}
	pair, err := d.openContainerPair(request.id)
	if err != nil {
		return err
	}
	defer pair.Close()
	if err := d.rejectDaemonPorts(request.ports); err != nil {
		return err
	}
	if mac != (veth.MAC{}) {
		pair.SetMAC(mac)
	}
	request.namespace = pair.Namespace.Reference
	return d.runAllocation(request, func() error {
		err := d.connectPair(pair, mtu, request, result)
		if err != nil && pair.IsCreated() && len(request.attached) == 0 {
			_, detachErr := pair.Detach(nil)
			return errors.Join(err, detachErr)
		}
		return err
	})
}

// validateNetwork checks what only ringlet-veth reads, and returns the setting mtu, or 0.
func (d vethDriver) validateNetwork(request *addRequest) (mtu uint32, _ error) {
	if err := rejectUnknownFields(d.config, "the network configuration", slices.Concat(settingFields, networkFields)...); err != nil {
		return 0, err
	}
	if ipam := findMember(d.config, "ipam").GetObject(); ipam != nil && ipam.Len() > 0 {
		return 0, newError(codeUnsupportedField, `unsupported field "ipam": ringlet-veth asks the daemon itself; move runtimeDir, routes and dns beside "type", and remove "ipam"`)
	}
	if findMember(d.config, "ipMasq").GetBool() {
		return 0, newError(codeUnsupportedField, `unsupported field "ipMasq": true; remove it, and run the daemon with --masquerade`)
	}
	for index, configured := range request.routes {
		if gateway := veth.GetGateway(configured.Destination.Addr()); configured.gateway.IsValid() && configured.gateway != gateway {
			return 0, newError(codeInvalidConfig, "routes[%d]: gw is %s, expected none or %s: the host is the only neighbor", index, configured.gateway, gateway)
		}
		if configured.encoded.GetUint("scope") != 0 {
			return 0, newError(codeInvalidConfig, "routes[%d]: scope is %s, expected none or 0: every route has a gateway", index, configured.encoded.Get("scope"))
		}
	}
	field, err := getField(d.config, fastjson.TypeNumber, "mtu")
	if field == nil {
		return 0, err
	}
	value, err := field.Uint()
	if err != nil || value > veth.MaxMTU || (value != 0 && value < veth.MinMTU) {
		return 0, newError(codeInvalidConfig, "mtu is %s, expected an integer from %d to %d", field, veth.MinMTU, veth.MaxMTU)
	}
	return uint32(value), nil
}

// copyPreviousResult passes on what the earlier plugins of a chain have configured.
func (d vethDriver) copyPreviousResult(result *fastjson.Value) error {
	previous, err := getField(d.config, fastjson.TypeObject, "prevResult")
	for _, key := range []string{"interfaces", "ips", "routes"} {
		d.appendElements(result, key, previous.GetArray(key)...)
	}
	if previous.Exists("dns") && result.GetObject("dns").Len() == 0 {
		result.Set("dns", previous.Get("dns"))
	}
	return err
}

// connectPair creates the interfaces while the daemon saves the allocation, and then configures them.
func (d vethDriver) connectPair(pair *veth.Pair, mtu uint32, request *addRequest, result *fastjson.Value) error {
	assignments, err := d.allocateAddresses(request, func(waitForReply func(time.Time) error) {
		// ensurePair repeats a creation that fails here, and reports its error.
		if limit := d.deadline.Add(-deletionMargin); time.Now().Before(limit) && pair.Create(mtu) == nil && waitForReply(limit) != nil {
			_, _ = pair.Delete()
		}
	})
	if err != nil {
		return err
	}
	if !pair.IsCreated() {
		configured, _ := pair.ListAddresses()
		request.attached = slices.DeleteFunc(configured, func(address netip.Addr) bool {
			return !slices.ContainsFunc(assignments, func(assigned assignment) bool { return assigned.Addr() == address })
		})
	}
	addresses, err := d.configurePair(pair, mtu, request, assignments, result)
	if err == nil {
		return d.publishPorts(pair, request.ports, addresses)
	}
	if len(request.attached) > 0 && pair.IsCreated() {
		return errors.Join(err, restorePair(pair, mtu, request.attached))
	}
	return err
}

// restorePair gives a running container its addresses again, and a default route if it has none.
func restorePair(pair *veth.Pair, mtu uint32, addresses []netip.Addr) error {
	if _, err := pair.Detach(nil); err != nil {
		return err
	}
	if err := pair.Create(mtu); err != nil {
		return err
	}
	var routes []veth.Route
	for _, address := range addresses {
		routes = append(routes, veth.Route{Destination: netip.PrefixFrom(address, 0).Masked(), IsOptional: true})
	}
	return pair.Configure(addresses, routes)
}

// configurePair describes the pair in result, and returns those of assignments that the container has got.
func (d vethDriver) configurePair(pair *veth.Pair, mtu uint32, request *addRequest, assignments []assignment, result *fastjson.Value) (_ []netip.Addr, err error) {
	if err := ensurePair(pair, mtu); err != nil {
		return nil, err
	}
	// A network reload requests the addresses of the last result, and must not detach a container that has itself disabled IPv6.
	isReload := len(request.families) == len(families) && request.static[0].IsValid()
	if isReload && pair.CanHostUseIPv6() && !pair.CanUseIPv6() {
		request.families = nil
	}
	if assignments, err = request.selectFamilies(assignments, pair.CanUseIPv6); err != nil {
		return nil, err
	}
	addresses, routes := make([]netip.Addr, 0, len(families)), make([]veth.Route, 0, 2*len(families))
	for _, assigned := range assignments {
		addresses, routes = append(addresses, assigned.Addr()), d.appendRoutes(routes, request.routes, assigned)
	}
	if err := pair.Configure(addresses, routes); err != nil {
		return nil, err
	}
	for _, assigned := range assignments {
		if gateway, _ := netip.ParseAddr(string(assigned.gateway.GetStringBytes())); gateway.Is6() {
			if err := pair.EnsureHostSource(gateway); err != nil {
				return nil, err
			}
		}
	}
	d.describePair(result, pair, assignments, routes)
	return addresses, nil
}

// ensurePair replaces the pair of an earlier ADD. That is safe once the daemon has
// granted this one, which it refuses while another namespace has the address.
func ensurePair(pair *veth.Pair, mtu uint32) error {
	if pair.IsCreated() {
		return nil
	}
	if err := pair.Create(mtu); !errors.Is(err, unix.EEXIST) {
		return err
	}
	if err := pair.RecordPreferredRoutes(); err != nil {
		return err
	}
	hasExisted, err := pair.Detach(nil)
	if err == nil && !hasExisted {
		_, err = pair.Delete()
	}
	if err != nil {
		return err
	}
	return pair.Create(mtu)
}

// appendRoutes appends the routes in the family of assigned: the configured ones, or
// without that setting a default route, and then a route to its block.
func (d vethDriver) appendRoutes(routes []veth.Route, configured []route, assigned assignment) []veth.Route {
	if setting, _ := getField(d.config, fastjson.TypeArray, "routes"); setting == nil {
		routes = append(routes, veth.Route{Destination: netip.PrefixFrom(assigned.Addr(), 0).Masked(), IsOptional: true})
	}
	for _, candidate := range configured {
		if candidate.Destination.Addr().Is4() == assigned.Addr().Is4() {
			routes = append(routes, candidate.Route)
		}
	}
	return append(routes, veth.Route{Destination: assigned.Masked(), IsOptional: true})
}

func (d vethDriver) describePair(result *fastjson.Value, pair *veth.Pair, assignments []assignment, routes []veth.Route) {
	hasInterfaces := !d.isVersionBefore("0.3.0")
	if hasInterfaces {
		containerEnd := d.encodeInterface(pair.ContainerName, pair.ContainerMAC)
		containerEnd.Set("sandbox", d.encodeString(pair.Namespace.Path))
		d.appendElements(result, "interfaces", d.encodeInterface(pair.HostName, pair.HostMAC), containerEnd)
	}
	for _, assigned := range assignments {
		assigned.Prefix, assigned.gateway = veth.ToHostPrefix(assigned.Addr()), d.arena.NewString(veth.GetGateway(assigned.Addr()).String())
		var encodedRoutes []*fastjson.Value
		for _, added := range routes {
			if !added.IsSkipped && added.Destination.Addr().Is4() == assigned.Addr().Is4() {
				encoded := d.encodeRoute(added.Destination)
				encoded.Set("gw", assigned.gateway)
				for _, field := range listNumericFields(&added) {
					if *field.value != 0 {
						encoded.Set(field.key, d.arena.NewNumberInt(int(*field.value)))
					}
				}
				encodedRoutes = append(encodedRoutes, encoded)
			}
		}
		if address := d.appendAddress(result, assigned, encodedRoutes); hasInterfaces {
			address.Set("interface", d.arena.NewNumberInt(len(result.GetArray("interfaces"))-1))
		}
	}
}

func (d vethDriver) encodeInterface(name string, mac veth.MAC) *fastjson.Value {
	encoded := d.arena.NewObject()
	encoded.Set("name", d.encodeString(name))
	encoded.Set("mac", d.arena.NewString(mac.String()))
	return encoded
}
