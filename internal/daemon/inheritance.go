package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"ringlet/internal/core/codec"
	"ringlet/internal/protocol/node"
)

// inheritanceFileName names the file in the data directory that holds a node.Inheritance as CBOR,
// from before a stale state is archived until the next state's log has its allocations.
const inheritanceFileName = "inherited-allocations"

func (i *instance) getInheritancePath() string {
	return filepath.Join(i.config.Storage.DataDirectory, inheritanceFileName)
}

// saveInheritance runs after i.stale is closed.
func (i *instance) saveInheritance() error {
	i.requests.OmitRefused(&i.inheritance)
	if len(i.inheritance.Allocations) == 0 {
		return nil
	}
	i.inheritance.LatestReset = i.store.FindLatestReset()
	return renameio.WriteFile(i.getInheritancePath(), codec.Encode(i.inheritance), 0o600, renameio.WithTempDir(i.config.Storage.DataDirectory))
}

// loadInheritance runs on the event loop, after the node's start.
func (i *instance) loadInheritance() error {
	var inheritance node.Inheritance
	encoded, err := os.ReadFile(i.getInheritancePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = codec.Decode(encoded, &inheritance)
	}
	if err != nil {
		return fmt.Errorf("read the allocations of the host's previous identity from %s: %w", i.getInheritancePath(), err)
	}
	removeFile := func() {
		if err := os.Remove(i.getInheritancePath()); err != nil {
			i.logger.Warn("cannot remove the inherited allocations; the next start records them again", "error", err)
		}
	}
	switch {
	case i.store.FindLatestReset() > inheritance.LatestReset:
		// The reset of an earlier release leaves the file.
		removeFile()
	case inheritance.Node != i.node.Peer().Node:
		i.node.InheritAllocations(inheritance.Allocations, removeFile)
	case i.node.StaleReason() == "":
		// A crash has lost the proof of staleness, and the state has the allocations itself.
		removeFile()
	}
	return nil
}
