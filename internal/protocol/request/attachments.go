package request

import "ringlet/internal/core/allocator"

// Attachment is the subject of a CNI DEL.
type Attachment struct {
	ID string
	// NamespaceInode is zero if the namespace is gone.
	NamespaceInode uint64
}

// Apply releases the allocation of the ID, unless that belongs to another namespace:
// a runtime sends DEL after a refused ADD, and late for a namespace that it has replaced.
func (a Attachment) Apply(local *allocator.Allocator) (sequence uint64) {
	allocation, _ := local.LookupID(a.ID)
	if a.NamespaceInode != 0 && allocation.Namespace.IsKnown() && allocation.Namespace.Inode != a.NamespaceInode {
		return 0
	}
	sequence, _ = local.Release(a.ID)
	return sequence
}

// ReleaseAttachments durably applies attachments, with one sync.
func (s *Service) ReleaseAttachments(attachments []Attachment) error {
	err := s.Commit(func(local *allocator.Allocator) (sequence uint64, _ error) {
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
