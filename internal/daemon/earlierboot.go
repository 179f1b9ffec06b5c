package daemon

import (
	"encoding/json"
	"os"
	"path/filepath"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/replica"
	"ringlet/internal/platform/storage"
	"ringlet/internal/platform/storage/filesystem"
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
	i.restoreBoots()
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

// savedBoots passes the boots of the allocations from a daemon that stops to the next, at cluster version 1.
type savedBoots struct {
	// MirrorID changes at every start, also at that of an older release.
	MirrorID filesystem.FileID `json:"mirror_id"`
	// Boots holds the CNI allocations that no request has repeated since the reboot.
	Boots map[string]allocator.Boot `json:"boots"`
}

func (c *Config) getSavedBootsPath() string {
	return filepath.Join(c.Storage.RuntimeDirectory, "allocation-boots.json")
}

func (c *Config) readSavedBoots() (saved savedBoots, isFound bool) {
	encoded, err := os.ReadFile(c.getSavedBootsPath())
	isFound = err == nil && json.Unmarshal(encoded, &saved) == nil
	return saved, isFound
}

// removeOutdatedBoots must precede storage.Open.
func (c *Config) removeOutdatedBoots() error {
	if saved, isFound := c.readSavedBoots(); isFound {
		if mirrorID, err := storage.ReadMirrorID(c.Storage.RuntimeDirectory); err != nil || mirrorID != saved.MirrorID {
			return os.Remove(c.getSavedBootsPath())
		}
	}
	return nil
}

// restoreBoots removes the file, because any request can outdate it.
func (i *instance) restoreBoots() {
	if saved, isFound := i.config.readSavedBoots(); isFound && os.Remove(i.config.getSavedBootsPath()) == nil && i.recovery.Outcome == storage.Intact {
		i.node.Allocator.RestoreBoots(saved.Boots)
	}
}

// saveBoots must follow the last request. A failure only keeps leaks until the next reboot.
func (i *instance) saveBoots() {
	saved := savedBoots{Boots: map[string]allocator.Boot{}}
	allocations, _ := i.node.Allocator.ListAllocations()
	for _, allocation := range allocations {
		if allocation.Kind == allocator.KindCNI && allocation.Boot != i.config.getBoot() {
			saved.Boots[allocation.ID] = allocation.Boot
		}
	}
	if len(saved.Boots) == 0 || i.node.Replica.Supports(replica.FeatureAllocationAttributes) {
		return
	}
	var err error
	if saved.MirrorID, err = storage.ReadMirrorID(i.config.Storage.RuntimeDirectory); err == nil {
		encoded, _ := json.Marshal(saved) // Strings and numbers always encode.
		err = os.WriteFile(i.config.getSavedBootsPath(), encoded, 0o600)
	}
	if err != nil {
		i.logger.Warn("cannot record which allocations precede the reboot", "error", err)
	}
}
