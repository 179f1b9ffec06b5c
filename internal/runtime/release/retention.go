package release

import (
	"context"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/runtime/cni/portrecord"
)

// retention keeps each address on this host while a port mapping may lead to it, since no other host could remove that.
// A local ADD that gets the address removes the mapping itself. It is safe for concurrent use.
type retention struct {
	local        *allocator.Allocator
	mutex        sync.Mutex
	offsetByPath map[portrecord.PendingDelete]block.Offset
}

// retainAddresses returns those paths of candidates that exist and were not retained before.
func (r *retention) retainAddresses(candidates map[portrecord.PendingDelete]block.Offset) (added []portrecord.PendingDelete) {
	r.updateRetained(func() {
		for path, offset := range candidates {
			if _, isRetained := r.offsetByPath[path]; !isRetained && hasFile(path) {
				r.offsetByPath[path], added = offset, append(added, path)
			}
		}
	})
	return added
}

// removeMappings runs removeChainedMappings, and ends the retention for path unless a mapping may remain.
func (r *retention) removeMappings(ctx context.Context, path portrecord.PendingDelete) error {
	err := removeChainedMappings(ctx, path)
	if err == nil || strings.Contains(err.Error(), portrecord.NoMappingMessage) {
		r.updateRetained(func() { delete(r.offsetByPath, path) })
	}
	return err
}

// removeObsoletePaths ends the retention for each file that an ADD, a DEL or the last attempt has removed.
func (r *retention) removeObsoletePaths() {
	r.updateRetained(func() {
		for path := range r.offsetByPath {
			if !hasFile(path) {
				delete(r.offsetByPath, path)
			}
		}
	})
}

func (r *retention) updateRetained(update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update()
	var offsets block.Set
	for _, offset := range r.offsetByPath {
		offsets.Add(offset)
	}
	r.local.SetRetained(&offsets)
}

func hasFile(path portrecord.PendingDelete) bool { return unix.Access(string(path), unix.F_OK) == nil }
