package daemon

import (
	"bytes"
	"encoding/json"
	"errors"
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
	defer i.saveBoots()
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

// savedBoots passes the boots of the allocations from one daemon to the next, at cluster version 1.
// The file holds a series of them: one with Boots, and then its updates.
type savedBoots struct {
	// MirrorID changes at every start, also at that of an older release.
	MirrorID filesystem.FileID `json:"mirror_id,omitzero"`
	// Boots holds the CNI allocations that no request has repeated since the reboot.
	Boots map[string]allocator.Boot `json:"boots,omitempty"`
	// RequestedID is to be removed from Boots.
	RequestedID string `json:"requested_id,omitempty"`
}

func (c *Config) getSavedBootsPath() string {
	return filepath.Join(c.Storage.RuntimeDirectory, "allocation-boots.json")
}

func (c *Config) readSavedBoots() (saved savedBoots, isFound bool) {
	encoded, err := os.ReadFile(c.getSavedBootsPath())
	for decoder := json.NewDecoder(bytes.NewReader(encoded)); err == nil && decoder.More(); {
		err = decoder.Decode(&saved)
		delete(saved.Boots, saved.RequestedID)
	}
	return saved, err == nil
}

// writeSavedBoots opens the file with openFlags. After a failure it removes the file, which only keeps leaks until the next reboot.
func (i *instance) writeSavedBoots(saved savedBoots, openFlags int) {
	file, err := os.OpenFile(i.config.getSavedBootsPath(), os.O_WRONLY|openFlags, 0o600)
	if err == nil {
		err = errors.Join(json.NewEncoder(file).Encode(saved), file.Close())
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		i.logger.Warn("cannot record which allocations precede the reboot", "error", errors.Join(err, os.Remove(i.config.getSavedBootsPath())))
	}
}

// updateSavedMirrorID follows a snapshot, which replaces the mirror's file.
func (i *instance) updateSavedMirrorID() {
	if mirrorID, err := storage.ReadMirrorID(i.config.Storage.RuntimeDirectory); err == nil {
		i.writeSavedBoots(savedBoots{MirrorID: mirrorID}, os.O_APPEND)
	}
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

// saveBoots writes the file, and updates it before the reply to each later request. No request may be running.
func (i *instance) saveBoots() {
	saved := savedBoots{Boots: map[string]allocator.Boot{}}
	allocations, _ := i.node.Allocator.ListAllocations()
	for _, allocation := range allocations {
		if allocation.Kind == allocator.KindCNI && allocation.Boot != 0 && allocation.Boot != i.config.getBoot() {
			saved.Boots[allocation.ID] = allocation.Boot
		}
	}
	if len(saved.Boots) == 0 || i.node.Replica.Supports(replica.FeatureAllocationAttributes) {
		return
	}
	var err error
	if saved.MirrorID, err = storage.ReadMirrorID(i.config.Storage.RuntimeDirectory); err != nil {
		return
	}
	i.writeSavedBoots(saved, os.O_CREATE|os.O_TRUNC)
	i.node.Allocator.SetRequestObserver(func(id string) {
		if _, isListed := saved.Boots[id]; isListed {
			delete(saved.Boots, id)
			i.writeSavedBoots(savedBoots{RequestedID: id}, os.O_APPEND)
		}
	})
}
