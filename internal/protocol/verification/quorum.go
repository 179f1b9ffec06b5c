package verification

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/hubs"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/protocol/query"
)

// A running witness may have been cut off since an old disk was imaged, and an idle host cannot tell.
// So after a long downtime the host also needs the answers of a majority, which it asks itself.

const (
	// maxSampleSize limits the members that stand for a site whose voters are silent.
	maxSampleSize = 2 * epoch.MaxVoterCount
	// maxAttemptPeriod limits the number of requestIntervals between two attempts.
	maxAttemptPeriod = 8
	// firstRemoteAttempt, counted in requestIntervals from 1, follows two attempts within the site.
	firstRemoteAttempt = 4
)

// hasCurrentWitnesses reports whether the confirmed witnesses cannot have been cut off for over MaxDowntime.
// That does not matter to a host that has neither a row nor a range.
func (v *Verifier) hasCurrentWitnesses() bool {
	if v.progress.IsRecent || !v.isAdmitted(v.self.Node) || v.getOperatorValidity() > 0 || v.hasMajority() {
		return true
	}
	if v.majorityQueryID == 0 {
		v.askMajority()
	}
	return false
}

// isEstablished reports whether a majority of the domain of newest shows that the witnesses are current. An outdated minority
// can found a domain, but cannot give it space: an export needs the donor's quorum, and a takeover a complete inventory.
// A domain that has the host's row counts too, because the host has joined it while it was confirmed.
func (v *Verifier) isEstablished(newest *epoch.Epoch) bool {
	return len(newest.ListNodeMembers(v.self.Node)) > 0 || !v.isAdmitted(v.self.Node) ||
		v.state.Ring().HasOwner(func(owner hostid.ID) bool { return owner.Domain == newest.Domain })
}

// awaitsInventory reports whether a recovery has closed every established domain, so that no majority can confirm the host.
func (v *Verifier) awaitsInventory() bool {
	return !v.progress.IsRecent && v.getOperatorValidity() == 0 && v.state.HasUnreleasedClosure() && !slices.ContainsFunc(v.state.Epochs(), v.isEstablished)
}

// hasSiteMajority reports whether the domains that satisfy isReached have most members of the established domains of site.
// A split can leave a site with a second domain of a few hosts, whose voters do not stand for the others.
func (v *Verifier) hasSiteMajority(site string, isReached func(newest *epoch.Epoch) bool) bool {
	reachedCount, totalCount := 0, 0
	for _, newest := range v.state.Epochs() {
		if newest.Site != site || !v.isEstablished(newest) {
			continue
		}
		// A new domain has voters before it has a member.
		memberCount := max(1, countUnfencedMembers(newest))
		if totalCount += memberCount; isReached(newest) {
			reachedCount += memberCount
		}
	}
	return 2*reachedCount > totalCount
}

func countUnfencedMembers(newest *epoch.Epoch) (count int) {
	for _, member := range newest.Members {
		if member.State != epoch.Fenced {
			count++
		}
	}
	return count
}

// hasMajority also accepts the voters of another site, whose hosts are current although the host's own site may be lost.
func (v *Verifier) hasMajority() bool {
	reached := paxos.NodeSet{v.self.Node: true}
	for node := range v.voterReachedAt {
		reached[node] = v.hasReached(node)
	}
	return v.hasVoterQuorum() || v.isMajorityOfAnySite(reached)
}

// AcceptsConfirmedWitness reports whether a confirmed witness is enough for a host that lacks its site's quorum, and reaches the hosts in reached.
func (v *Verifier) AcceptsConfirmedWitness(reached paxos.NodeSet) bool {
	return v.progress.IsRecent || !v.isAdmitted(v.self.Node) || v.isMajorityOfAnySite(reached)
}

func (v *Verifier) isMajorityOfAnySite(reached paxos.NodeSet) bool {
	return slices.ContainsFunc(v.state.Epochs(), func(candidate *epoch.Epoch) bool {
		return (candidate.Site == v.self.Site || candidate.Voters.IsMajority(reached)) && v.hasSiteMajority(candidate.Site, func(newest *epoch.Epoch) bool {
			if newest.Site != v.self.Site {
				return newest.IsNominalMajority(selectMembers(newest, reached))
			}
			return newest.IsNominalMajority(reached) || listMemberSample(newest, v.self.Site).IsMajority(reached)
		})
	})
}

// selectMembers returns the nodes that have a row in newest. Its borrowed voters may be cut off from all of those.
func selectMembers(newest *epoch.Epoch, nodes paxos.NodeSet) paxos.NodeSet {
	members := maps.Clone(nodes)
	maps.DeleteFunc(members, func(node hostid.Node, _ bool) bool { return len(newest.ListNodeMembers(node)) == 0 })
	return members
}

func (v *Verifier) hasReached(node hostid.Node) bool {
	reachedAt, found := v.voterReachedAt[node]
	return found && v.environment.Now()-reachedAt < maxVoterAge
}

// listWitnessedEpochs returns the newest epochs of the host's site and of its witnesses' sites.
func (v *Verifier) listWitnessedEpochs() []*epoch.Epoch {
	return slices.DeleteFunc(slices.Clone(v.state.Epochs()), func(newest *epoch.Epoch) bool {
		return newest.Site != v.self.Site && !slices.ContainsFunc(v.witnesses, func(known witness) bool { return known.site == newest.Site })
	})
}

// listMemberSample returns unfenced members from all parts of the table, if newest belongs to site and has several.
func listMemberSample(newest *epoch.Epoch, site string) (sample epoch.Voters) {
	stride := (len(newest.Members) + maxSampleSize - 1) / maxSampleSize
	for index, member := range newest.Members {
		if index%stride == 0 && member.State != epoch.Fenced {
			sample = append(sample, member.ID)
		}
	}
	if newest.Site != site || len(sample) < 2 {
		return nil
	}
	return sample
}

// askMajority asks the voters of the host's site first, and its members and the witnesses' sites in later attempts. A host with
// running neighbors has no witness in another site, so from firstRemoteAttempt on, each attempt also asks the next of the largest sites.
func (v *Verifier) askMajority() {
	attemptCount, remoteAttemptCount := uint(0), 0
	v.majorityQueryID = v.queries.Start(query.Query[witnessAnswer]{
		Interval:     requestInterval,
		BuildRequest: func(id uint64, _ time.Duration) any { return witnessRequest{QueryID: id} },
		Send: func(_ []hostid.Node, isRepeat bool, request any) {
			if attemptCount++; bits.OnesCount(attemptCount) > 1 && attemptCount%maxAttemptPeriod != 0 {
				return
			}
			epochs := v.listWitnessedEpochs()
			if attemptCount >= firstRemoteAttempt {
				epochs = append(epochs, v.selectRemoteSite(remoteAttemptCount)...)
				remoteAttemptCount++
			}
			for _, node := range v.listMajorityTargets(epochs, isRepeat) {
				v.network.Send(node, messaging.KindWitnessRequest, request)
			}
		},
		HandleAnswer: func(from hostid.Node, answer *witnessAnswer) (isAccepted bool, err error) {
			v.voterReachedAt[from] = v.environment.Now()
			v.mergeVoterAges(answer)
			v.updatePhase()
			return false, nil
		},
	})
}

// selectRemoteSite returns the newest epochs of another site. Successive values of index cycle through the largest ones.
func (v *Verifier) selectRemoteSite(index int) []*epoch.Epoch {
	memberCounts := make(map[string]int)
	for _, newest := range v.state.Epochs() {
		if newest.Site != v.self.Site {
			memberCounts[newest.Site] += countUnfencedMembers(newest)
		}
	}
	if len(memberCounts) == 0 {
		return nil
	}
	sites := slices.SortedFunc(maps.Keys(memberCounts), func(first, second string) int {
		return cmp.Or(cmp.Compare(memberCounts[second], memberCounts[first]), cmp.Compare(first, second))
	})
	site := sites[index%min(len(sites), hubs.MaxCount)]
	return slices.DeleteFunc(slices.Clone(v.state.Epochs()), func(newest *epoch.Epoch) bool { return newest.Site != site })
}

func (v *Verifier) listMajorityTargets(epochs []*epoch.Epoch, isRepeat bool) (targets []hostid.Node) {
	for _, newest := range epochs {
		if isRepeat || newest.Site == v.self.Site {
			targets = append(targets, newest.ListNominalVoters().ListNodes()...)
		}
		if isRepeat {
			targets = append(targets, listMemberSample(newest, v.self.Site).ListNodes()...)
		}
	}
	slices.Sort(targets)
	return slices.DeleteFunc(slices.Compact(targets), func(node hostid.Node) bool { return node == v.self.Node || v.hasReached(node) })
}
