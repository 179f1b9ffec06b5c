package checker

import (
	"cmp"
	"net/netip"
	"slices"
	"sort"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
)

// The kinds of a successful start.
const (
	localStart = iota
	grantedStart
	claimedStart
	joinerStart
	intraSiteMove
	interSiteMove
)

var startKindNames = [...]string{
	"local start", "start that waited for a peer", "start with a specific address", "joiner's first start", "move inside a site", "move between sites",
}

// RequestReport divides the time of one kind of successful start in the measured phase.
type RequestReport struct {
	Kind         string       `json:"kind"`
	Milliseconds Distribution `json:"latency_ms"`
	// Fastest covers the fastest 90% of those starts, and Slowest the slowest 1%.
	Fastest RequestTime `json:"fastest"`
	Slowest RequestTime `json:"slowest"`
}

// RequestTime holds means. Its parts are in milliseconds, and sum to Total.
type RequestTime struct {
	Total float64 `json:"total_ms"`
	// Launch is the time until a joiner's daemon answered.
	Launch float64 `json:"launch_ms"`
	// Unsent is the driver's lag, and a joiner's wait until it served.
	Unsent float64 `json:"unsent_ms"`
	// Socket is the time outside the daemon's handler: mostly until the daemon, and then the driver, got a processor.
	// It includes all parts below for a daemon that reports no timing.
	Socket float64 `json:"socket_ms"`
	Disk   float64 `json:"disk_ms"`
	Gate   float64 `json:"gate_ms"`
	Peers  float64 `json:"peers_ms"`
	// Processor is the rest of the handler's time.
	Processor float64 `json:"processor_ms"`
	// StealPercent and IdlePercent are those of each start's machine when it was scheduled.
	StealPercent float64 `json:"steal_percent"`
	IdlePercent  float64 `json:"idle_percent"`
}

type timedStart struct {
	*request
	host *host
	// from is the scheduled time of the start, or of the join. launch is the latter's duration.
	from, launch history.Microseconds
}

func (s timedStart) getDuration() history.Microseconds { return s.Until - s.from }

// classifyClaims returns the kind of each successful start that requested an address. It is a move
// if another host made the previous such request for that address.
func (r *run) classifyClaims() map[*request]int {
	var claims []timedStart
	r.forEachStart(Interval{0, never}, func(h *host, start *request) {
		if start.claimed.IsValid() && start.Outcome == localapi.OK {
			claims = append(claims, timedStart{request: start, host: h})
		}
	})
	slices.SortFunc(claims, func(a, b timedStart) int { return cmp.Compare(a.scheduled, b.scheduled) })
	kinds, holders := map[*request]int{}, map[netip.Addr]*host{}
	for _, claim := range claims {
		switch previous := holders[claim.claimed]; {
		case previous == nil || previous == claim.host:
			kinds[claim.request] = claimedStart
		case previous.Site == claim.host.Site:
			kinds[claim.request] = intraSiteMove
		default:
			kinds[claim.request] = interSiteMove
		}
		holders[claim.claimed] = claim.host
	}
	return kinds
}

// measureRequests needs the isRepeat marks of checkContainers.
func (r *run) measureRequests() (reports []RequestReport) {
	var startsByKind [len(startKindNames)][]timedStart
	claimKinds := r.classifyClaims()
	r.forEachStart(Interval{history.FromTraceTime(r.header.MeasureFrom), never}, func(h *host, start *request) {
		if start.Outcome != localapi.OK || start.isRepeat {
			return
		}
		timed, kind := timedStart{request: start, host: h, from: start.scheduled}, localStart
		switch {
		case h.isFirstStart(start):
			kind, timed.from, timed.launch = joinerStart, h.join.At, h.join.CompletedAt()-h.join.At
		case start.isSynthetic || h.wasDown(Interval{start.scheduled, start.Until}):
			return
		case start.claimed.IsValid():
			kind = claimKinds[start]
		case start.Waited:
			kind = grantedStart
		}
		startsByKind[kind] = append(startsByKind[kind], timed)
	})
	for kind, starts := range startsByKind {
		if len(starts) == 0 {
			continue
		}
		slices.SortFunc(starts, func(a, b timedStart) int { return cmp.Compare(a.getDuration(), b.getDuration()) })
		milliseconds := make([]float64, len(starts))
		for index, start := range starts {
			milliseconds[index] = start.getDuration().Milliseconds()
		}
		reports = append(reports, RequestReport{
			Kind: startKindNames[kind], Milliseconds: summarizeValues(milliseconds),
			Fastest: computeMeanTime(starts[:findRank(tailQuantile, len(starts))+1]), Slowest: computeMeanTime(starts[findRank(0.99, len(starts)):]),
		})
	}
	return reports
}

func computeMeanTime(starts []timedStart) (mean RequestTime) {
	for _, start := range starts {
		getPart := func(index int) float64 { return history.Microseconds(start.Timing[index]).Milliseconds() }
		handler, disk, gate, peers := getPart(localapi.TotalTime), getPart(localapi.DiskTime), getPart(localapi.GateTime), getPart(localapi.PeersTime)
		mean.Total += start.getDuration().Milliseconds()
		mean.Launch += start.launch.Milliseconds()
		mean.Unsent += (start.From - start.from - start.launch).Milliseconds()
		mean.Socket += (start.Until - start.From).Milliseconds() - handler
		mean.Disk, mean.Gate, mean.Peers = mean.Disk+disk, mean.Gate+gate, mean.Peers+peers
		mean.Processor += handler - disk - gate - peers
		loads := start.host.shard.loads
		if index := sort.Search(len(loads), func(index int) bool { return loads[index].CompletedAt() > start.from }); index < len(loads) {
			ticks := loads[index].CPUTicks
			mean.StealPercent += computePercent(ticks.Steal, ticks.Total)
			mean.IdlePercent += computePercent(ticks.Idle, ticks.Total)
		}
	}
	divideValues(float64(len(starts)), &mean.Total, &mean.Launch, &mean.Unsent, &mean.Socket, &mean.Disk, &mean.Gate, &mean.Peers,
		&mean.Processor, &mean.StealPercent, &mean.IdlePercent)
	return mean
}
