package plugin

import (
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/valyala/fastjson"

	"ringlet/internal/platform/veth"
	"ringlet/internal/runtime/cni"
	"ringlet/internal/runtime/cni/ipmasq"
	"ringlet/internal/runtime/cni/spool"
)

// detachContainer changes nothing until it knows that entry names the current attachment.
// The veth pair shows that, even while the daemon is down.
func (d vethDriver) detachContainer(entry spool.Entry) (bool, error) {
	pair, err := d.openPair(entry.ID)
	if err != nil {
		return false, err
	}
	defer pair.Close()
	attached, err := pair.FindNamespace()
	switch {
	case err != nil:
		return false, err
	case attached.Inode == 0:
		return d.detachByAllocation(pair, entry)
	case !isNamedBy(attached, entry):
		return false, errOtherNamespace
	}
	if d.hasPublishedPorts() && !d.getMappingOwner(pair).HasRecord() {
		// An earlier release has delegated the ports to portmap.
		removePortmapMappings(pair.ListNeighbors())
	}
	return d.deletePair(pair, d.hasPublishedPorts())
}

// deletePair removes the pair if it exists, and its port mappings. Without mayHaveMappings, only a record makes it look for those.
func (d vethDriver) deletePair(pair *veth.Pair, mayHaveMappings bool) (hasExisted bool, err error) {
	owner := d.getMappingOwner(pair)
	if mayHaveMappings || owner.HasRecord() {
		if err := d.setMappings(owner, nil); err != nil {
			return false, err
		}
	}
	return pair.Detach(d.delegatePairDeletion)
}

// detachByAllocation handles a DEL for which no pair shows the attachment's namespace: the
// pair is gone, or an older release or another plugin has attached the container.
func (d vethDriver) detachByAllocation(pair *veth.Pair, entry spool.Entry) (bool, error) {
	allocation, err := d.callDaemon("GET", formatAllocationPath(entry.ID), "")
	mac, hasInterface := pair.FindContainerMAC()
	switch {
	case err == nil && !isNamedBy(decodeNamespace(allocation.Get("netns")), entry):
		return false, errOtherNamespace
	case pair.Namespace != nil && pair.IsHostNamespace():
		return false, nil
	case getErrorCode(err) == codeCheckFailed:
		d.removeForeignMappings(pair, entry.ID)
		// The failure of an ADD must not block its DEL.
		hasExisted, _ := d.deletePair(pair, d.hasPublishedPorts())
		return hasExisted, nil
	case d.isSpooled(entry):
		return false, nil
	case err != nil && pair.Namespace != nil && !hasInterface:
		// Nothing is attached here, so the container's rules are those of another namespace.
		return false, nil
	}
	if hasExisted, err := d.deletePair(pair, d.hasPublishedPorts()); hasExisted || err != nil {
		return hasExisted, err
	}
	// A runtime deletes with the current configuration, so another plugin may have attached the container.
	if err != nil {
		d.removeForeignMappings(pair, entry.ID)
	} else if d.hasPublishedPorts() {
		removePortmapMappings(listAllocatedAddresses(allocation))
	}
	attachment, _ := cni.ParseAllocationID(entry.ID)
	if err := ipmasq.RemoveRules(attachment, d.deadline); err != nil {
		return false, newError(codeTryAgainLater, "remove the ipMasq rules of %q: %v", entry.ID, err)
	}
	// The path may have become that of another container.
	configured, _ := pair.ListAddresses()
	if hasInterface && (hasCommonAddress(listAllocatedAddresses(allocation), configured) || d.isInPreviousResult(mac)) {
		return false, pair.DeleteForeignInterface()
	}
	return false, nil
}

// removeForeignMappings removes portmap's rules for a container that another allocator's network has attached. The namespace's
// path and the addresses may each have become another container's, so both its interface and the runtime's cache must have an address.
func (d vethDriver) removeForeignMappings(pair *veth.Pair, id string) {
	if !d.hasPublishedPorts() {
		return
	}
	attachment, _ := cni.ParseAllocationID(id)
	cached := listCachedAddresses(attachment)
	configured, _ := pair.ListAddresses()
	if addresses := slices.DeleteFunc(configured, func(address netip.Addr) bool { return !slices.Contains(cached, address) }); len(addresses) > 0 {
		removePortmapMappings(addresses)
	}
}

// listCachedAddresses returns the addresses that any network has given to the attachment's interface.
func listCachedAddresses(attachment cni.Attachment) (addresses []netip.Addr) {
	entries, _ := os.ReadDir(cni.ResultDirectory) // Not every runtime has one.
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), "-"+attachment.ContainerID+"-"+attachment.Interface) {
			continue
		}
		content, _ := os.ReadFile(cni.ResultDirectory + "/" + entry.Name())
		cached, _ := fastjson.ParseBytes(content)
		for _, described := range cached.GetArray("result", "ips") {
			prefix, _ := netip.ParsePrefix(string(described.GetStringBytes("address")))
			addresses = append(addresses, prefix.Addr())
		}
	}
	return addresses
}

// isSpooled reports whether entry repeats a release that is still pending.
func (d vethDriver) isSpooled(entry spool.Entry) bool {
	return slices.ContainsFunc(spool.Locate(d.runtimeDirectory).ListEntries(entry.ID), func(pending spool.Entry) bool { return pending.Namespace == entry.Namespace })
}

func (d vethDriver) isInPreviousResult(mac veth.MAC) bool {
	return slices.ContainsFunc(findMember(d.config, "prevResult").GetArray("interfaces"), func(described *fastjson.Value) bool {
		return strings.EqualFold(string(described.GetStringBytes("mac")), mac.String())
	})
}

// listAllocatedAddresses returns nothing for an allocation that is nil or malformed.
func listAllocatedAddresses(allocation *fastjson.Value) (addresses []netip.Addr) {
	assignments, _ := decodeAssignments(allocation)
	for _, assigned := range assignments {
		addresses = append(addresses, assigned.Addr())
	}
	return addresses
}

func (d vethDriver) deleteStaleInterface(id string, addresses []netip.Addr) error {
	pair, err := veth.Open(id, "", "")
	if err != nil {
		return err
	}
	defer pair.Close()
	// A chained portmap ignores GC.
	removePortmapMappings(addresses)
	_, err = d.deletePair(pair, true)
	return err
}
