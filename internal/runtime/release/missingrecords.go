package release

import (
	"net/netip"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/attachment"
	"ringlet/internal/runtime/cni"
	"ringlet/internal/runtime/cni/portrecord"
)

// writeMissingRecords gives a pending delete to each attachment of this boot that lacks one, as after an ADD of an
// older plugin or with a full runtime directory. It takes the runtime's environment from one of paths with the same network.
func (r *chainedPortRemover) writeMissingRecords(allocations []allocator.Allocation, paths []portrecord.PendingDelete) {
	plan, boot, earlierMissing := r.retained.local.Plan(), r.retained.local.GetBoot(), r.isMissing
	r.isMissing = map[portrecord.PendingDelete]bool{}
	var invocationByNetwork map[string]portrecord.Invocation
	for _, allocation := range allocations {
		attached, isAttachment := cni.ParseAllocationID(allocation.ID)
		if !isAttachment || allocation.Kind != allocator.KindCNI || allocation.Boot != boot || !allocation.Namespace.IsKnown() {
			continue
		}
		addresses := []netip.Addr{plan.ToAddress(allocation.Offset)}
		path := portrecord.LocatePendingDelete(r.runtimeDirectory, allocation.ID, addresses[0])
		if hasFile(path) {
			continue
		}
		// The file is also missing for a moment during each ADD and DEL.
		if r.isMissing[path] = true; !earlierMissing[path] {
			continue
		}
		if invocationByNetwork == nil {
			invocationByNetwork = readInvocationsByNetwork(paths)
		}
		if plan.IPv6Prefix.IsValid() {
			addresses = append(addresses, plan.ToIPv6Address(allocation.Offset))
		}
		if invocation, isFound := invocationByNetwork[attached.Network]; isFound {
			// The next pass repeats a failed write.
			_ = path.WriteFile(invocation.WithAttachment(allocation.ID, attachment.Namespace(allocation.Namespace), addresses))
		}
	}
}

func readInvocationsByNetwork(paths []portrecord.PendingDelete) map[string]portrecord.Invocation {
	invocations := map[string]portrecord.Invocation{}
	for _, path := range paths {
		invocation, _ := path.ReadFile() // After an error, it has no ID.
		if attached, isAttachment := cni.ParseAllocationID(invocation.ID); isAttachment {
			invocations[attached.Network] = invocation
		}
	}
	return invocations
}
