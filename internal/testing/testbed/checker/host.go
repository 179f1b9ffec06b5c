package checker

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"sort"
	"strings"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/topology"
	"ringlet/internal/testing/testbed/trace"
)

// request is an allocation or a release. Its Interval runs from send to reply.
type request struct {
	Interval
	localapi.Reply
	container                        string
	scheduled                        history.Microseconds
	pool                             string
	claimed                          netip.Addr
	isRelease, isQueued, isSynthetic bool
	// isRepeat marks an allocation for a container that already held an address.
	// mayRepeat marks one that follows a request without a reply.
	isRepeat, mayRepeat bool
}

// sample was true at some instant of its Interval.
type sample struct {
	Interval
	freeCount, rangeCount int
	grantCount            int64
	pools                 []localapi.PoolStatus
}

type digestObservation struct {
	Interval
	digest string
}

// host is one machine's life, from founding or joining until departure.
type host struct {
	topology.Host
	shard *shard
	// predecessor had the same name earlier.
	predecessor *host

	requests                   []request // in order for each container
	floorRequests              map[trace.Op]startList
	samples                    []sample
	digests                    []digestObservation
	listings, resources, rings []history.Record
	failures                   []history.Record // crashes and failed starts
	identities                 []string

	// down covers the times when the daemon was killed or paused. starting covers
	// the times from a start until the daemon was seen to serve.
	down, starting intervalSet
	lastStart      history.Record
	// startDurations are the times until serving, by the op that started the daemon.
	startDurations map[trace.Op][]float64
	// damagedAt is the last wipe or restore that the daemon may not have repaired.
	damagedAt history.Microseconds
	// isRuntimeStateMissing is set from a reboot until the daemon serves again.
	isRuntimeStateMissing bool
	// stateLosses are the faults that removed the last intact copy of the state.
	stateLosses intervalSet

	join, leave              history.Record // the last attempts
	destroyedAt, reclaimedAt history.Microseconds
}

func newHost(location topology.Host, owner *shard) *host {
	return &host{
		Host: location, shard: owner, floorRequests: map[trace.Op]startList{},
		starting: intervalSet{{-never, never}}, lastStart: history.Record{At: -never}, startDurations: map[trace.Op][]float64{},
		damagedAt: never, destroyedAt: never, reclaimedAt: never,
	}
}

func (h *host) applyFault(record history.Record) error {
	if record.Op == trace.Join {
		h.join = record
	}
	switch record.Op {
	case trace.Kill, trace.Pause:
		h.down.openInterval(record.At)
	case history.Crash:
		h.down.openInterval(record.At)
		h.failures = append(h.failures, record)
	case trace.Resume:
		h.down.closeInterval(record.CompletedAt())
	case trace.Join, trace.Restart, trace.Reboot, trace.Upgrade:
		h.applyStart(record)
	case trace.WipeDisk, trace.RestoreDisk:
		h.damagedAt = record.CompletedAt()
		h.detectStateLoss(record)
	case trace.Leave:
		h.down.openInterval(record.At)
		h.leave = record
	case trace.Destroy:
		h.down.openInterval(record.At)
		h.destroyedAt = record.At
	case trace.Command:
		if record.Message != "" {
			h.failures = append(h.failures, record)
		}
	case trace.SnapshotDisk:
	default:
		return fmt.Errorf("unknown op %q", record.Op)
	}
	return nil
}

func (h *host) applyStart(record history.Record) {
	h.down.openInterval(record.At)
	h.starting.openInterval(record.At)
	h.lastStart = record
	if record.Op == trace.Reboot {
		h.isRuntimeStateMissing = true
		h.detectStateLoss(record)
	}
	if record.Message != "" {
		h.failures = append(h.failures, record)
		return
	}
	h.down.closeInterval(record.CompletedAt())
}

func (h *host) detectStateLoss(fault history.Record) {
	if h.damagedAt != never && h.isRuntimeStateMissing {
		h.stateLosses = append(h.stateLosses, Interval{fault.At, fault.CompletedAt()})
	}
}

func (h *host) applyServing(record history.Record) {
	if !record.Status.IsServing() || record.At < h.lastStart.CompletedAt() {
		return
	}
	if h.getIdentity() != record.Status.HostID {
		h.identities = append(h.identities, record.Status.HostID)
	}
	if h.starting.isOpen() {
		h.starting.closeInterval(record.CompletedAt())
		op := h.lastStart.Op
		h.startDurations[op] = append(h.startDurations[op], (record.CompletedAt() - h.lastStart.SentAt()).Milliseconds())
	}
	h.isRuntimeStateMissing = false
	if h.damagedAt <= h.lastStart.SentAt() {
		h.damagedAt = never
	}
}

func (h *host) sortObservations() {
	slices.SortStableFunc(h.samples, func(first, second sample) int { return cmp.Compare(first.From, second.From) })
	slices.SortStableFunc(h.digests, func(first, second digestObservation) int { return cmp.Compare(first.From, second.From) })
}

// getIdentity returns the newest identity, or "" if the host never served.
func (h *host) getIdentity() string {
	if len(h.identities) == 0 {
		return ""
	}
	return h.identities[len(h.identities)-1]
}

// listClosedIdentities returns the identities that the host replaced without changing
// its node, as the survivor of a closed domain does. An identity ends with "-NODE".
func (h *host) listClosedIdentities() (closed []string) {
	for index := 1; index < len(h.identities); index++ {
		previous := h.identities[index-1]
		if strings.HasSuffix(h.identities[index], previous[max(0, strings.LastIndex(previous, "-")):]) {
			closed = append(closed, previous)
		}
	}
	return closed
}

// getEndTime returns the time after which nothing is known to run on the host.
func (h *host) getEndTime() history.Microseconds {
	return min(h.getDestructionTime(), h.shard.progress)
}

func (h *host) getDestructionTime() history.Microseconds {
	return min(h.destroyedAt, h.shard.destroyedAt)
}

// wasDown reports whether the daemon was stopped at any time in period.
func (h *host) wasDown(period Interval) bool {
	return h.down.overlapsInterval(period) || h.shard.outages.overlapsInterval(period) || period.Until >= h.getEndTime()
}

// wasServing reports whether the daemon ran and served throughout period.
func (h *host) wasServing(period Interval) bool {
	return !h.wasDown(period) && !h.starting.overlapsInterval(period)
}

// wasSampled reports whether the daemon served throughout period, and answered a sample on each side of it.
func (h *host) wasSampled(period Interval) bool {
	return h.wasServing(period) && h.listSamplesAround(period) != nil
}

// mayOwnSpace is false before the host's join, and after its leave or reclaim.
func (h *host) mayOwnSpace(period Interval) bool {
	hasLeft := h.leave.Op != "" && h.leave.Message == "" && h.leave.CompletedAt() < period.From
	return (h.join.Op == "" || h.join.At <= period.Until) && !hasLeft && h.reclaimedAt >= period.From
}

// measureRunningTime returns the part of period that follows the daemon's last pause in it.
func (h *host) measureRunningTime(period Interval) history.Microseconds {
	for _, stopped := range slices.Concat(h.down, h.shard.outages) {
		if stopped.overlapsInterval(period) {
			period.From = min(period.Until, stopped.Until)
		}
	}
	return period.Until - period.From
}

// hasHadFault reports whether the daemon was ever paused, killed or stopped, apart from its upgrade.
func (h *host) hasHadFault() bool {
	return len(h.down) > len(h.startDurations[trace.Upgrade])+len(h.startDurations[trace.Join]) || len(h.shard.outages) > 0 || h.getEndTime() != never
}

func (h *host) hasDeparted() bool { return h.leave.Op != "" || h.getDestructionTime() != never }

// isRemaining reports whether the host should be serving at the end of the run.
func (h *host) isRemaining() bool { return !h.hasDeparted() && h.shard.endedAt != never }

// findFinalListing returns the listing that was taken once the run had settled.
func (h *host) findFinalListing() (history.Record, bool) {
	if len(h.listings) == 0 {
		return history.Record{}, false
	}
	last := h.listings[len(h.listings)-1]
	return last, last.At >= h.shard.settledAt
}

// listSamplesAround returns the samples from the last before period to the
// first after it, or nil if either is missing.
func (h *host) listSamplesAround(period Interval) []sample {
	beforeIndex := sort.Search(len(h.samples), func(index int) bool { return h.samples[index].From > period.From }) - 1
	for beforeIndex >= 0 && h.samples[beforeIndex].Until > period.From {
		beforeIndex--
	}
	afterIndex := sort.Search(len(h.samples), func(index int) bool { return h.samples[index].From >= period.Until })
	if beforeIndex < 0 || afterIndex == len(h.samples) {
		return nil
	}
	return h.samples[beforeIndex : afterIndex+1]
}
