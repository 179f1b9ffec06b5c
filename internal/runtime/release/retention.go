package release

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/runtime/cni/portrecord"
)

// retention keeps each address on this host while a port mapping may lead to it, since no other host could remove that.
// A local ADD that gets the address removes the mapping itself. It is safe for concurrent use.
type retention struct {
	local  *allocator.Allocator
	mutex  sync.Mutex
	byPath map[portrecord.PendingDelete]retainedAddress
}

type retainedAddress struct {
	offset    block.Offset
	startTime time.Time
}

// retainAddresses returns those paths of candidates that exist and were not retained before.
func (r *retention) retainAddresses(candidates map[portrecord.PendingDelete]block.Offset) (added []portrecord.PendingDelete) {
	r.updateRetained(func() {
		for path, offset := range candidates {
			if _, isRetained := r.byPath[path]; !isRetained && hasFile(path) {
				r.byPath[path], added = retainedAddress{offset, time.Now()}, append(added, path)
			}
		}
	})
	return added
}

// removeUnmappedPaths ends the retention for each of paths to whose addresses no rule leads, and returns the others.
// It lists the rules once for each environment, since portmap takes a tenth of a second even for a container without ports.
func (r *retention) removeUnmappedPaths(ctx context.Context, paths []portrecord.PendingDelete) (remaining []portrecord.PendingDelete) {
	// A failed listing is nil.
	listingByEnvironment := map[[4]string]map[string]bool{}
	var unmapped []portrecord.PendingDelete
	for _, path := range paths {
		invocation, _ := path.ReadFile() // After an error, it has no addresses.
		addresses := strings.Fields(invocation.GetVariable(portrecord.AddressesVariable))
		environment := [...]string{
			invocation.Executable, invocation.GetVariable("PATH"), invocation.GetVariable(portrecord.AbsentProgramsVariable),
			strconv.FormatBool(portrecord.HasIPv6Address(invocation.GetVariable)),
		}
		isMapped, isListed := listingByEnvironment[environment]
		if !isListed && len(addresses) > 0 {
			isMapped = listDestinations(ctx, invocation)
			listingByEnvironment[environment] = isMapped
		}
		if isMapped == nil || len(addresses) == 0 || hasMappedAddress(invocation, isMapped) {
			remaining = append(remaining, path)
		} else {
			unmapped = append(unmapped, path)
		}
	}
	r.updateRetained(func() {
		for _, path := range unmapped {
			delete(r.byPath, path)
		}
	})
	return remaining
}

func hasMappedAddress(invocation portrecord.Invocation, isMapped map[string]bool) bool {
	return slices.ContainsFunc(strings.Fields(invocation.GetVariable(portrecord.AddressesVariable)), func(address string) bool { return isMapped[address] })
}

// hasListedMapping reports whether a working listing shows a rule that leads to an address of path.
func hasListedMapping(ctx context.Context, path portrecord.PendingDelete) bool {
	invocation, err := path.ReadFile()
	return err == nil && hasMappedAddress(invocation, listDestinations(ctx, invocation))
}

// listDestinations returns nil if portrecord.ListingCommand fails, as it does in an older plugin.
func listDestinations(ctx context.Context, invocation portrecord.Invocation) (isMapped map[string]bool) {
	output, err := runPlugin(ctx, invocation, portrecord.ListingCommand)
	if err != nil {
		return nil
	}
	isMapped = map[string]bool{}
	for address := range strings.FieldsSeq(string(output)) {
		isMapped[address] = true
	}
	return isMapped
}

func (r *retention) countOlderThan(age time.Duration) (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, address := range r.byPath {
		// A gated address may be that of a running container.
		_, isGated := r.local.LookupGated(address.offset)
		if _, isAllocated := r.local.LookupOffset(address.offset); !isAllocated && !isGated && time.Since(address.startTime) > age {
			count++
		}
	}
	return count
}

// removeMappings runs removeChainedMappings, and ends the retention for path unless a mapping may remain.
func (r *retention) removeMappings(ctx context.Context, path portrecord.PendingDelete) error {
	err := removeChainedMappings(ctx, path)
	// The plugin succeeds and keeps the file if the container still has its interface.
	if !hasFile(path) || (err != nil && strings.Contains(err.Error(), portrecord.NoMappingMessage)) {
		r.updateRetained(func() { delete(r.byPath, path) })
	}
	return err
}

// removeObsoletePaths ends the retention for each file that an ADD, a DEL or the last attempt has removed.
func (r *retention) removeObsoletePaths() {
	r.updateRetained(func() {
		for path := range r.byPath {
			if !hasFile(path) {
				delete(r.byPath, path)
			}
		}
	})
}

func (r *retention) updateRetained(update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update()
	var offsets block.Set
	for _, address := range r.byPath {
		offsets.Add(address.offset)
	}
	r.local.SetRetained(&offsets)
}

func hasFile(path portrecord.PendingDelete) bool { return unix.Access(string(path), unix.F_OK) == nil }
