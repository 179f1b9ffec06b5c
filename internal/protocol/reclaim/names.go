package reclaim

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

// CheckIdentities returns an error unless every target is an identity. A replacement often
// has its predecessor's name, so evidence against a name could end a host that runs.
func (r *Reclaimer) CheckIdentities(targets []string) error {
	var problems []error
	for _, target := range targets {
		if _, err := hostid.Parse(target); err != nil && len(problems) < maxListedCount {
			problems = append(problems, r.explainName(target))
		}
	}
	return errors.Join(problems...)
}

// explainName returns an error that lists the identities with name.
func (r *Reclaimer) explainName(name string) error {
	var lines []string
	for _, newest := range r.replica.Epochs() {
		for _, member := range newest.Members {
			if normalizeName(member.Name) == normalizeName(name) {
				lines = append(lines, fmt.Sprintf("  %s  # %s in site %q, %s", advice.FormatDeclaration(member.ID), member.State, newest.Site, r.describeLastAnswer(member)))
			}
		}
	}
	if len(lines) == 0 {
		return fmt.Errorf("%q is no identity, and no member has that name; a host whose space was reclaimed is no longer a member", name)
	}
	return fmt.Errorf("nothing has changed: %q is a name, which a replacement may have too. Declare the identity of the machine that is gone:\n%s",
		name, strings.Join(lines, "\n"))
}

func (r *Reclaimer) describeLastAnswer(member *epoch.Member) string {
	switch since, isKnown := r.inactiveSince[member.ID]; {
	case member.State == epoch.Active:
		return "heard from in the latest poll"
	case isKnown:
		return fmt.Sprintf("last heard from about %s ago", (r.environment.Now() - since).Round(time.Second))
	default:
		return "last heard from before this daemon started"
	}
}

// recordInactive notes the time at which an epoch first shows a member as inactive.
func (r *Reclaimer) recordInactive(change replica.Change) {
	if change.Previous == nil {
		return
	}
	if r.inactiveSince == nil {
		r.inactiveSince = make(map[hostid.ID]time.Duration)
	}
	maps.DeleteFunc(r.inactiveSince, func(id hostid.ID, _ time.Duration) bool {
		return id.Domain == change.Epoch.Domain && (change.Epoch.IsRetired(id) || change.Epoch.HasState(id, epoch.Active))
	})
	candidates := change.Previous.Members
	if change.Delta != nil {
		candidates = nil
		for _, transition := range change.Delta.Transitions {
			candidates = append(candidates, change.Previous.Members[transition.Index])
		}
	}
	for _, member := range candidates {
		if member.State == epoch.Active && !change.Epoch.HasState(member.ID, epoch.Active) && !change.Epoch.IsRetired(member.ID) {
			r.inactiveSince[member.ID] = r.environment.Now()
		}
	}
}
