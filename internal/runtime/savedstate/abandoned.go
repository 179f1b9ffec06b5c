package savedstate

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/google/renameio/v2"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/view"
)

const abandonedFileName = "abandoned-allocations.json"

// abandonedAllocation was held under a state that proved stale. Its container may still run.
type abandonedAllocation struct {
	Address netip.Addr  `json:"address"`
	Node    hostid.Node `json:"node"`
	// HasClone means that another process goes on allocating under Node.
	HasClone bool `json:"rival,omitempty"`
}

// AbandonedList holds abandoned allocations until their IDs are released. Its file
// is in the runtime directory, so that, like the containers, it survives a
// restart of the daemon but not a reboot. It is safe for concurrent use.
type AbandonedList struct {
	path   string
	logger *slog.Logger
	mutex  sync.Mutex
	byID   map[string]abandonedAllocation
}

func loadAbandonedList(runtimeDirectory string, logger *slog.Logger) *AbandonedList {
	list := &AbandonedList{path: filepath.Join(runtimeDirectory, abandonedFileName), logger: logger}
	encoded, err := os.ReadFile(list.path)
	if err == nil {
		err = json.Unmarshal(encoded, &list.byID)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Error("cannot read the abandoned allocations; their conflicts will not be reported", "path", list.path,
			"error", err)
	}
	return list
}

func (l *AbandonedList) addAllocations(added map[string]abandonedAllocation) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byID == nil {
		l.byID = make(map[string]abandonedAllocation)
	}
	maps.Copy(l.byID, added)
	return l.saveFile()
}

// RemoveAllocation follows the release of id.
func (l *AbandonedList) RemoveAllocation(id string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, found := l.byID[id]; found {
		delete(l.byID, id)
		if err := l.saveFile(); err != nil {
			l.logger.Warn("cannot update the abandoned allocations; a restart will list the ID again", "id", id,
				"error", err)
		}
	}
}

func (l *AbandonedList) copyAllocations() map[string]abandonedAllocation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.byID)
}

func (l *AbandonedList) saveFile() error {
	encoded, err := json.Marshal(l.byID)
	if err != nil {
		return err
	}
	return renameio.WriteFile(l.path, encoded, 0o600, renameio.WithTempDir(filepath.Dir(l.path)))
}

// AddConflicts adds to overview a conflict for each abandoned allocation
// whose address another identity owns. It runs on the event loop of host.
func (l *AbandonedList) AddConflicts(overview *api.Overview, host *node.Node) {
	allocations, protectedCount := l.copyAllocations(), 0
	for _, id := range slices.Sorted(maps.Keys(allocations)) {
		offset, isInside := host.Allocator.Plan().ToOffset(allocations[id].Address)
		if _, isReplaced := host.Allocator.LookupID(id); isReplaced || !isInside {
			continue
		}
		owner := host.Replica.Ring().Lookup(offset).Owner
		hasStoppedOwner := owner.Node == allocations[id].Node && !allocations[id].HasClone
		if owner.IsZero() || hasStoppedOwner {
			protectedCount++
			continue
		}
		overview.Conflicts = append(overview.Conflicts, api.Conflict{
			Addresses: allocations[id].Address.String(), AllocationIDs: []string{id},
			Message: fmt.Sprintf("%q got the address from a stale copy of this host's state, but %s owns it; "+
				"restart the container, or run `ringlet release ID` if it is gone",
				id, view.DescribeHost(host.Replica, owner)),
		})
	}
	if protectedCount > 0 {
		overview.Notices = append(overview.Notices, fmt.Sprintf(
			"this host abandoned a stale identity that held %d allocations, listed in %s; restart those containers, "+
				"then reclaim the old identity unless a copy of it runs elsewhere",
			protectedCount, l.path))
	}
}
