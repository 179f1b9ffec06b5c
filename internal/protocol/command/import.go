package command

import (
	"cmp"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/audit"
)

// FinishImport declares, for the whole cluster, that the import is complete. Unless
// request.IsForced, it refuses if any host has not imported, does not answer, or was recently refused a link.
func (r *Runner) FinishImport(request api.ImportFinishRequest, done func(api.Empty, error)) {
	setComplete := func() { done(api.Empty{}, r.node.Replica.SetFlags(replica.ImportComplete, replica.Local)) }
	if err := r.Auditor.CheckReady(); err != nil {
		done(api.Empty{}, err)
		return
	}
	if request.IsForced || !r.node.Replica.IsImporting() {
		setComplete()
		return
	}
	r.Auditor.SurveyFleet(func(survey *audit.Survey) {
		if err := cmp.Or(r.checkRecoveryFinished(), request.CheckCanceled()); err != nil {
			done(api.Empty{}, err)
			return
		}
		notImported, unreached := survey.SelectHosts(func(answer audit.SurveyAnswer) bool { return !answer.HasImported }), survey.ListUnreached()
		switch refusals := listRefusals(survey, func(string) bool { return true }); {
		case len(notImported)+len(unreached) > 0:
			done(api.Empty{}, r.refuseCommand(advice.CauseImportIncomplete, "the import is incomplete: not imported: %s; unreachable: %s; import on each of them first",
				formatList("%q", notImported), formatList("%q", unreached)))
		case len(refusals) > 0:
			done(api.Empty{}, r.refuseCommand(advice.CauseImportIncomplete, "a host was refused in the last minute, so it may not have imported: %s; "+
				"let it join and import, or stop its daemon, and repeat this command a minute later", formatList("%s", refusals)))
		default:
			setComplete()
		}
	})
}
