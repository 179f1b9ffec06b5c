package audit

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/overlap"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/view"
)

// ScanTimeout is how long a poll waits for the namespace scan of a reachable host.
const ScanTimeout = 20 * time.Second

// Inspection is what one reachable host has found in its kernel.
type Inspection struct {
	Host api.Host
	// ScanError, if not empty, says why the host has no complete scan.
	ScanError string
	// Restriction, if not empty, says why the host's daemon may not inspect every namespace.
	Restriction string
	// Unprotected lists addresses that an interface has, and that the host neither holds nor keeps gated as
	// their owner. Only a claim can protect such an address, and it may arrive after the owner has allocated it.
	Unprotected []netip.Addr
	Overlaps    overlap.Findings
	LacksIPv6   bool
}

// InspectHosts has each reachable host of survey scan its namespaces, and judge them under the
// plan after change, which may be zero. It calls done once, with one element for each of those hosts.
// A host that stops answering surveys before it has reported moves to the unreached hosts of survey.
func (a *Auditor) InspectHosts(survey *Survey, change block.Change, done func([]Inspection)) {
	byNode, targets := map[hostid.Node]Inspection{}, survey.collectReachable()
	request := pollRequest{NeedsUnprotected: true, Change: change}
	// An older daemon reports a failed scan only in the first pass of a check.
	if len(survey.SelectHosts(func(answer SurveyAnswer) bool { return !answer.MaxVersion.Supports(replica.FeatureHostInspection) })) > 0 {
		request.NeedsSets, request.NeedsHashes = true, true
	}
	id := a.startPoll(poll{
		request: request, targets: targets, isBroadcast: true, needsCompleteScan: true,
		receive: func(from hostid.Node, answer *report) {
			kernel := answer.getKernelReport()
			if makesAddition := change != (block.Change{}); makesAddition && !answer.MaxVersion.Supports(replica.FeatureHostInspection) {
				kernel.Restriction = cmp.Or(kernel.Restriction, "its daemon is too old to check its routes")
			}
			byNode[from] = Inspection{
				Host: answer.describeHost(), ScanError: kernel.ScanError, Restriction: kernel.Restriction,
				Unprotected: answer.Unprotected, Overlaps: answer.Overlaps, LacksIPv6: answer.LacksIPv6,
			}
		},
		done: func(unanswered hostSet) {
			for node, host := range unanswered {
				byNode[node] = Inspection{Host: host, ScanError: cmp.Or(byNode[node].ScanError, fmt.Sprintf("no result within %s", ScanTimeout))}
			}
			done(slices.SortedFunc(maps.Values(byNode), func(left, right Inspection) int { return view.CompareHosts(left.Host, right.Host) }))
		},
	})
	a.surveyUnreported(id, survey, func(node hostid.Node, _ api.Host) bool { _, found := byNode[node]; return found })
}

// surveyUnreported repeats survey for the hosts that have not reported to the inspection id, which
// then waits only for those that answer. That tells a slow scan from a host that has stopped.
func (a *Auditor) surveyUnreported(id uint64, survey *Survey, hasReported func(hostid.Node, api.Host) bool) {
	a.environment.AfterFunc(reportTimeout/3, func() {
		unreported := survey.collectReachable()
		if maps.DeleteFunc(unreported, hasReported); len(unreported) == 0 {
			return
		}
		a.startPoll(poll{targets: unreported, receive: func(hostid.Node, *report) {}, done: func(silent hostSet) {
			maps.DeleteFunc(silent, hasReported)
			survey.markUnreached(silent)
			a.queries.RemoveTargets(id, slices.Collect(maps.Keys(silent)))
			a.surveyUnreported(id, survey, hasReported)
		}})
	})
}

// InspectMembers is InspectHosts for the hosts that may be allocating, without the delay of a survey before it.
func (a *Auditor) InspectMembers(done func([]Inspection)) {
	survey := &Survey{answers: map[hostid.Node]SurveyAnswer{}, unreached: hostSet{}}
	for node, host := range a.listTargets() {
		survey.answers[node] = SurveyAnswer{Host: host, MaxVersion: a.state.Version()}
	}
	a.InspectHosts(survey, block.Change{}, done)
}

// listUnprotected returns the local Inspection.Unprotected.
func (a *Auditor) listUnprotected(change block.Change, configured []netip.Addr) (unprotected []netip.Addr) {
	plan := a.state.Plan()
	next, _ := plan.Apply(change) // After an error it is plan.
	for _, address := range configured {
		offset, isUsable := next.ToUsableOffset(address)
		if !isUsable || len(unprotected) == MaxSuspectCount {
			continue
		}
		// The gate omits the usable addresses that hosts may share, such as a bridge's old gateway.
		_, wasUsable := plan.ToUsableOffset(address)
		_, isGated := a.local.LookupGated(offset)
		if _, isHeld := a.local.LookupHolder(offset); !isHeld && (isGated || !wasUsable) {
			unprotected = append(unprotected, address)
		}
	}
	return unprotected
}
