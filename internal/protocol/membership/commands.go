package membership

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"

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

// commandChecker validates operator commands and resolves the hosts that they name.
type commandChecker struct {
	*process
	identity *identityKeeper
	reporter *reporter
	poller   *poller
	waitList *waitList

	// recentlyRetired lets a repeated operator command still resolve a name.
	recentlyRetired []*epoch.Member
	// inactiveSince holds when this process saw each member stop being active.
	inactiveSince map[hostid.ID]time.Duration
}

func (c *commandChecker) recordRetired(change replica.Change) {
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
			c.recentlyRetired = append(c.recentlyRetired, member)
		}
	}
	c.recentlyRetired = c.recentlyRetired[max(0, len(c.recentlyRetired)-maxRecentlyRetiredCount):]
}

// resolveTargets returns the distinct hosts that an operator has named.
func (c *commandChecker) resolveTargets(targets []string) ([]*epoch.Member, error) {
	if len(targets) > MaxTargetCount {
		return nil, fmt.Errorf("%d hosts exceed the limit of %d for one command", len(targets), MaxTargetCount)
	}
	currentByName, retiredByName := make(map[string][]*epoch.Member), make(map[string][]*epoch.Member)
	for _, newest := range c.replica.Epochs() {
		for _, member := range newest.Members {
			currentByName[normalizeName(member.Name)] = append(currentByName[normalizeName(member.Name)], member)
		}
	}
	for _, member := range c.recentlyRetired {
		retiredByName[normalizeName(member.Name)] = []*epoch.Member{member}
	}
	var members []*epoch.Member
	isResolved := make(map[hostid.ID]bool)
	for _, target := range targets {
		matches := currentByName[normalizeName(target)]
		if id, err := hostid.Parse(target); err == nil {
			if intended := c.findIntendedMember(id); intended != nil {
				return nil, api.NewRefusal(api.OperationFailed, advice.CauseUnknownHost, "no member has the identity %q, which differs only slightly from that of %s", target, intended)
			}
			matches = c.resolveIdentity(id)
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
func (c *commandChecker) findIntendedMember(id hostid.ID) *epoch.Member {
	const maxMistypedDigitCount = 4
	newest := c.replica.Epoch(id.Domain)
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

func (c *commandChecker) resolveIdentity(id hostid.ID) []*epoch.Member {
	switch newest := c.replica.Epoch(id.Domain); {
	case newest == nil || id.IsPool():
		return nil
	case newest.IsRetired(id):
		if index := slices.IndexFunc(c.recentlyRetired, func(member *epoch.Member) bool { return member.ID == id }); index >= 0 {
			return []*epoch.Member{c.recentlyRetired[index]}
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

// checkCommand returns an error if the host cannot run an operator command that involves peers.
func (c *commandChecker) checkCommand() error {
	switch {
	case c.identity.StaleReason != "":
		return fmt.Errorf("the data directory is an old copy (%s); run the command on another host", c.identity.StaleReason)
	case c.replica.Genesis() == nil:
		return errors.New(c.reporter.explainNotReady())
	case len(c.poller.polls)+len(c.waitList.waiters) >= maxCommandCount:
		return fmt.Errorf("the limit of %d concurrent commands is reached; retry when one has finished", maxCommandCount)
	}
	return nil
}
