package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"ringlet/internal/api"
)

// getImportMarkerPath names an empty file that exists once this host has imported.
// It is not synced, because its loss only makes `import --finish` refuse. Its
// name includes the node, because a state that replaces this one has no allocations.
func (i *instance) getImportMarkerPath() string {
	return filepath.Join(i.config.Storage.DataDirectory, "imported-"+i.node.Peer().Node.String())
}

func (i *instance) loadImportState() {
	_, err := os.Stat(i.getImportMarkerPath())
	i.hasImported.Store(err == nil)
}

func (i *instance) setImportState(state api.ImportState) (api.Empty, error) {
	i.hasImported.Store(false)
	if !state.IsComplete {
		return api.Empty{}, convertStorageError(os.RemoveAll(i.getImportMarkerPath()))
	}
	if err := errors.Join(i.claimConfigured(state.IsForced), i.publishClaims()); err != nil {
		return api.Empty{}, fmt.Errorf("this host's import is incomplete: %w", err)
	}
	err := os.WriteFile(i.getImportMarkerPath(), nil, 0o600)
	i.hasImported.Store(err == nil)
	return api.Empty{}, convertStorageError(err)
}

// publishClaims makes every host route this host's imported addresses, and the gated ones that its input lacks.
func (i *instance) publishClaims() error {
	_, err := queryLoop(i, func() api.Empty {
		if i.node.Replica.IsImporting() {
			i.node.Ownership.PublishClaims(i.node.Allocator.CopySpace().Held)
		}
		return api.Empty{}
	})
	return err
}
