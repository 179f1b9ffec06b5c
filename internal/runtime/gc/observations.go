package gc

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"ringlet/internal/core/allocator"
)

const observationsName = "gc-observations.json"

// observations holds the socket that first listed each allocation, so that the list of
// one runtime never affects another's containers.
type observations struct {
	path                        string
	socketByID, savedSocketByID map[string]runtimeSocket
}

func loadObservations(dataDirectory string, logger *slog.Logger) *observations {
	loaded := &observations{path: filepath.Join(dataDirectory, observationsName), socketByID: map[string]runtimeSocket{}}
	encoded, err := os.ReadFile(loaded.path)
	if err == nil {
		err = json.Unmarshal(encoded, &loaded.savedSocketByID)
	}
	if err == nil {
		maps.Copy(loaded.socketByID, loaded.savedSocketByID)
	} else if !errors.Is(err, fs.ErrNotExist) {
		logger.Error("cannot read the observed containers, so earlier leaks return later", "path", loaded.path, "error", err)
	}
	return loaded
}

// retainAllocations replaces socketByID with a new map of only allocations.
func (o *observations) retainAllocations(allocations []allocator.Allocation) {
	retained := make(map[string]runtimeSocket)
	for _, allocation := range allocations {
		if socket := o.socketByID[allocation.ID]; socket != "" {
			retained[allocation.ID] = socket
		}
	}
	o.socketByID = retained
}

func (o *observations) writeFile() error {
	if maps.Equal(o.socketByID, o.savedSocketByID) {
		return nil
	}
	encoded, err := json.Marshal(o.socketByID)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(o.path, encoded, 0o600, renameio.WithTempDir(filepath.Dir(o.path))); err != nil {
		return fmt.Errorf("save the observed containers: %w", err)
	}
	o.savedSocketByID = maps.Clone(o.socketByID)
	return nil
}
