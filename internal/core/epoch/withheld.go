package epoch

import (
	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// An export that only voters hold may be missing from its author's restored disk, and the author may be using its
// addresses. So a round publishes none while its author may run. The epochs keep it for the takeover of that author.

const (
	withheldExportsKey = 59
	// MaxWithheldRecordCount limits the records of ListWithheldExports. A round publishes the exports beyond it.
	MaxWithheldRecordCount = 4096
)

// WithheldExport is a quorum write that its author may have completed.
type WithheldExport struct {
	Token uint64 `cbor:"1,keyasint"`
	// Records is not empty, and has one author.
	Records ring.Records `cbor:"2,keyasint"`
}

// GetAuthor returns the host that has written the export.
func (w WithheldExport) GetAuthor() hostid.ID { return w.Records[0].Author }

// ListWithheldExports returns the exports that the round of e has neither published nor dropped.
func (e *Epoch) ListWithheldExports() (exports []WithheldExport) {
	for _, export := range decodeExtension[[]WithheldExport](e.Extensions, withheldExportsKey) {
		if len(export.Records) > 0 {
			exports = append(exports, export)
		}
	}
	return exports
}

func (e *Epoch) recordWithheldExports(poll *PollResult) {
	if len(poll.WithheldExports) > 0 || e.Extensions[withheldExportsKey] != nil {
		e.Extensions = e.Extensions.Merge(codec.Extensions{withheldExportsKey: codec.Encode(poll.WithheldExports)})
	}
}
