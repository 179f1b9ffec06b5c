package membership

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

// reportedExports collects the exports in the answers to one poll.
type reportedExports struct {
	writes []quorumWrite
	// pendingTokens holds the tokens of the pending exports of each responder that has listed them.
	pendingTokens map[hostid.ID][]uint64
}

type exportKey struct {
	author hostid.ID
	token  uint64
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

// mayWithholdExports is false during a recovery, because a pending export could complete after the takeover of a locked range.
func (p *process) mayWithholdExports() bool {
	return p.replica.Supports(replica.FeatureWithheldExports) && !p.replica.HasUnreleasedClosure()
}

// addToPoll omits each export that its author's answer does not list as pending. If it had
// completed, the checkpoint includes it. If it began after that answer, the next poll reports it
// again. Otherwise a restore of the author's disk has erased it, and the author may be using its addresses.
// That can equally be so without an answer, or after one, so mayWithhold leaves the others to their authors until those are fenced.
func (r *reportedExports) addToPoll(polled *epoch.Epoch, result *epoch.PollResult, mayWithhold bool) {
	inherited := polled.ListWithheldExports()
	exports, isHandled, withheldCount := slices.Clone(inherited), map[exportKey]bool{}, 0
	for _, write := range r.writes {
		exports = append(exports, epoch.WithheldExport{Token: write.Token, Records: write.Exports})
	}
	for index, export := range exports {
		key := exportKey{export.GetAuthor(), export.Token}
		if isHandled[key] || (index < len(inherited) && export.Records.Validate(result.Checkpoint.Span().End) != nil) {
			continue
		}
		isHandled[key] = true
		tokens, hasListed := r.pendingTokens[export.GetAuthor()]
		switch {
		case includesRecords(result.Checkpoint, export.Records):
		case hasListed && !slices.Contains(tokens, export.Token):
			result.HasOmittedExport = result.HasOmittedExport || index >= len(inherited)
		case mayWithhold && !polled.IsFencedOrRetired(export.GetAuthor()) && withheldCount+len(export.Records) <= epoch.MaxWithheldRecordCount:
			result.WithheldExports, withheldCount = append(result.WithheldExports, export), withheldCount+len(export.Records)
		default:
			result.Exports = append(result.Exports, export.Records...)
		}
	}
}

// hasForgottenExport reports whether newest withholds an export of this host that is neither pending nor complete.
func (e *exporter) hasForgottenExport(newest *epoch.Epoch) bool {
	if id := e.identity.ID; id.Domain != newest.Domain || e.identity.Phase == phaseEnded || newest.IsFencedOrRetired(id) || e.replica.IsClosed(id.Domain) {
		return false
	}
	return slices.ContainsFunc(newest.ListWithheldExports(), func(export epoch.WithheldExport) bool {
		return export.GetAuthor() == e.identity.ID && !slices.Contains(e.listPendingTokens(), export.Token) && !includesRecords(e.replica.Ring(), export.Records)
	})
}
