package audit

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
)

// convergenceTimeout is the promised limit on the time in which a record reaches every connected host.
// Only a record that has been in transit for longer is a disagreement.
const convergenceTimeout = 30 * time.Second

// segmentDifference describes a segment whose hashes have differed in every pass.
type segmentDifference struct {
	index int
	// localHash and remoteHash are those of the first pass. They are sums, so a record that both hosts have merged
	// leaves the amount by which they differ unchanged. While it is unchanged, the same records are in transit.
	localHash, remoteHash uint32

	hasAmountChanged, hasLocalChanged, hasRemoteChanged bool
}

func (s segmentDifference) hasConstantAmount() bool { return !s.hasAmountChanged }

func (s segmentDifference) hasConstantHash() bool { return !s.hasLocalChanged || !s.hasRemoteChanged }

// differenceSet holds, for each host, the segments that have differed in every pass. No list is empty.
type differenceSet map[hostid.Node][]segmentDifference

func (d differenceSet) addFirstHashes(from hostid.Node, localHashes, remoteHashes []uint32) {
	delete(d, from) // A host can report twice.
	for index, localHash := range localHashes {
		if localHash != remoteHashes[index] {
			d[from] = append(d[from], segmentDifference{index: index, localHash: localHash, remoteHash: remoteHashes[index]})
		}
	}
}

func (d differenceSet) compareHashes(from hostid.Node, localHashes, remoteHashes []uint32) {
	for position := range d[from] {
		segment := &d[from][position]
		localHash, remoteHash := localHashes[segment.index], remoteHashes[segment.index]
		segment.hasAmountChanged = segment.hasAmountChanged || remoteHash-localHash != segment.remoteHash-segment.localHash
		segment.hasLocalChanged = segment.hasLocalChanged || localHash != segment.localHash
		segment.hasRemoteChanged = segment.hasRemoteChanged || remoteHash != segment.remoteHash
	}
	d.removeSegments(from, func(segment segmentDifference) bool { return localHashes[segment.index] == remoteHashes[segment.index] })
}

func (d differenceSet) removeSegments(from hostid.Node, hasConverged func(segmentDifference) bool) {
	if d[from] = slices.DeleteFunc(d[from], hasConverged); len(d[from]) == 0 {
		delete(d, from)
	}
}

// selectHosts returns those of hosts that have a segment for which isSelected is true.
func (d differenceSet) selectHosts(hosts hostSet, isSelected func(segmentDifference) bool) hostSet {
	selected := maps.Clone(hosts)
	maps.DeleteFunc(selected, func(node hostid.Node, _ api.Host) bool { return !slices.ContainsFunc(d[node], isSelected) })
	return selected
}

// excludeHosts returns those of hosts that have no segment for which isExcluded is true.
func (d differenceSet) excludeHosts(hosts hostSet, isExcluded func(segmentDifference) bool) hostSet {
	remaining := maps.Clone(hosts)
	maps.DeleteFunc(remaining, func(node hostid.Node, _ api.Host) bool { return slices.ContainsFunc(d[node], isExcluded) })
	return remaining
}

// selectDiffering returns those of hosts that have any segment.
func (d differenceSet) selectDiffering(hosts hostSet) hostSet {
	return d.selectHosts(hosts, func(segmentDifference) bool { return true })
}

// confirmDifferences follows the pass in which the hosts have taken the snapshot c.snapshotID, and calls done once.
// Afterwards c.differences holds only the segments whose disagreement is proven, because either
//
//   - their amount is unchanged after convergenceTimeout, or
//   - a snapshot is outside bounds that are convergenceTimeout older and newer.
//
// An earlier comparison with bounds of two passIntervals clears a busy fleet whose records are fast. Bounds are large, and
// delay the records on a slow link, so it omits the hosts whose hashes already show a slower record.
func (c *check) confirmDifferences(done func()) {
	// c.snapshotID is odd, so finalSnapshotID is not 0.
	hosts, finalSnapshotID := c.answered, c.snapshotID^2
	fastHosts := c.differences.excludeHosts(hosts, segmentDifference.hasConstantAmount)
	c.pollHashesUntil(hosts, c.environment.Now()+2*passInterval, 0, func() {
		c.compareBounds(c.differences.excludeHosts(fastHosts, segmentDifference.hasConstantHash), c.snapshotID, func() {
			c.pollHashesUntil(hosts, c.firstPassEnd+convergenceTimeout, finalSnapshotID, func() {
				unproven := c.differences.excludeHosts(hosts, segmentDifference.hasConstantAmount)
				c.pollHashesUntil(unproven, c.environment.Now()+convergenceTimeout, 0, func() { c.compareBounds(unproven, finalSnapshotID, done) })
			})
		})
	})
}

// pollHashesUntil compares the hashes of hosts until none differs, or until a pass has started at or after
// deadline. In that pass, the hosts take the snapshot with snapshotID, unless it is 0. It calls done once.
func (c *check) pollHashesUntil(hosts hostSet, deadline time.Duration, snapshotID uint64, done func()) {
	if hosts = c.differences.selectDiffering(hosts); len(hosts) == 0 {
		done()
		return
	}
	isLast, request := c.environment.Now()+passInterval >= deadline, pollRequest{NeedsHashes: true}
	if isLast {
		request.SnapshotID = snapshotID
	}
	c.environment.AfterFunc(passInterval, func() {
		c.pass++
		c.progress = api.CheckProgress{Pass: c.pass, HostCount: len(hosts)}
		c.startPoll(poll{
			request: request, targets: hosts,
			receive: func(from hostid.Node, answer *report) {
				c.countAnswer()
				c.differences.compareHashes(from, hashSegments(c.state.Ring()), answer.Hashes)
			},
			done: func(unanswered hostSet) {
				if c.markUnreached(unanswered); isLast {
					done()
				} else {
					c.pollHashesUntil(hosts, deadline, snapshotID, done)
				}
			},
		})
	})
}
