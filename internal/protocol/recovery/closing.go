package recovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
)

// A closure needs no evidence. A mistaken one costs availability, and never gives a duplicate.

// resolveSilentLines sets existing and silentNames. A silent name gets no identity: each row
// with that name may be a destroyed namesake's, and an operator would list it instead of the name.
func (s *step) resolveSilentLines() {
	s.existing = maps.Clone(s.poll.answered)
	s.silentNames = make(map[string]api.Host)
	// A host that has left a lost domain is listed until that domain is closed, so its line must not prevent the closure.
	leftCounts := make(map[string]int)
	for _, answer := range s.poll.answers {
		if answer.HasLeft {
			leftCounts[normalizeLine(answer.Name)]++
		}
	}
	for line, machines := range s.machines {
		for _, listed := range machines {
			switch {
			case listed.node != 0:
				s.existing[listed.node] = true
			case leftCounts[line] > 0:
				leftCounts[line]--
			default:
				s.silentNames[line] = api.Host{Name: line}
			}
		}
	}
	for _, newest := range s.replica.ListPeerEpochs() {
		for _, member := range newest.Members {
			name := normalizeLine(member.Name)
			if _, isSilent := s.silentNames[name]; isSilent && member.State != epoch.Fenced && !s.poll.answered[member.ID.Node] {
				s.existing[member.ID.Node], s.silentNames[name] = true, api.Host{Name: member.Name, Site: newest.Site}
			}
		}
	}
}

// listUnlistedStorageFailures returns the running members that the inventory lacks, and that cannot answer because their disks have failed.
func (s *step) listUnlistedStorageFailures() (unlisted []api.RecoverWait) {
	for _, newest := range s.replica.ListPeerEpochs() {
		for _, member := range newest.Members {
			if !s.existing[member.ID.Node] && member.State != epoch.Fenced && s.member.HasFailedStorage(member.ID.Node) {
				unlisted = append(unlisted, api.RecoverWait{Reason: api.WaitUnlistedHost, Host: describeMember(newest, member)})
			}
		}
	}
	return unlisted
}

// hasQuorum reports whether nodes can run a round after polled, or after an epoch that was decided during the poll.
func (s *step) hasQuorum(polled *epoch.Epoch, nodes paxos.NodeSet) bool {
	return polled.IsPollQuorum(nodes) || s.replica.Epoch(polled.Domain).IsPollQuorum(nodes)
}

// listLostDomains returns the open domains that can never take all their space over again.
func (s *step) listLostDomains() (lost []hostid.Domain) {
	isFrozen := make(map[hostid.Domain]bool)
	for _, answer := range s.poll.answers {
		for _, domain := range answer.Frozen {
			isFrozen[domain] = true
		}
	}
	for _, polled := range s.poll.epochs {
		if !s.hasQuorum(polled, s.existing) || isFrozen[polled.Domain] || polled.AwaitsAbsentHosts() || !s.replica.Epoch(polled.Domain).CanCloseGaps(s.existing) {
			lost = append(lost, polled.Domain)
		}
	}
	for _, domain := range s.poll.closures.ListOpenDomains() {
		// Its founder has spread the closures, and has failed before it spread the first epoch.
		if s.replica.Epoch(domain) == nil {
			lost = append(lost, domain)
		}
	}
	return lost
}

// closeDomains adds a closure that keeps the known domains other than lost.
func (s *step) closeDomains(lost []hostid.Domain, isForced bool) error {
	closure := epoch.Closure{ID: s.environment.Random.Uint64()}
	var lostSites []string
	largestCount := 0
	for _, newest := range s.replica.Epochs() {
		if slices.Contains(lost, newest.Domain) {
			lostSites = append(lostSites, newest.Site)
			continue
		}
		closure.Open = append(closure.Open, newest.Domain)
		if count := s.countExistingMembers(newest); count > largestCount {
			closure.Candidate, largestCount = newest.Domain, count
		}
	}
	hasSilentMachine := len(s.silentNames) > 0 || len(s.existing) > len(s.poll.answered)
	switch needsNewDomain := closure.Candidate == 0; {
	case s.poll.closures.Count() >= epoch.MaxClosureCount:
		return fmt.Errorf("the cluster has reached the limit of %d closures", epoch.MaxClosureCount)
	case needsNewDomain && s.member.HasLeft():
		return errors.New("this host has left the cluster, so it cannot found the domain that replaces the lost one; run the command on another host")
	case needsNewDomain && hasSilentMachine && !isForced:
		// All space would stay locked until that machine answers.
		s.awaitSite(api.WaitForce, s.self.Site)
		for _, name := range slices.Sorted(maps.Keys(s.silentNames)) {
			s.awaitHost(api.WaitSilentMachine, s.silentNames[name])
		}
		return nil
	}
	s.environment.Counters.Increment("recovery.closures_added")
	s.environment.Logger.Warn("closing the domains that have lost their quorum", "sites", lostSites, "domains", lost)
	slices.Sort(lostSites)
	s.result.ClosedSites = append(s.result.ClosedSites, slices.Compact(lostSites)...)
	s.awaitSite(api.WaitRound, s.self.Site)
	if closure.Candidate == 0 {
		return s.foundCandidate(closure)
	}
	return s.storeClosure(closure, nil)
}

func (s *step) countExistingMembers(newest *epoch.Epoch) (count int) {
	for _, member := range newest.Members {
		if member.State != epoch.Fenced && s.existing[member.ID.Node] {
			count++
		}
	}
	return count
}

func (s *step) storeClosure(added epoch.Closure, earlier *epoch.Closures) error {
	return s.replica.StoreClosures(earlier.Merge(&epoch.Closures{Elements: []epoch.Closure{added}}), replica.Local)
}

// foundCandidate stores closure with a new, unreleased domain as its candidate. The only
// voter is the identity that this host takes there.
func (s *step) foundCandidate(closure epoch.Closure) error {
	s.environment.Counters.Increment("recovery.candidates_founded")
	closure.Candidate = hostid.DrawDomain(s.environment.Random)
	closure.Open = append(closure.Open, closure.Candidate)
	if err := s.storeClosure(closure, s.replica.Closures().AddOpenDomain(closure.Candidate)); err != nil {
		return err
	}
	voter := hostid.ID{Domain: closure.Candidate, Epoch: epoch.FounderEpoch + 1, Node: s.self.Node}
	first := epoch.NewFirst(closure.Candidate, s.self.Site, nil, []hostid.ID{voter})
	first.InheritPeakMemberCount(s.replica.AllEpochs()...)
	first.Closure.Count = s.replica.Closures().Count()
	return s.replica.StoreEpoch(first, replica.Local)
}
