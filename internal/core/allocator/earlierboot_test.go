package allocator

import (
	"errors"
	"testing"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/knownbug"
)

// Collection frees a CNI allocation of an earlier boot. At cluster version 1, only the first
// start of a boot marks the restored allocations as earlier, so this is a later one that follows an older release.
func TestVersion1RestartRemembersTheBootOfAnAllocation(t *testing.T) {
	f := newFixture(t, block.NewSpan(0, 8))
	f.SetBoot(1)
	leaked := f.allocateWithAttributes(t, "cni/pods/web/eth0", Attributes{})
	var violation error
	if restored, _ := f.restoreInBoot(t, 2)[0].LookupID(leaked.ID); restored.Boot == 2 {
		violation = errors.New("the allocation of boot 1 counts as one of boot 2")
	}
	knownbug.ExpectFailure(t, "K22", violation)
}
