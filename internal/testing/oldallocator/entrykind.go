package oldallocator

import "ringlet/internal/core/env"

// IsAssignmentEntry reports whether a log entry of kind gives an address to an ID.
func IsAssignmentEntry(kind env.EntryKind) bool { return kind == entryAssign }

// IsReleaseEntry reports whether a log entry of kind is a release. It is valid after any earlier part
// of the log, because whichever ID holds its offset there was released before it.
func IsReleaseEntry(kind env.EntryKind) bool { return kind == entryRelease }
