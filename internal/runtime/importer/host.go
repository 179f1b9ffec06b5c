package importer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"ringlet/internal/api"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/view"
	"ringlet/internal/runtime/savedstate"
)

// Host is the daemon's side of an import: it decides, and remembers, whether this host's is complete.
// Only LoadState and HasImported may run on the event loop.
type Host struct {
	Node          *node.Node
	DataDirectory string
	// AwaitLoop runs start on the event loop, and returns the error that it passes to done.
	AwaitLoop func(start func(done func(error))) error
	// RecordNamespaces gives each allocation the namespace in which a new scan finds its address.
	RecordNamespaces func() error

	hasImported atomic.Bool
}

// getMarkerPath names an empty file that exists once this host has imported.
// It is not synced, because its loss only makes `import --finish` refuse. Its
// name includes the node, because a state that replaces this one has no allocations.
func (h *Host) getMarkerPath() string {
	return filepath.Join(h.DataDirectory, api.ImportMarkerPrefix+h.Node.Peer().Node.String())
}

// LoadState follows the start of the node.
func (h *Host) LoadState() {
	_, err := os.Stat(h.getMarkerPath())
	h.hasImported.Store(err == nil)
}

// HasImported reports whether the host has claimed all its existing allocations.
func (h *Host) HasImported() bool { return h.hasImported.Load() }

// SetState withdraws or declares the completion of this host's import.
func (h *Host) SetState(state api.ImportState) error {
	h.hasImported.Store(false)
	if !state.IsComplete {
		return savedstate.ConvertError(os.RemoveAll(h.getMarkerPath()))
	}
	if err := errors.Join(h.ClaimConfigured(state.IsForced), h.AwaitLoop(h.publishClaims)); err != nil {
		return fmt.Errorf("this host's import is incomplete: %w", err)
	}
	err := os.WriteFile(h.getMarkerPath(), nil, 0o600)
	h.hasImported.Store(err == nil)
	return savedstate.ConvertError(err)
}

// publishClaims makes every host route this host's imported addresses, and the gated ones that its input lacks.
func (h *Host) publishClaims(done func(error)) {
	if h.Node.Replica.IsImporting() {
		h.Node.Ownership.PublishClaims(h.Node.Allocator.CopySpace().Held)
	}
	done(nil)
}

// ScanNamespaces returns the result of a new scan.
func (h *Host) ScanNamespaces() (api.ImportScan, error) {
	var result api.ImportScan
	err := h.AwaitLoop(func(done func(error)) {
		h.Node.Allocator.Quarantine.AwaitScan(func() {
			scan := h.Node.Gate.LatestScan()
			sandboxes, _ := h.Node.Gate.ListUnknownSandboxes()
			result = api.ImportScan{Addresses: scan.Addresses, Sandboxes: sandboxes, IsComplete: scan.Restriction == ""}
			done(scan.Err)
		})
	})
	if err != nil {
		return api.ImportScan{}, err
	}
	return result, nil
}

// ClaimConfigured returns once this host owns every address that its containers have.
// It also records the namespaces of the imported allocations.
func (h *Host) ClaimConfigured(acceptsSandboxes bool) error {
	if err := h.RecordNamespaces(); err != nil {
		return err
	}
	return h.AwaitLoop(func(done func(error)) {
		h.Node.Allocator.Quarantine.AwaitScan(func() {
			err := h.Node.Gate.LatestScan().Err
			paths, unlocatedCount := h.Node.Gate.ListUnknownSandboxes()
			if len(paths) > unlocatedCount && !acceptsSandboxes {
				err = fmt.Errorf("%d network namespaces are connected but show no address, as gVisor sandboxes do, "+
					"and only %d imported addresses can be theirs: %q; add their addresses to the input, or stop them, "+
					"or pass --force if they have no address of the cluster's block",
					len(paths), unlocatedCount, paths[:min(len(paths), api.MaxMismatchCount)])
			}
			h.Node.Gate.AwaitClaims(func() { done(errors.Join(err, h.collectClaimErrors())) })
		})
	})
}

func (h *Host) collectClaimErrors() error {
	var failures []error
	for _, finding := range h.Node.Gate.ListFindings() {
		if finding.ClaimErr != nil && len(failures) < api.MaxMismatchCount {
			mismatch := view.DescribeFinding(h.Node.Allocator, finding)
			failures = append(failures, fmt.Errorf("%s is %s", mismatch.Address, mismatch.Message))
		}
	}
	return errors.Join(failures...)
}
