package daemon

import (
	"os"
	"path/filepath"

	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/verification"
)

// lastBootFileName names the file in the data directory that holds the ID of the last boot in which the state was verified.
const lastBootFileName = "last-boot"

// markEarlierBoot tells collection that the restored allocations precede a reboot. It is
// for cluster version 1, whose log records no boot. A pending verification is no proof,
// because a start without the mirror causes one too.
func (i *instance) markEarlierBoot(progress verification.Progress) {
	if i.node.Replica.Supports(replica.FeatureAllocationAttributes) {
		return
	}
	path, bootID := filepath.Join(i.config.Storage.DataDirectory, lastBootFileName), i.config.Storage.Machine.BootID
	if recorded, err := os.ReadFile(path); err == nil && string(recorded) == bootID {
		return
	}
	if !progress.Phase.AllowsAllocation() {
		i.node.Allocator.SetBoot(^i.config.getBoot())
	}
	i.goroutines.Go(func() {
		select {
		case <-i.lifetime.Done():
		case <-i.verified:
			if err := os.WriteFile(path, []byte(bootID), 0o600); err != nil {
				i.logger.Warn("cannot record the boot ID", "error", err)
			}
		}
	})
}
