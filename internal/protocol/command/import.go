package command

import (
	"cmp"
	"fmt"
	"net/netip"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/audit"
)

// importFinish is one call of FinishImport.
type importFinish struct {
	*Runner
	api.ImportFinishRequest
	// handled holds the shared addresses for which the call has requested a reservation.
	handled block.Set
	result  api.ImportFinishResult
	done    func(api.ImportFinishResult, error)
}

// FinishImport reserves the addresses that hosts share, and then declares, for the whole cluster, that the import is
// complete. Unless request.IsForced, it refuses if any host has not imported, does not answer, or was recently
// refused a link, or if a reservation fails.
func (r *Runner) FinishImport(request api.ImportFinishRequest, done func(api.ImportFinishResult, error)) {
	call := &importFinish{Runner: r, ImportFinishRequest: request, done: done}
	switch err := r.Auditor.CheckReady(); {
	case err != nil || !r.node.Replica.IsImporting():
		call.finishCall(err)
	case request.IsForced:
		call.inspectHosts()
	default:
		r.Auditor.SurveyFleet(func(survey *audit.Survey) {
			if err := r.checkHostsImported(survey); err != nil {
				call.finishCall(err)
			} else {
				call.inspectHosts()
			}
		})
	}
}

// inspectHosts repeats after any reservation, because a host may join, or go silent, at any time.
func (c *importFinish) inspectHosts() {
	c.Auditor.InspectFleet(block.Change{}, func(survey *audit.Survey, inspections []audit.Inspection) {
		var err error
		if !c.IsForced {
			err = cmp.Or(c.checkHostsImported(survey), c.checkHostAddressesImported(inspections), c.checkImportScans(inspections))
		}
		c.result.Unchecked = listUnchecked(survey, inspections)
		shared := c.collectSharedOffsets(inspections)
		shared.AndNot(&c.handled.Bitmap)
		if err != nil || shared.IsEmpty() {
			c.finishCall(err)
		} else {
			c.reserveEach(shared.ToArray())
		}
	})
}

// collectSharedOffsets returns the addresses that a host has on its own interfaces, but has left to another's import.
// That allocation ends with its host, whose successor may lack the address.
func (r *Runner) collectSharedOffsets(inspections []audit.Inspection) *block.Set {
	offsets := block.NewSet()
	for _, inspection := range inspections {
		for _, address := range inspection.Unimported {
			if offset, isUsable := r.node.Replica.Plan().ToUsableOffset(address); isUsable {
				offsets.Add(offset)
			}
		}
	}
	return offsets
}

func (c *importFinish) reserveEach(offsets []block.Offset) {
	if len(offsets) == 0 {
		c.inspectHosts()
		return
	}
	c.handled.Add(offsets[0])
	c.reserveShared(offsets[0], func(err error) {
		if err != nil && !c.IsForced {
			c.finishCall(fmt.Errorf("the import is not finished, because a shared address is not reserved: %w", err))
			return
		}
		if err != nil {
			c.environment.Logger.Warn("the forced end of the import may leave a shared address unreserved",
				"address", c.node.Replica.Plan().ToAddress(offsets[0]), "error", err)
		}
		c.reserveEach(offsets[1:])
	})
}

// reserveShared refuses the address of a container, because a reservation would hide that duplicate from a check.
func (c *importFinish) reserveShared(offset block.Offset, done func(error)) {
	c.Auditor.LookupOffset(offset, func(holder api.LookupResult, err error) {
		id := holder.AllocationID
		if id != "" && container.SelectAPIKind(id, true) != container.KindHostInterface {
			err = c.refuseCommand(advice.CauseImportIncomplete, "%q on host %q holds %s, which an interface of "+
				"another host has too; remove one of them", id, holder.Owner, holder.Address)
		}
		if err != nil {
			done(err)
			return
		}
		// The reservation is static, and so keeps the route, because the address may be a virtual IP.
		reservation := block.Reservation{Prefix: netip.PrefixFrom(holder.Address, 32), IsStatic: true, IsShared: true}
		request := PlanRequest{Change: block.Change{Reserved: &reservation}, Cancellation: c.Cancellation}
		c.ChangePlan(request, func(_ api.PlanChangeResult, err error) { done(err) })
	})
}

// finishCall ends the import, unless err is not nil or the caller has gone.
func (c *importFinish) finishCall(err error) {
	err = cmp.Or(err, c.CheckCanceled())
	if err == nil {
		err = c.node.Replica.SetFlags(replica.ImportComplete, replica.Local)
	}
	c.done(c.result, err)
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

// checkImportScans refuses if a host's scan can miss a container that its input lacks.
func (c *importFinish) checkImportScans(inspections []audit.Inspection) error {
	restricted := listRestrictions(inspections)
	if len(restricted) == 0 || c.IgnoresSandboxes {
		return nil
	}
	return c.refuseCommand(advice.CauseRestrictedScans, "the import may be incomplete, because these daemons do not inspect every network namespace: %s",
		formatList("%s", restricted))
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
		if len(inspection.Unimported) >= audit.MaxSuspectCount {
			return r.refuseCommand(advice.CauseImportIncomplete, "host %q has at least %d addresses on its interfaces "+
				"that it has not imported; reserve their CIDR", inspection.Host, audit.MaxSuspectCount)
		}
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
