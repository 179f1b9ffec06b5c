package cleanup

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"ringlet/internal/platform/hostport"
	"ringlet/internal/platform/veth"
	"ringlet/internal/platform/wakeup"
)

const (
	// repairInterval applies while a container has a record of its mappings, and idleRepairInterval otherwise.
	repairInterval, idleRepairInterval = 2 * time.Second, 5 * time.Second
	// delegationDirectoryName has a file INTERFACE_ADDRESS... for each container whose ports an earlier release has delegated to portmap.
	delegationDirectoryName = "published-ports"
)

// runRepairs frees the host ports of containers that have ended without a DEL,
// and restores those of running containers after a reload of the firewall.
func (q *Queue) runRepairs(ctx context.Context) {
	failureLog := rate.Sometimes{Interval: time.Minute}
	for {
		if err := errors.Join(q.repairMappings(), q.removeDelegatedMappings(ctx), q.removeRestoredMappings(ctx)); err != nil && ctx.Err() == nil {
			failureLog.Do(func() { q.config.Logger.Warn("cannot repair the published ports", "error", err) })
		}
		if len(q.ListNotices()) > 0 {
			// Each scan repeats a removal that has failed.
			q.local.Quarantine.AwaitFastScan(func() {})
		}
		interval := idleRepairInterval
		if len(hostport.ListOwners(q.config.RuntimeDirectory)) > 0 {
			interval = repairInterval
		}
		if !wakeup.AwaitTick(ctx, interval) {
			return
		}
	}
}

func (q *Queue) repairMappings() error {
	q.mappings.repairMutex.Lock()
	defer q.mappings.repairMutex.Unlock()
	return q.mappings.repairer.Repair(q.config.RuntimeDirectory, q.isHolder)
}

// isHolder reports whether address is allocated to the attachment whose veth pair ends in hostInterface.
func (q *Queue) isHolder(hostInterface string, address netip.Addr) bool {
	offset, isInside := q.local.Plan().ToOffset(address)
	holder, isAllocated := q.local.LookupOffset(offset)
	return isInside && isAllocated && veth.FormatHostName(holder.ID) == hostInterface
}

// removeDelegatedMappings handles each file of delegationDirectoryName whose interface is gone.
// The scans remove the mappings to the addresses that have been released.
func (q *Queue) removeDelegatedMappings(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	directory := filepath.Join(q.config.RuntimeDirectory, delegationDirectoryName)
	files, _ := os.ReadDir(directory) // It is absent after the first reboot.
	for _, file := range files {
		fields := strings.Split(file.Name(), "_")
		if strings.HasPrefix(fields[0], ".") || !hostport.IsInterfaceGone(fields[0]) {
			continue
		}
		var addresses []netip.Addr
		for _, text := range fields[1:] {
			address, _ := netip.ParseAddr(text) // An invalid address has no holder.
			addresses = append(addresses, address)
		}
		addresses = slices.DeleteFunc(addresses, func(address netip.Addr) bool { return !q.isHolder(fields[0], address) })
		if err := hostport.RemovePortmapMappings(ctx, addresses); err != nil {
			return err
		}
		if err := os.RemoveAll(filepath.Join(directory, file.Name())); err != nil {
			return err
		}
	}
	return nil
}
