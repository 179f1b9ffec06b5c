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
	// amount is the difference of the hashes in the first pass. They are sums, so a record that both hosts have
	// merged leaves it unchanged. While it is unchanged, the same records are in transit.
	amount           uint32
	hasAmountChanged bool
}

// differenceSet holds, for each host, the segments that have differed in every pass. No list is empty.
type differenceSet map[hostid.Node][]segmentDifference

func (d differenceSet) addFirstHashes(from hostid.Node, localHashes, remoteHashes []uint32) {
	delete(d, from) // A host can report twice.
	for index, localHash := range localHashes {
		if localHash != remoteHashes[index] {
			d[from] = append(d[from], segmentDifference{index: index, amount: remoteHashes[index] - localHash})
		}
	}
}

func (d differenceSet) compareHashes(from hostid.Node, localHashes, remoteHashes []uint32) {
	for position := range d[from] {
		segment := &d[from][position]
		segment.hasAmountChanged = segment.hasAmountChanged || remoteHashes[segment.index]-localHashes[segment.index] != segment.amount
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

// confirmDifferences follows the pass in which hosts have taken the snapshot c.snapshotID, at least snapshotDelay after
// the first pass. It calls done once. Afterwards c.differences holds only proven disagreements.
//
// Each further pass removes the segments whose hashes are equal, or whose previous snapshot lies within its bounds.
// The passes are at doubling intervals, so a slow record delays the check in proportion to its own delay. A segment is proven if:
//
//   - its amount is unchanged after convergenceTimeout; or
//   - its snapshot is outside bounds that are convergenceTimeout older and newer.
func (c *check) confirmDifferences(hosts hostSet, snapshotDelay time.Duration, done func()) {
	if hosts = c.differences.selectHosts(hosts, func(segmentDifference) bool { return true }); len(hosts) == 0 {
		done()
		return
	}
	isFinal, previousSnapshotID := snapshotDelay >= convergenceTimeout, c.snapshotID
	interval := convergenceTimeout
	if !isFinal {
		interval = max(passInterval, min(snapshotDelay, convergenceTimeout-c.getTimeSinceFirstPass()))
	}
	c.environment.AfterFunc(interval, func() {
		delay := c.getTimeSinceFirstPass()
		c.pass++
		c.progress, c.snapshotID = api.CheckProgress{Pass: c.pass, HostCount: len(hosts)}, c.environment.Random.Uint64()|1
		c.startPoll(poll{
			request: pollRequest{NeedsHashes: true, SnapshotID: c.snapshotID}, targets: hosts,
			receive: func(from hostid.Node, answer *report) {
				c.countAnswer()
				c.differences.compareHashes(from, hashSegments(c.state.Ring()), answer.Hashes)
			},
			done: func(unanswered hostSet) {
				c.markUnreached(unanswered)
				if delay >= convergenceTimeout {
					for node := range c.differences.selectHosts(hosts, func(segment segmentDifference) bool { return !segment.hasAmountChanged }) {
						delete(hosts, node)
					}
				}
				c.compareBounds(hosts, previousSnapshotID, func() {
					if isFinal {
						done()
					} else {
						c.confirmDifferences(hosts, delay, done)
					}
				})
			},
		})
	})
}

func (c *check) getTimeSinceFirstPass() time.Duration { return c.environment.Now() - c.firstPassEnd }
