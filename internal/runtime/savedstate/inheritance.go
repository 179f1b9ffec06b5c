package savedstate

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/codec"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/request"
	"ringlet/internal/protocol/verification"
)

// inheritanceFileName names the file in the data directory that holds a node.Inheritance as CBOR,
// from before a stale state is archived until the next state's log has its allocations.
const inheritanceFileName = "inherited-allocations"

// Staleness is what the node knew when peers proved its state to be an old copy or a clone.
type Staleness struct {
	Reason              string
	hasClone, hasServed bool
	inheritance         node.Inheritance
}

// CaptureStaleness runs in node.Config.HandleStale.
func CaptureStaleness(host *node.Node, reason string) Staleness {
	phase := host.Verifier.Progress().Phase
	return Staleness{
		Reason: reason, hasServed: phase.AllowsAllocation(), inheritance: host.BuildInheritance(),
		// A confirmed state can become stale only through another process with its identity.
		hasClone: host.Verifier.SupersededReason() != "" || phase == verification.Confirmed,
	}
}

func (s *State) getInheritancePath() string {
	return filepath.Join(s.dataDirectory, inheritanceFileName)
}

// SaveInheritance passes the allocations of a stale state that requests has answered to the host's next identity.
func (s *State) SaveInheritance(stale Staleness, requests *request.Service) error {
	inheritance := stale.inheritance
	requests.OmitRefused(&inheritance)
	if len(inheritance.Allocations) == 0 {
		return nil
	}
	inheritance.LatestReset = s.Directories().FindLatestReset()
	return renameio.WriteFile(s.getInheritancePath(), codec.Encode(inheritance), 0o600,
		renameio.WithTempDir(s.dataDirectory))
}

// AbandonAllocations lists the allocations of the stale host for the conflict check of its next identity.
// isVerified means that the host has left the phase verification.Pending during boot.
func (s *State) AbandonAllocations(stale Staleness, host *node.Node, boot allocator.Boot, isVerified bool) error {
	if stale.hasClone && !isVerified {
		// The clone has answered no request, so all of its allocations are the original's.
		return nil
	}
	allocations, _ := host.Allocator.ListAllocations()
	added := make(map[string]abandonedAllocation, len(allocations))
	for _, allocation := range allocations {
		// A reboot has ended the container, and no request has been answered since.
		if !stale.hasServed && allocation.Boot != 0 && allocation.Boot != boot {
			continue
		}
		address := host.Allocator.Plan().ToAddress(allocation.Offset)
		added[allocation.ID] = abandonedAllocation{address, host.Peer().Node, stale.hasClone}
	}
	return s.Abandoned.addAllocations(added)
}

// LoadInheritance runs on the event loop, after the start of host.
func (s *State) LoadInheritance(host *node.Node) error {
	var inheritance node.Inheritance
	encoded, err := os.ReadFile(s.getInheritancePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = codec.Decode(encoded, &inheritance)
	}
	if err != nil {
		return fmt.Errorf("read the allocations of the host's previous identity from %s: %w", s.getInheritancePath(),
			err)
	}
	removeFile := func() {
		if err := os.Remove(s.getInheritancePath()); err != nil {
			s.logger.Warn("cannot remove the inherited allocations; the next start records them again", "error", err)
		}
	}
	switch {
	case s.Directories().FindLatestReset() > inheritance.LatestReset:
		// The reset of an earlier release leaves the file.
		removeFile()
	case inheritance.Node != host.Peer().Node:
		host.InheritAllocations(inheritance.Allocations, removeFile)
	case host.StaleReason() == "":
		// A crash has lost the proof of staleness, and the state has the allocations itself.
		removeFile()
	}
	return nil
}
