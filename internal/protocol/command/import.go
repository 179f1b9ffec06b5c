package command

import (
	"cmp"
	"fmt"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/block"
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
		if err := r.checkHostsImported(survey); err != nil {
			done(api.Empty{}, err)
			return
		}
		// A host may join, or go silent, during the scans.
		r.Auditor.InspectFleet(block.Change{}, func(survey *audit.Survey, inspections []audit.Inspection) {
			if err := cmp.Or(r.checkHostsImported(survey), r.checkHostAddressesImported(inspections), request.CheckCanceled()); err != nil {
				done(api.Empty{}, err)
			} else {
				setComplete()
			}
		})
	})
}

func (r *Runner) checkHostsImported(survey *audit.Survey) error {
	if err := r.checkRecoveryFinished(); err != nil {
		return err
	}
	notImported, unreached := survey.SelectHosts(func(answer audit.SurveyAnswer) bool { return !answer.HasImported }), survey.ListUnreached()
	switch refusals := listRefusals(survey, func(string) bool { return true }); {
	case len(notImported)+len(unreached) > 0:
		return r.refuseCommand(advice.CauseImportIncomplete, "the import is incomplete: not imported: %s; unreachable: %s; import on each of them first",
			formatList("%q", notImported), formatList("%q", unreached))
	case len(refusals) > 0:
		return r.refuseCommand(advice.CauseImportIncomplete, "a host was refused in the last minute, so it may not have imported: %s; "+
			"let it join and import, or stop its daemon, and repeat this command a minute later", formatList("%s", refusals))
	}
	return nil
}

// checkHostAddressesImported refuses if no host has allocated an address of a host's own interface.
// An import skips a gateway that another host has imported, and that host may have gone since.
func (r *Runner) checkHostAddressesImported(inspections []audit.Inspection) error {
	// A host without a complete scan may be the only one that still has such an address.
	if err := r.checkScansComplete(inspections); err != nil {
		return err
	}
	var allocated block.Set
	for _, inspection := range inspections {
		allocated.Or(&inspection.Allocated.Bitmap)
	}
	var missing []string
	for _, inspection := range inspections {
		for _, address := range inspection.Unimported {
			if offset, isUsable := r.node.Replica.Plan().ToUsableOffset(address); isUsable && !allocated.Contains(offset) {
				missing = append(missing, fmt.Sprintf("%s on host %q", address, inspection.Host))
			}
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return r.refuseCommand(advice.CauseImportIncomplete, "the import is incomplete, because no host has reported an allocation for these addresses of hosts' interfaces: %s; "+
		"repeat the import on each of those hosts", formatList("%s", missing))
}
