package storage

import (
	"fmt"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/statedir"
)

// Reset archives the state, removes the mirror and clears the location record, so that the next Open
// reports Fresh. It fails with ErrLocked while the daemon runs, and with ErrUnmounted
// while the recorded disk, whose state it would miss, is not mounted, unless Options.IsDiskLost.
func Reset(options Options) error {
	d, err := lockDirectories(options)
	if err != nil {
		return fmt.Errorf("storage: %w", err)
	}
	defer d.Unlock()
	if !options.IsDiskLost {
		err = checkReset(d, options.IsDefaultDirectory)
	}
	if err == nil {
		_, err = d.AbandonState(provenance.CauseReplaced, statedir.ResetReason)
	}
	if err == nil {
		err = d.ForgetState() // Until the state is archived, the record must keep the daemon from running it.
	}
	if err != nil {
		return fmt.Errorf("storage: %w", err)
	}
	return nil
}

func checkReset(d *statedir.Directories, isDefaultDirectory bool) error {
	found, _ := d.Observe() // An unreadable state can be reset.
	if err := provenance.CheckReset(found.Observations); err != nil || !isDefaultDirectory {
		return err
	}
	names, err := d.FileSystem.ListDirectory(d.DataDirectory)
	if err == nil && len(names) == 0 && found.Usage.Path != d.DataDirectory && !found.Mirror.IsOwn() {
		return fmt.Errorf("nothing was reset, because no daemon has used %s; pass the daemon's --data-dir",
			d.DataDirectory)
	}
	return nil
}
