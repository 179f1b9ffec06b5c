package checker

import (
	"errors"
	"fmt"
	"slices"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/topology"
	"ringlet/internal/testing/testbed/trace"
)

// shard is the history of one machine.
type shard struct {
	history.Run
	coldStart history.Record
	outages   intervalSet
	loads     []history.Record
	// probes are those of the disk and of the round trip.
	probes   []history.Record
	arrivals []history.Arrival
	// progress is the time before which every request that was sent is recorded.
	progress history.Microseconds
	// sampledAt is the last time at which a daemon of the machine answered a sample.
	sampledAt history.Microseconds
	// isTimed means that the arrivals of ring records cover every host of the machine.
	isTimed bool
	// Each of these is never if it did not happen.
	settledAt, endedAt, destroyedAt history.Microseconds
}

// run is the merged history of all machines.
type run struct {
	header        trace.Header
	skew          history.Microseconds
	end           history.Microseconds
	shards        []*shard
	hosts         []*host
	hostsByName   map[string]*host // the newest host of each name
	networkFaults []history.Record
	partitions    []partitionPeriod
	commands      []history.Record
	reclaims      []history.Record
	// blocks is sorted by address.
	blocks       []addedBlock
	pools        []poolRange
	reservations []reservation
	diskProbes   []history.Record
	// propagations run from each ring record's creation to its arrival at the last host.
	propagations    map[recordKey]propagation
	rangesByHash    map[string][]localapi.Range
	hashByDigest    map[string]string
	opCounts        map[string]int
	voterSetsBySite map[string][]voterSet
	// isMachineDestroyed also covers machines whose shard was lost with them.
	isMachineDestroyed map[int]bool
}

func loadRun(paths []string, options Options) (*run, error) {
	if len(paths) == 0 {
		return nil, errors.New("no history file was given")
	}
	r := &run{
		hostsByName: map[string]*host{}, rangesByHash: map[string][]localapi.Range{},
		hashByDigest: map[string]string{}, opCounts: map[string]int{}, isMachineDestroyed: map[int]bool{},
		propagations: map[recordKey]propagation{}, voterSetsBySite: map[string][]voterSet{},
	}
	for _, path := range paths {
		if err := history.ReadFile(path, r.addRecord); err != nil {
			return nil, err
		}
	}
	if r.shards[0].MachineCount > 1 {
		r.skew = history.ToMicroseconds(options.ClockSkew)
	}
	r.applyReclaims()
	r.applyExternalFaults(options.ExternalFaults)
	r.buildPartitionPeriods()
	r.applyCommands()
	for _, h := range r.hosts {
		h.sortObservations()
	}
	return r, nil
}

// applyReclaims needs every shard, because a machine also times the reclaims of other machines' hosts.
func (r *run) applyReclaims() {
	for _, record := range r.reclaims {
		// Several hosts may have had the name in turn.
		for _, h := range r.hosts {
			if h.Name == record.Host && h.destroyedAt <= record.At+r.skew {
				h.reclaimedAt = min(h.reclaimedAt, record.At)
			}
		}
	}
}

func (r *run) addShard(part history.Run) error {
	if !part.Trace.CIDR.Addr().Is4() {
		return fmt.Errorf("cidr %q is not an IPv4 block", part.Trace.CIDR)
	}
	if len(r.shards) == 0 {
		r.header = part.Trace
	} else {
		first := r.shards[0]
		isSameRun := part.MachineCount == first.MachineCount && len(part.Trace.Bursts) == len(first.Trace.Bursts) &&
			part.Origin.Sub(first.Origin).Abs() < history.Second.Duration()
		if !isSameRun {
			return fmt.Errorf("it belongs to the run at %v, but the first file belongs to the run at %v", part.Origin, first.Origin)
		}
		if r.findShard(part.MachineIndex) != nil {
			return fmt.Errorf("an earlier file already covers machine %d", part.MachineIndex)
		}
		r.header.Hosts = append(r.header.Hosts, part.Trace.Hosts...)
		for index, burst := range part.Trace.Bursts {
			r.header.Bursts[index].Hosts = append(r.header.Bursts[index].Hosts, burst.Hosts...)
		}
	}
	r.shards = append(r.shards, &shard{Run: part, progress: -never, settledAt: never, endedAt: never, destroyedAt: never})
	for _, founder := range part.Trace.Hosts {
		r.addHost(founder.Name, founder.Site)
	}
	return nil
}

func (r *run) findShard(machineIndex int) *shard {
	if index := slices.IndexFunc(r.shards, func(s *shard) bool { return s.MachineIndex == machineIndex }); index >= 0 {
		return r.shards[index]
	}
	return nil
}

func (r *run) addHost(name, site string) {
	current := r.shards[len(r.shards)-1]
	added := newHost(topology.Host{Name: name, Site: site, Machine: current.MachineIndex}, current)
	added.predecessor = r.hostsByName[name]
	r.hosts = append(r.hosts, added)
	r.hostsByName[name] = added
}

func (r *run) addRecord(record history.Record) error {
	if record.Op == history.Begin {
		return r.addShard(*record.Run)
	}
	r.end = max(r.end, record.CompletedAt())
	current := r.shards[len(r.shards)-1]
	switch record.Op {
	case history.ColdStart:
		current.coldStart = record
	case history.Outage:
		current.outages = append(current.outages, Interval{record.At, record.CompletedAt()})
	case history.MachineLoad:
		current.loads = append(current.loads, record)
	case history.Progress:
		current.progress = record.At
	case history.Settle:
		current.settledAt = record.At
	case history.End:
		current.endedAt, current.progress = record.At, never
	case history.Propagation:
		current.isTimed = len(record.Hosts) == 0
		current.arrivals = append(current.arrivals, record.Arrivals...)
		r.addArrivals(record.Arrivals)
	case history.Voters:
		r.addVoters(current, record)
	case history.DiskProbe:
		r.diskProbes, current.probes = append(r.diskProbes, record), append(current.probes, record)
	case history.RoundTripProbe:
		current.probes = append(current.probes, record)
	case trace.Partition, trace.Heal:
		r.networkFaults = append(r.networkFaults, record)
	case history.Reclaimed:
		r.reclaims = append(r.reclaims, record)
	default:
		return r.addHostRecord(record)
	}
	return nil
}

func (r *run) addHostRecord(record history.Record) error {
	if record.Op == trace.Join {
		r.addHost(record.Host, record.Site)
	}
	h := r.hostsByName[record.Host]
	if h == nil {
		return fmt.Errorf("op %q names the unknown host %q", record.Op, record.Host)
	}
	period := Interval{record.SentAt(), record.CompletedAt()}
	switch record.Op {
	case trace.Allocate, trace.Release:
		r.opCounts[string(record.Op)]++
		h.requests = append(h.requests, request{
			Interval: period, Reply: record.Reply, container: record.Container, scheduled: record.At, claimed: record.Claimed, pool: record.Pool,
			isRelease: record.Op == trace.Release, isQueued: record.IsQueued, isSynthetic: record.IsSynthetic,
		})
	case trace.SyncFloor, trace.MemoryFloor:
		h.floorRequests[record.Op] = append(h.floorRequests[record.Op], &request{Interval: period, Reply: record.Reply, scheduled: record.At, isQueued: record.IsQueued})
	case history.Sample:
		h.shard.sampledAt = max(h.shard.sampledAt, record.At)
		if status := record.Status; status.IsServing() {
			h.samples = append(h.samples, sample{period, status.FreeCount, status.RangeCount, record.GrantCount, status.Pools})
		}
	case history.Digest:
		h.digests = append(h.digests, digestObservation{period, record.Status.RingDigest})
	case history.Listing:
		h.listings = append(h.listings, record)
	case history.Resources:
		h.resources = append(h.resources, record)
	case history.Ring:
		h.rings = append(h.rings, record)
		r.hashByDigest[record.Status.RingDigest] = record.RingHash
		if record.Ranges != nil {
			r.rangesByHash[record.RingHash] = record.Ranges
		}
	case history.Serving:
		h.applyServing(record)
	default:
		if r.opCounts[string(record.Op)]++; record.Op == trace.Command && len(record.Arguments) > 0 {
			r.commands = append(r.commands, record)
		}
		return h.applyFault(record)
	}
	return nil
}
