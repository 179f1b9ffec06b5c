package audit

import (
	"maps"
	"slices"

	"ringlet/internal/core/hostid"
)

// lastDifferencePass puts two passIntervals on each side of lastPass.
const lastDifferencePass = 2*lastPass - 1

// segmentDifference describes a segment whose hashes have differed in every pass. It proves that a
// record has been in transit for two passIntervals in either of two cases:
//
//   - The hashes differ by the same amount up to lastPass. They are sums, so a record that both hosts
//     have merged leaves the amount unchanged.
//   - One host's hash is unchanged up to lastDifferencePass. The hosts differ in lastPass, so either the
//     other host still lacks a record from before the first pass, or this one never merges a record of lastPass.
//
// Otherwise compareBounds decides.
type segmentDifference struct {
	index int
	// localHash and remoteHash are those of the first pass.
	localHash, remoteHash uint32

	hasAmountChanged, hasLocalChanged, hasRemoteChanged bool
}

// isProven reports whether the hashes prove a disagreement after pass, which is at least lastPass.
func (s segmentDifference) isProven(pass int) bool {
	return !s.hasAmountChanged || (pass == lastDifferencePass && (!s.hasLocalChanged || !s.hasRemoteChanged))
}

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
	var remaining []segmentDifference
	for _, segment := range d[from] {
		localHash, remoteHash := localHashes[segment.index], remoteHashes[segment.index]
		segment.hasAmountChanged = segment.hasAmountChanged || remoteHash-localHash != segment.remoteHash-segment.localHash
		segment.hasLocalChanged = segment.hasLocalChanged || localHash != segment.localHash
		segment.hasRemoteChanged = segment.hasRemoteChanged || remoteHash != segment.remoteHash
		if localHash != remoteHash {
			remaining = append(remaining, segment)
		}
	}
	if d[from] = remaining; remaining == nil {
		delete(d, from)
	}
}

// confirmDifferences runs after pass. It polls the hosts whose disagreement is not proven yet, until
// lastDifferencePass, and calls done once. Afterwards c.differences holds only proven disagreements.
func (c *check) confirmDifferences(pass int, done func()) {
	unproven := maps.Clone(c.answered)
	for node := range c.answered {
		segments := c.differences[node]
		if segments == nil || slices.ContainsFunc(segments, func(segment segmentDifference) bool { return segment.isProven(pass) }) {
			delete(unproven, node)
		}
	}
	if len(unproven) == 0 {
		done()
		return
	}
	if pass == lastDifferencePass {
		c.compareBounds(unproven, done)
		return
	}
	c.environment.AfterFunc(passInterval, func() {
		c.startPoll(poll{
			request: pollRequest{NeedsHashes: true}, targets: unproven,
			receive: func(from hostid.Node, answer *report) {
				c.differences.compareHashes(from, hashSegments(c.state.Ring()), answer.Hashes)
			},
			done: func(unanswered hostSet) {
				c.markUnreached(unanswered)
				c.confirmDifferences(pass+1, done)
			},
		})
	})
}
