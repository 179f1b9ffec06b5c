package daemon

import "ringlet/internal/core/env"

type discardingAppender struct{}

func (discardingAppender) Append(env.EntryKind, []byte) uint64 { return 0 }
