package allocator

import "ringlet/internal/core/env"

// IsAssignmentEntry reports whether a log entry of kind gives an address to an ID.
func IsAssignmentEntry(kind env.EntryKind) bool { return kind == entryAssign }
