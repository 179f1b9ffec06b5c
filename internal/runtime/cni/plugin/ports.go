package plugin

import (
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/valyala/fastjson"

	"ringlet/internal/platform/conntrack"
	"ringlet/internal/platform/veth"
	"ringlet/internal/runtime/cni/portrecord"
)

// checkPortMappings refuses a mapping that would divert the connections to the daemon.
func (d vethDriver) checkPortMappings() error {
	mappings := d.getPortMappings().GetArray()
	if len(mappings) == 0 {
		return nil
	}
	reply, err := d.callDaemon("GET", portrecord.DaemonPortsPath, "")
	if getErrorCode(err) == codeCheckFailed {
		return nil // The daemon is of an older release.
	}
	for _, element := range reply.GetArray("listeners") {
		listener, _ := netip.ParseAddrPort(string(element.GetStringBytes()))
		if slices.ContainsFunc(mappings, func(mapping *fastjson.Value) bool { return divertsListener(mapping, listener) }) {
			return newError(codeInvalidConfig, "hostPort %d cannot be published, because the ringlet daemon listens on %s; choose another port", listener.Port(), listener)
		}
	}
	return err
}

func divertsListener(mapping *fastjson.Value, listener netip.AddrPort) bool {
	protocol := strings.ToLower(string(findMember(mapping, "protocol").GetStringBytes()))
	hostAddress, _ := netip.ParseAddr(string(findMember(mapping, "hostIP").GetStringBytes()))
	hostAddress = hostAddress.Unmap()
	hasOtherAddress := hostAddress.IsValid() && !hostAddress.IsUnspecified() && !listener.Addr().IsUnspecified() && hostAddress != listener.Addr().Unmap()
	return findMember(mapping, "hostPort").GetInt() == int(listener.Port()) && protocol != "udp" && protocol != "sctp" && !hasOtherAddress
}

// publishPorts leaves only the attachment's own port mappings leading to addresses.
func (d vethDriver) publishPorts(id string, pair *veth.Pair, addresses []netip.Addr, result *fastjson.Value) error {
	isRepeated := false
	for _, record := range portrecord.ListRecords(d.runtimeDirectory) {
		if record.HostInterface == pair.HostName && slices.Equal(record.Addresses, addresses) && d.hasPortMappings() {
			// portmap replaces the rules, and a failure must not remove those of a running container.
			isRepeated = true
		} else if record.HostInterface == pair.HostName || hasCommonAddress(record.Addresses, addresses) {
			if err := d.removeEarlierMappings(record, id); err != nil {
				return err
			}
		}
	}
	if !d.hasPortMappings() {
		return nil
	}
	record := portrecord.Record{HostInterface: pair.HostName, Addresses: addresses}
	executable, _ := os.Executable()
	// A full runtime directory must not fail a start. DEL and GC do not need the record.
	writeRecord := func(unusedProgram string) {
		_ = record.WriteFile(d.runtimeDirectory, portrecord.Invocation{ID: id, Executable: executable, Environment: append(os.Environ(),
			saveDirectoryVariable+"="+d.runtimeDirectory, saveIDVariable+"="+id, portrecord.AbsentProgramsVariable+"="+unusedProgram)})
	}
	earlierUnusedProgram := d.readUnusedProgram(record)
	writeRecord("")
	err := d.runPortmap(id, result)
	if err == nil {
		// A repeated ADD may select the other backend, and then both have rules.
		if unusedProgram := findUnusedProgram(id, addresses); !isRepeated || unusedProgram == earlierUnusedProgram {
			writeRecord(unusedProgram)
		}
	} else if !isRepeated {
		// The record goes in any case, since a broken portmap must not fail the address's next holder.
		return errors.Join(err, d.runPortmap(id, nil), record.RemoveFile(d.runtimeDirectory))
	}
	return err
}

// readUnusedProgram returns the firewall program that is known to hold no rule of record, or "".
func (c *invocation) readUnusedProgram(record portrecord.Record) string {
	saved, _ := record.ReadFile(c.runtimeDirectory) // After an error, it has no variables.
	return saved.GetVariable(portrecord.AbsentProgramsVariable)
}

// removeEarlierMappings removes the mappings of record during an ADD of lockedID.
func (d vethDriver) removeEarlierMappings(record portrecord.Record, lockedID string) error {
	earlier, err := record.ReadFile(d.runtimeDirectory)
	if err == nil && earlier.ID != lockedID {
		lock, lockErr := d.lockAttachment(earlier.ID)
		if lockErr != nil {
			return lockErr
		}
		defer lock.Close()
		_, err = record.ReadFile(d.runtimeDirectory)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	pair, err := veth.Open(earlier.ID, "", "")
	if err != nil {
		return err
	}
	defer pair.Close()
	// portmap finds rules by ID. If an older release, which keeps no records, has attached that ID again, they are in use.
	if attached := pair.ListNeighbors(); earlier.ID == lockedID || len(attached) == 0 || hasCommonAddress(attached, record.Addresses) {
		if err := d.runPortmap(earlier.ID, nil); err != nil {
			return err
		}
		if err := d.checkRecordedRemoval(earlier.ID, record); err != nil {
			return newError(codeTryAgainLater, "remove the published ports of %q: %v", earlier.ID, err)
		}
		deleteFlows(record.Addresses)
	}
	return record.RemoveFile(d.runtimeDirectory)
}

// checkRecordedRemoval follows portmap's DEL of record. It accepts any result once the pending
// delete of id is gone, which is how the daemon gives up on a firewall that cannot be listed.
func (c *invocation) checkRecordedRemoval(id string, record portrecord.Record) error {
	for _, address := range record.Addresses {
		if pending, err := portrecord.LocatePendingDelete(c.runtimeDirectory, id, address).ReadFile(); err == nil {
			reader := newFirewallReader(pending.GetVariable)
			reader.absentPrograms += " " + c.readUnusedProgram(record)
			return reader.checkRemoval(id, record.Addresses)
		}
	}
	return nil
}

// removeAbandonedMappings answers portrecord.RemovalCommand, which the daemon runs in the recorded environment.
func (c *invocation) removeAbandonedMappings() error {
	id := c.loadRemovalEnvironment()
	lock, err := c.lockAttachment(id)
	if err != nil {
		return err
	}
	defer lock.Close()
	pair, err := veth.Open(id, "", "")
	if err != nil {
		return err
	}
	defer pair.Close()
	if attached, err := pair.FindNamespace(); err != nil || attached.Inode != 0 {
		return err
	}
	records := c.listPortRecords(pair)
	if _, err := (vethDriver{c}).deletePair(id, pair, false); err != nil {
		return err
	}
	if c.hasPortRecord(id) {
		return errors.New("a port mapping may remain after the DEL of portmap; check that iptables and nft work")
	}
	for _, record := range records {
		deleteFlows(record.Addresses)
	}
	return nil
}

func (c *invocation) listPortRecords(pair *veth.Pair) []portrecord.Record {
	return slices.DeleteFunc(portrecord.ListRecords(c.runtimeDirectory), func(record portrecord.Record) bool { return record.HostInterface != pair.HostName })
}

func (c *invocation) hasPortRecord(id string) bool {
	hostInterface := veth.FormatHostName(id)
	return slices.ContainsFunc(portrecord.ListRecords(c.runtimeDirectory), func(record portrecord.Record) bool { return record.HostInterface == hostInterface })
}

// deleteFlows follows the removal of mappings that may have outlasted the daemon's deletion of the flows.
// It ignores a failure, as on a kernel without ctnetlink, which would fail every retry too.
func deleteFlows(addresses []netip.Addr) { _ = conntrack.DeleteFlows(addresses) }

func hasCommonAddress(left, right []netip.Addr) bool {
	return slices.ContainsFunc(left, func(address netip.Addr) bool { return slices.Contains(right, address) })
}
