package plugin

import (
	"errors"
	"net/netip"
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
	return d.deletePair(entry.ID, pair, d.hasPortMappings())
}

func (d vethDriver) hasPortMappings() bool { return len(d.getPortMappings().GetArray()) > 0 }

// deletePair removes the port mappings of id, and the pair if it exists. It keeps the record of a mapping that outlasts a successful portmap.
func (d vethDriver) deletePair(id string, pair *veth.Pair, mayHaveMappings bool) (hasExisted bool, err error) {
	records := d.listPortRecords(pair)
	if mayHaveMappings || len(records) > 0 {
		if err := d.runPortmap(id, nil); err != nil {
			return false, err
		}
	}
	if hasExisted, err = pair.Detach(); err != nil {
		return hasExisted, err
	}
	for _, record := range records {
		if d.checkRecordedRemoval(id, record) == nil {
			err = errors.Join(err, record.RemoveFile(d.runtimeDirectory))
		}
	}
	return hasExisted, err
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
		// A failed ADD has removed its mappings, and the same failure must not block its DEL.
		hasExisted, _ := d.deletePair(entry.ID, pair, d.hasPortMappings())
		return hasExisted, nil
	case d.isSpooled(entry):
		return false, nil
	case err != nil && pair.Namespace != nil && !hasInterface:
		// Nothing is attached here, so the container's rules are those of another namespace.
		return false, nil
	}
	if hasExisted, err := d.deletePair(entry.ID, pair, d.hasPortMappings()); hasExisted || err != nil {
		return hasExisted, err
	}
	// A runtime deletes with the current configuration, so another plugin may have attached the container.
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
	hasCapability := findMember(findMember(d.config, "capabilities"), "portMappings").GetBool()
	if len(d.listPortRecords(pair)) == 0 {
		// Without the capability, portmap may be chained, and ignores GC. The daemon repeats that DEL, and logs its failure.
		if err := d.removeMappingsTo(id, addresses); err != nil && hasCapability {
			return err
		}
	}
	_, err = d.deletePair(id, pair, false)
	return err
}
