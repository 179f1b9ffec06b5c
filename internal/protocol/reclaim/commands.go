package reclaim

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

const (
	// MaxTargetCount limits the hosts that one Reclaim names.
	MaxTargetCount = epoch.MaxMemberCount
	// maxRecentlyRetiredCount limits the retired members that can still be named.
	maxRecentlyRetiredCount = 256
	// maxListedCount limits the hosts that one message lists.
	maxListedCount = 20
)

func (r *Reclaimer) recordRetired(change replica.Change) {
	if change.Previous == nil || (change.Delta != nil && len(change.Delta.Removed) == 0) {
		return
	}
	candidates := change.Previous.Members
	if change.Delta != nil {
		candidates = nil
		for _, index := range change.Delta.Removed {
			candidates = append(candidates, change.Previous.Members[index])
		}
	}
	for _, member := range candidates {
		if change.Epoch.IsRetired(member.ID) {
			r.recentlyRetired = append(r.recentlyRetired, member)
		}
	}
	r.recentlyRetired = r.recentlyRetired[max(0, len(r.recentlyRetired)-maxRecentlyRetiredCount):]
}

// resolveTargets returns the distinct hosts that an operator has named.
func (r *Reclaimer) resolveTargets(targets []string) ([]*epoch.Member, error) {
	if len(targets) > MaxTargetCount {
		return nil, fmt.Errorf("%d hosts exceed the limit of %d for one command", len(targets), MaxTargetCount)
	}
	currentByName, retiredByName := make(map[string][]*epoch.Member), make(map[string][]*epoch.Member)
	for _, newest := range r.replica.Epochs() {
		for _, member := range newest.Members {
			currentByName[normalizeName(member.Name)] = append(currentByName[normalizeName(member.Name)], member)
		}
	}
	for _, member := range r.recentlyRetired {
		retiredByName[normalizeName(member.Name)] = []*epoch.Member{member}
	}
	var members []*epoch.Member
	isResolved := make(map[hostid.ID]bool)
	for _, target := range targets {
		matches := currentByName[normalizeName(target)]
		if id, err := hostid.Parse(target); err == nil {
			if intended := r.findIntendedMember(id); intended != nil {
				return nil, api.NewRefusal(api.OperationFailed, advice.CauseUnknownHost, "no member has the identity %q, which differs only slightly from that of %s", target, intended)
			}
			matches = r.resolveIdentity(id)
		} else if len(matches) == 0 {
			matches = retiredByName[normalizeName(target)]
		}
		switch {
		case len(matches) == 0:
			return nil, api.NewRefusal(api.OperationFailed, advice.CauseUnknownHost, "no member has the name or identity %q; a host whose space was reclaimed is no longer a member", target)
		case len(matches) > 1:
			return nil, fmt.Errorf("the name %q is ambiguous; use one of the identities of %s", target, FormatMembers(matches))
		case !isResolved[matches[0].ID]:
			isResolved[matches[0].ID] = true
			members = append(members, matches[0])
		}
	}
	return members, nil
}

func normalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// findIntendedMember returns the member whose identity id is a mistyped form of, or nil. Every absent identity
// counts as retired, but node IDs are random, so no retired one is within maxMistypedDigitCount digits of a member's.
func (r *Reclaimer) findIntendedMember(id hostid.ID) *epoch.Member {
	const maxMistypedDigitCount = 4
	newest := r.replica.Epoch(id.Domain)
	if newest == nil || len(newest.ListNodeMembers(id.Node)) > 0 {
		return nil
	}
	for _, member := range newest.Members {
		difference := uint64(member.ID.Node ^ id.Node)
		if bits.OnesCount64((difference|difference>>1|difference>>2|difference>>3)&0x1111111111111111) <= maxMistypedDigitCount {
			return member
		}
	}
	return nil
}

func (r *Reclaimer) resolveIdentity(id hostid.ID) []*epoch.Member {
	switch newest := r.replica.Epoch(id.Domain); {
	case newest == nil || id.IsPool():
		return nil
	case newest.IsRetired(id):
		if index := slices.IndexFunc(r.recentlyRetired, func(member *epoch.Member) bool { return member.ID == id }); index >= 0 {
			return []*epoch.Member{r.recentlyRetired[index]}
		}
		return []*epoch.Member{{ID: id}}
	case newest.FindMember(id) == nil:
		return nil
	default:
		return []*epoch.Member{newest.FindMember(id)}
	}
}

// FormatMembers names the first of members, and counts the rest.
func FormatMembers(members []*epoch.Member) string {
	var names []string
	for _, member := range members[:min(len(members), maxListedCount)] {
		names = append(names, member.String())
	}
	if len(members) > maxListedCount {
		names = append(names, fmt.Sprintf("and %d more", len(members)-maxListedCount))
	}
	return strings.Join(names, ", ")
}
