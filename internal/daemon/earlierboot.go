package daemon

import (
	"os"
	"path/filepath"

	"ringlet/internal/protocol/verification"
)

// markEarlierBoot passes on the boot ID that an earlier release has saved beside a log of cluster version 1.
func (i *instance) markEarlierBoot(progress verification.Progress) {
	if bootID, err := os.ReadFile(filepath.Join(i.config.Storage.DataDirectory, "last-boot")); err == nil {
		i.node.MigrateVersion1Boot(hashBootID(string(bootID)), progress)
	}
}
