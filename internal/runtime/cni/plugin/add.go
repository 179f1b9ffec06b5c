package plugin

import (
	"net/netip"
	"slices"

	"github.com/valyala/fastjson"

	"ringlet/internal/platform/netns"
	"ringlet/internal/platform/veth"
	"ringlet/internal/runtime/cni/spool"
)

// addRequest is the validated input of an ADD.
type addRequest struct {
	id     string
	pool   string
	static staticAddresses
	routes []route
	// ports is set only by ringlet-veth.
	ports []publishedPort
	// families holds indexes of the variable families. It is empty unless the network sets ipFamilies.
	families []int
	// namespace is zero if CNI_NETNS is not visible.
	namespace netns.Reference
	// vacatedNamespace, unless zero, is the namespace of an earlier ADD, which no longer uses the address.
	vacatedNamespace netns.Reference
	// mayHoldAddress means that the daemon has granted the request, has failed to save it, or has not answered.
	mayHoldAddress bool
	// attached holds the granted addresses that an earlier ADD has put on the container's interface.
	attached []netip.Addr
	// granted holds the addresses of the daemon's reply.
	granted []assignment
}

// addAttachment answers ADD in result. It validates all input before it allocates.
func (c *invocation) addAttachment(result *fastjson.Value) (err error) {
	var request addRequest
	if request.id, err = c.getAllocationID(); err != nil {
		return err
	}
	if c.getenv("CNI_NETNS") == "" {
		return newError(codeInvalidEnvironment, "CNI_NETNS is empty, expected the path of a network namespace")
	}
	if request.static, err = c.getStaticAddresses(); err != nil {
		return err
	}
	if request.pool, err = c.getPool(); err != nil {
		return err
	}
	if request.routes, err = c.getRoutes(); err != nil {
		return err
	}
	if request.families, err = c.getFamilies(); err != nil {
		return err
	}
	if err := c.setDNS(result); err != nil {
		return err
	}
	return c.driver.attachContainer(&request, result)
}

// runAllocation calls attach with the attachment locked. If attach fails, it releases
// the address, including one that the daemon grants after the deadline.
func (c *invocation) runAllocation(request *addRequest, attach func() error) error {
	lock, err := c.lockAttachment(request.id)
	if err != nil {
		return err
	}
	defer lock.Close()
	err = attach()
	if err != nil && request.mayHoldAddress && len(request.attached) == 0 && !c.mayUseAddress(request) {
		// After an error here, the runtime's DEL or garbage collection releases the address.
		if c.spoolRelease(spool.Entry{ID: request.id, Namespace: request.namespace}) == nil && !c.isReplyMissing {
			_ = c.notifyDaemon()
		}
	}
	return err
}

// mayUseAddress reports whether the container's interface may have the address of request.
// The failed ADD then repeated one that succeeded, whose address must stay.
func (c *invocation) mayUseAddress(request *addRequest) bool {
	pair, err := c.openPair(request.id)
	if err != nil {
		return true
	}
	defer pair.Close()
	if attached, err := pair.FindNamespace(); err != nil || !isNamedBy(attached, spool.Entry{Namespace: request.namespace}) {
		return true
	}
	configured, err := pair.ListAddresses()
	if err != nil || request.granted == nil {
		return err != nil || len(configured) > 0
	}
	return slices.ContainsFunc(request.granted, func(assigned assignment) bool { return slices.Contains(configured, assigned.Addr()) })
}

func (c *invocation) openPair(id string) (*veth.Pair, error) {
	return veth.Open(id, c.getenv("CNI_NETNS"), c.getenv("CNI_IFNAME"))
}

// allocateAddresses asks the daemon. overlap may be nil.
func (c *invocation) allocateAddresses(request *addRequest, overlap overlappedWork) ([]assignment, error) {
	// An earlier DEL must be applied first. It may be for this ID, or for the
	// previous holder of a static address.
	if pending := spool.Locate(c.runtimeDirectory); request.static != (staticAddresses{}) || pending.Contains(request.id) {
		if err := c.notifyDaemon(); err != nil {
			return nil, err
		}
		if pending.Contains(request.id) {
			return nil, newError(codeTryAgainLater, "the daemon has not applied the earlier DEL of %q in %q", request.id, pending)
		}
	}
	c.overlap = overlap
	allocation, err := c.requestAllocation(request)
	if getErrorCode(err) == codeAddressInUse {
		if earlier, isVacated := c.vacateEarlierNamespace(request); isVacated {
			request.vacatedNamespace = earlier
			allocation, err = c.requestAllocation(request)
		}
	}
	// After storage_failed, the daemon may stop before it has saved its rollback.
	request.mayHoldAddress = err == nil || c.isReplyMissing || getErrorCode(err) == codeIOFailure
	if err != nil {
		return nil, err
	}
	request.granted, err = decodeAssignments(allocation)
	return request.granted, err
}

// assignment is one address of an allocation, with the prefix length and the gateway of its block.
type assignment struct {
	netip.Prefix
	version string
	gateway *fastjson.Value
}

// appendAddress adds assigned and its routes to result, and returns the entry of assigned.
func (c *invocation) appendAddress(result *fastjson.Value, assigned assignment, routes []*fastjson.Value) *fastjson.Value {
	address := c.arena.NewObject()
	address.Set("gateway", assigned.gateway)
	if c.isVersionBefore("0.3.0") {
		address.Set("ip", c.arena.NewString(assigned.String()))
		c.appendElements(address, "routes", routes...)
		result.Set("ip"+assigned.version, address)
		return address
	}
	if c.isVersionBefore("1.0.0") {
		address.Set("version", c.arena.NewString(assigned.version))
	}
	address.Set("address", c.arena.NewString(assigned.String()))
	c.appendElements(result, "ips", address)
	c.appendElements(result, "routes", routes...)
	return address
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
