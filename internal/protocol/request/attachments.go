package request

import (
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/attachment"
)

// Attachment is the subject of a CNI DEL.
type Attachment struct {
	ID string
	// Namespace has only a Path if the namespace is gone, and is zero if the DEL names none.
	Namespace allocator.Namespace
	// Origin is nil for a DEL of this boot that no ADD of the ID can have followed.
	Origin *Origin
	// Caller may be nil.
	Caller Caller
}

// Origin is the time of a DEL that was read from the data directory, and so may have been
// applied before. A field is zero if an older release wrote the DEL.
type Origin struct {
	Boot   allocator.Boot
	Uptime time.Duration
}

// Apply releases the allocation of the ID, if the DEL is for that allocation.
func (a Attachment) Apply(local *allocator.Allocator) (sequence uint64) {
	for {
		allocation, found := local.LookupID(a.ID)
		if found && (isDisconnected(a.Caller) || !a.matchesAllocation(allocation, local.GetBoot())) {
			return 0
		}
		if sequence, isReleased := local.ReleaseIfUnchanged(a.ID, allocation.Revision); isReleased || !found {
			return sequence
		}
	}
}

func (a Attachment) matchesAllocation(allocation allocator.Allocation, currentBoot allocator.Boot) bool {
	switch {
	case !attachment.Namespace(allocation.Namespace).IsNamedBy(attachment.Namespace(a.Namespace)):
		return false
	case a.Origin == nil:
		// A namespace that exists now is not one of an earlier boot, whatever its inode and cookie.
		return !a.Namespace.IsKnown() || !allocation.Namespace.IsKnown() || allocation.Boot == currentBoot
	case a.Origin.Boot == allocation.Boot:
		return allocation.Uptime <= a.Origin.Uptime
	case a.Origin.Boot == 0:
		// An older release's DEL has no time, and may come from a backup. So it releases only what is as old.
		return allocation.Uptime == 0
	default:
		// Boots have no order. But an allocation without an Uptime is an older release's,
		// or was saved at cluster version 1, and then its boot may be unknown.
		return allocation.Uptime == 0 && allocation.Boot != currentBoot
	}
}

// ReleaseAttachments durably applies attachments, with one sync.
func (s *Service) ReleaseAttachments(attachments []Attachment) error {
	err := s.Commit(func(local *allocator.Allocator) (sequence uint64, _ error) {
		if err := s.path.node.CheckAllocationsComplete(); err != nil {
			return 0, err
		}
		for _, attachment := range attachments {
			sequence = max(sequence, attachment.Apply(local))
		}
		return sequence, nil
	})
	for _, attachment := range attachments {
		s.observer.RecordRelease(attachment.ID, err)
	}
	return err
}
