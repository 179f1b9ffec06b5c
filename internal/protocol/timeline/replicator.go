package timeline

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"ringlet/internal/core/backoff"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/query"
)

const (
	// copyInterval batches the events of one copy. A destroyed host loses about that much of its history.
	copyInterval = 10 * time.Second
	copyTimeout  = 5 * time.Second
	// One request has up to maxPartCount parts and maxCopyBytes of data.
	maxPartCount = 256
	maxCopyBytes = 16 << 10
	// A backlog is copied at these rates, in bytes per second. Between sites, the link may be thin.
	localCopyRate, remoteCopyRate = 256 << 10, 4 << 10
	// maxAppendCount limits the requests that wait for the recipient's disk.
	maxAppendCount = 8
	// refusedSize answers a part that the recipient is no holder of, or cannot store.
	refusedSize = -1
)

var retryPolicy = backoff.Policy{Initial: copyInterval, Limit: 5 * time.Minute}

// part has no data if the sender does not know the size of the recipient's copy.
type part struct {
	_       struct{} `cbor:",toarray"`
	Segment SegmentID
	Offset  int64
	Data    []byte
}

type copyRequest struct {
	ID    uint64 `cbor:"1,keyasint"`
	Parts []part `cbor:"2,keyasint"`
}

type copyAnswer struct {
	ID uint64 `cbor:"1,keyasint"`
	// Sizes has the size of the recipient's copy for each part, or refusedSize, or ExpiredSize.
	Sizes []int64 `cbor:"2,keyasint"`
}

// remoteCopy is the next holder's copy of a segment.
type remoteCopy struct {
	holder hostid.Node
	// size is valid if isKnown.
	size    int64
	isKnown bool
	// retryAt is the loop time at which retryDelay ends, after a request without a result.
	retryAt, retryDelay time.Duration
}

// Replicator copies each stored segment to its next holder, one request at a time. A host that is no
// longer a holder deletes a segment once a holder has all of it. It runs on the event loop.
type Replicator struct {
	Host
	placement placement
	copies    map[SegmentID]*remoteCopy
	task      *env.Task
	// hasGrown means that NotifyGrowth has been called since the last plan.
	hasGrown atomic.Bool
	// isCopying means that a request is being read from the store, or awaits its answer.
	isCopying   bool
	queries     *query.Client[copyAnswer]
	appendCount int
	// flushWaiters are called once the host's own segments need no request.
	flushWaiters []func()
}

// NewReplicator registers the replicator's handlers.
func NewReplicator(host Host) *Replicator {
	r := &Replicator{Host: host}
	r.task = env.NewTask(host.Environment, r.sendNextRequest)
	messaging.Register(host.Network, messaging.KindHistoryCopy, r.handleRequest)
	r.queries = query.NewClient[copyAnswer](host.Environment, host.Network, messaging.KindHistoryCopy)
	messaging.Register(host.Network, messaging.KindHistoryCopyAnswer, func(from hostid.Node, answer *copyAnswer) error {
		return r.queries.HandleAnswer(answer.ID, from, answer)
	})
	host.State.Subscribe(func(change replica.Change) {
		if change.Epoch != nil {
			r.scheduleCopy()
		}
	})
	return r
}

// NotifyGrowth reports that the host's own segment has grown. It is safe for concurrent use, and
// wakes the event loop at most once per copy.
func (r *Replicator) NotifyGrowth() {
	if !r.hasGrown.Swap(true) {
		r.Environment.Post(r.scheduleCopy)
	}
}

func (r *Replicator) scheduleCopy() {
	if !r.task.IsScheduled() {
		r.task.Reschedule(r.Environment.AddJitter(copyInterval))
	}
}

// Flush copies the host's own segments at once. It calls done when that has ended, or cannot begin.
func (r *Replicator) Flush(done func()) {
	r.flushWaiters = append(r.flushWaiters, done)
	r.task.Reschedule(0)
}

// selectNextHolder returns 0 if no reachable holder needs the segments of source from this host.
func (r *Replicator) selectNextHolder(source Source) (next hostid.Node, isHolder bool) {
	holders := r.placement.listHolders(source)
	index := slices.Index(holders, r.Self.Node)
	isHolder = index >= 0 || source.Node == r.Self.Node
	for _, holder := range slices.Concat(holders[index+1:], holders[:max(index, 0)]) {
		if holder == source.Node && isHolder {
			break
		}
		if !r.Network.IsUnreachable(holder) {
			return holder, isHolder
		}
	}
	return 0, isHolder
}

// copyPlan is the work that the stored segments need.
type copyPlan struct {
	holder   hostid.Node
	parts    []part
	obsolete []SegmentID
	// hasOwnPart means that a part is of the host's own segment, and isPostponed that a segment must wait.
	hasOwnPart, isPostponed bool
}

func (r *Replicator) planCopies() (plan copyPlan) {
	r.placement.setEpochs(r.State.ListPeerEpochs())
	segments := r.Store.List()
	isOwn := func(segment Segment) bool { return segment.ID.Source == r.Self }
	own := slices.DeleteFunc(slices.Clone(segments), func(segment Segment) bool { return !isOwn(segment) })
	copies := make(map[SegmentID]*remoteCopy, len(segments))
	for _, segment := range slices.Concat(own, slices.DeleteFunc(segments, isOwn)) {
		holder, isHolder := r.selectNextHolder(segment.ID.Source)
		remote := r.copies[segment.ID]
		if remote == nil || remote.holder != holder {
			remote = &remoteCopy{holder: holder}
		}
		copies[segment.ID] = remote
		isCopied := remote.isKnown && remote.size >= segment.Size
		switch {
		case holder == 0 || (isCopied && isHolder):
		case isCopied:
			plan.obsolete = append(plan.obsolete, segment.ID)
		case r.Environment.Now() < remote.retryAt || len(plan.parts) == maxPartCount || (plan.holder != 0 && plan.holder != holder):
			plan.isPostponed = true
		default:
			plan.holder, plan.hasOwnPart = holder, plan.hasOwnPart || isOwn(segment)
			plan.parts = append(plan.parts, part{Segment: segment.ID, Offset: remote.size})
		}
	}
	r.copies = copies
	return plan
}

func (r *Replicator) sendNextRequest() {
	if r.isCopying {
		return
	}
	r.hasGrown.Store(false)
	plan := r.planCopies()
	if !plan.hasOwnPart {
		for _, done := range r.flushWaiters {
			done()
		}
		r.flushWaiters = nil
	}
	if len(plan.parts)+len(plan.obsolete) == 0 {
		if plan.isPostponed {
			r.scheduleCopy()
		}
		return
	}
	isKnown := make([]bool, len(plan.parts))
	for index, planned := range plan.parts {
		isKnown[index] = r.copies[planned.Segment].isKnown
	}
	r.isCopying = true
	r.RunInBackground(func() {
		for _, id := range plan.obsolete {
			_ = r.Store.Delete(id) // The next plan repeats it.
		}
		readParts(r.Store, plan.parts, isKnown)
	}, func() {
		if len(plan.parts) > 0 {
			r.sendParts(plan.holder, plan.parts)
			return
		}
		r.isCopying = false
		r.scheduleCopy()
	})
}

// sendParts makes one attempt. A later plan repeats it, possibly for another holder.
func (r *Replicator) sendParts(holder hostid.Node, parts []part) {
	var sizes []int64
	r.queries.Start(query.Query[copyAnswer]{
		Targets: []hostid.Node{holder}, Timeout: copyTimeout, Interval: copyTimeout,
		BuildRequest: func(id uint64, _ time.Duration) any { return &copyRequest{ID: id, Parts: parts} },
		HandleAnswer: func(from hostid.Node, answer *copyAnswer) (isAccepted bool, err error) {
			if from != holder || len(answer.Sizes) != len(parts) {
				return false, fmt.Errorf("timeline: host %s has answered with %d sizes, but %d parts were sent to host %s",
					from, len(answer.Sizes), len(parts), holder)
			}
			sizes = answer.Sizes
			return true, nil
		},
		Done: func(query.Result) { r.finishCopy(holder, parts, sizes) },
	})
}

// readParts fills the parts whose offset is known, up to maxCopyBytes in all.
func readParts(store Store, parts []part, isKnown []bool) {
	remainingBytes := int64(maxCopyBytes)
	for index := range parts {
		if isKnown[index] && remainingBytes > 0 {
			parts[index].Data, _ = store.Read(parts[index].Segment, parts[index].Offset, remainingBytes)
			remainingBytes -= int64(len(parts[index].Data))
		}
	}
}

func (r *Replicator) recordSizes(parts []part, sizes []int64) (hasProgressed bool) {
	for index, sent := range parts {
		remote := r.copies[sent.Segment]
		if sizes == nil || sizes[index] < 0 {
			remote.retryDelay = retryPolicy.ComputeNextDelay(remote.retryDelay)
			remote.retryAt = r.Environment.Now() + remote.retryDelay
			continue
		}
		hasProgressed = hasProgressed || !remote.isKnown || remote.size != sizes[index]
		remote.size, remote.isKnown, remote.retryDelay = sizes[index], true, 0
	}
	return hasProgressed
}

// finishCopy schedules the next request. sizes is nil after a timeout.
func (r *Replicator) finishCopy(holder hostid.Node, parts []part, sizes []int64) {
	r.isCopying = false
	byteCount, bytesPerSecond := 0, remoteCopyRate
	for _, sent := range parts {
		byteCount += len(sent.Data)
	}
	if peer, isLinked := r.Network.FindLinkedPeer(holder); isLinked && HashSite(peer.Site) == r.Self.SiteHash {
		bytesPerSecond = localCopyRate
	}
	hasProgressed := r.recordSizes(parts, sizes)
	switch {
	case sizes == nil:
		r.Environment.Counters.Increment("timeline.copy_timeouts")
		r.task.Reschedule(0)
	case len(r.flushWaiters) > 0 && hasProgressed:
		r.task.Reschedule(0)
	case hasProgressed:
		r.task.Reschedule(time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond))
	default:
		r.task.Reschedule(r.Environment.AddJitter(copyInterval))
	}
}

// handleRequest refuses a segment unless this host is a holder under its own member tables. So two
// hosts with different tables cannot each delete a segment because the other has it.
func (r *Replicator) handleRequest(from hostid.Node, request *copyRequest) error {
	if len(request.Parts) > maxPartCount {
		return fmt.Errorf("timeline: a copy has %d parts; the limit is %d", len(request.Parts), maxPartCount)
	}
	if r.appendCount == maxAppendCount {
		return nil // The sender repeats it.
	}
	r.placement.setEpochs(r.State.ListPeerEpochs())
	answer := &copyAnswer{ID: request.ID, Sizes: make([]int64, len(request.Parts))}
	for index, received := range request.Parts {
		if !slices.Contains(r.placement.listHolders(received.Segment.Source), r.Self.Node) {
			answer.Sizes[index] = refusedSize
		}
	}
	r.appendCount++
	r.RunInBackground(func() {
		for index, received := range request.Parts {
			if answer.Sizes[index] == refusedSize {
				continue
			}
			size, err := r.Store.Append(received.Segment, received.Offset, received.Data)
			if err != nil {
				size = refusedSize
			}
			answer.Sizes[index] = size
		}
	}, func() {
		r.appendCount--
		r.Network.Send(from, messaging.KindHistoryCopyAnswer, answer)
		r.scheduleCopy()
	})
	return nil
}
