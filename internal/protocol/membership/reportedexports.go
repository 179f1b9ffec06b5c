package membership

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// reportedExports collects the exports in the answers to one poll.
type reportedExports struct {
	writes []quorumWrite
	// pendingTokens holds the tokens of the pending exports of each responder that has listed them.
	pendingTokens map[hostid.ID][]uint64
}

func (e *exporter) listPendingTokens() (tokens []uint64) {
	for _, export := range e.pending {
		tokens = append(tokens, export.write.Token)
	}
	return tokens
}

func (r *reportedExports) recordAnswer(message *answer) {
	if message.HasExportTokens {
		r.pendingTokens[message.Host.ID] = message.ExportTokens
	}
	for _, stored := range message.Writes {
		if len(stored.Write.Exports) > 0 {
			r.writes = append(r.writes, stored.Write)
		}
	}
}

// addToPoll omits each export that its author's answer does not list as pending. If it had
// completed, the checkpoint includes it. If it began after that answer, the next poll reports it
// again. Otherwise a restore of the author's disk has erased it, and the author may be using its addresses.
func (r *reportedExports) addToPoll(result *epoch.PollResult) {
	for _, write := range r.writes {
		if tokens, hasListed := r.pendingTokens[write.Exports[0].Author]; !hasListed || slices.Contains(tokens, write.Token) {
			result.Exports = append(result.Exports, write.Exports...)
		} else if !includesRecords(result.Checkpoint, write.Exports) {
			result.HasOmittedExport = true
		}
	}
}
