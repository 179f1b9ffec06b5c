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
	// A leaving host doubles the data of a request up to maxHandoverBytes, while the answer takes under fastCopyDuration.
	maxHandoverBytes = 1 << 20
	fastCopyDuration = time.Second
	// handoverRetryDelay replaces retryPolicy for a leaving host.
	handoverRetryDelay = 300 * time.Millisecond
	// A backlog is copied at these rates, in bytes per second. Between sites, the link may be thin.
	localCopyRate, remoteCopyRate = 256 << 10, 4 << 10
	// maxAppendCount limits the requests that wait for the recipient's disk.
	maxAppendCount = 8
	// refusedSize answers a part that the recipient is no holder of, and unwritableSize one that it cannot store.
	// Commit 6a547762 sends refusedSize for both.
	refusedSize, unwritableSize = -1, -2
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
	// IsForced asks a host that is no holder to store the parts too.
	IsForced bool `cbor:"3,keyasint,omitempty"`
	// NeedsSync asks for sizes that outlast a power failure. Commit 6a547762 ignores it.
	NeedsSync bool `cbor:"4,keyasint,omitempty"`
}

type copyAnswer struct {
	ID uint64 `cbor:"1,keyasint"`
	// Sizes has the size of the recipient's copy for each part, or refusedSize, unwritableSize or ExpiredSize.
	Sizes []int64 `cbor:"2,keyasint"`
	// Generation is the recipient's Store.GetGeneration. Its earlier sizes are invalid if that has changed.
	Generation uint64 `cbor:"3,keyasint,omitempty"`
}

// Replicator copies each stored segment to its next holder, one request at a time. A host that is no
// longer a holder deletes a segment once the holders have all of it. It runs on the event loop.
type Replicator struct {
	Host
	placement placement
	copies    map[copyKey]*remoteCopy
	// generations holds the latest copyAnswer.Generation of each recipient.
	generations  map[hostid.Node]uint64
	requestBytes int64
	task         *env.Task
	// hasGrown means that NotifyGrowth has been called since the last plan.
	hasGrown atomic.Bool
	// isCopying means that a request is being read from the store, or awaits its answer.
	isCopying   bool
	queries     *query.Client[copyAnswer]
	appendCount int
	// flushWaiters are called once the host's own segments need no request.
	flushWaiters []func()
	// handoverFailures is nil until HandOver. It counts the latest requests to each host that have made no progress.
	handoverFailures map[hostid.Node]int
	handoverWaiters  []func(HandoverResult)
}

// NewReplicator registers the replicator's handlers.
func NewReplicator(host Host) *Replicator {
	r := &Replicator{Host: host, generations: map[hostid.Node]uint64{}, requestBytes: maxCopyBytes}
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

// HandoverResult counts the segments that no other host has taken.
type HandoverResult struct {
	// UnreachedCount counts those that a host may take after a heal, and RefusedCount the others.
	UnreachedCount, RefusedCount int
}

// HandOver is for a host that has left, and accepts no copy from then on. It calls done once each
// stored segment is durable on another host, or no candidate for it is left. A later call tries them all again.
func (r *Replicator) HandOver(done func(HandoverResult)) {
	if r.handoverFailures == nil {
		for _, remote := range r.copies {
			*remote = remoteCopy{}
		}
	}
	if len(r.handoverWaiters) == 0 {
		r.handoverFailures = map[hostid.Node]int{}
	}
	r.handoverWaiters = append(r.handoverWaiters, done)
	r.task.Reschedule(0)
}

func (r *Replicator) sendNextRequest() {
	if r.isCopying {
		return
	}
	r.hasGrown.Store(false)
	plan := r.planCopies()
	r.notifyWaiters(plan)
	if len(plan.parts)+len(plan.obsolete) == 0 {
		if len(r.handoverWaiters) > 0 {
			r.task.Reschedule(handoverRetryDelay)
		} else if plan.isPostponed {
			r.scheduleCopy()
		}
		return
	}
	isKnown := make([]bool, len(plan.parts))
	for index, planned := range plan.parts {
		isKnown[index] = r.copies[copyKey{planned.Segment, plan.recipient}].isKnown
	}
	r.isCopying = true
	maxBytes := r.requestBytes
	r.RunInBackground(func() {
		for _, id := range plan.obsolete {
			_ = r.Store.Delete(id) // The next plan repeats it.
		}
		readParts(r.Store, plan.parts, isKnown, maxBytes)
	}, func() {
		if len(plan.parts) > 0 {
			r.sendParts(plan.recipient, plan.parts)
			return
		}
		r.isCopying = false
		r.scheduleAfterIdleRequest()
	})
}

func (r *Replicator) notifyWaiters(plan *copyPlan) {
	if !plan.hasOwnPart {
		for _, done := range r.flushWaiters {
			done()
		}
		r.flushWaiters = nil
	}
	// A running append may add a segment that its sender takes for handed over.
	if len(plan.parts) == 0 && !plan.isPostponed && r.appendCount == 0 {
		for _, done := range r.handoverWaiters {
			done(plan.handover)
		}
		r.handoverWaiters = nil
	}
}

// scheduleAfterIdleRequest follows a step after which an immediate one could do no more, unless a caller waits.
func (r *Replicator) scheduleAfterIdleRequest() {
	if len(r.handoverWaiters) > 0 {
		r.task.Reschedule(0)
	} else {
		r.scheduleCopy()
	}
}

// sendParts makes one attempt. A later plan repeats it, possibly for another recipient.
func (r *Replicator) sendParts(target recipient, parts []part) {
	var accepted *copyAnswer
	sentAt := r.Environment.Now()
	r.queries.Start(query.Query[copyAnswer]{
		Targets: []hostid.Node{target.node}, Timeout: copyTimeout, Interval: copyTimeout,
		BuildRequest: func(id uint64, _ time.Duration) any {
			return &copyRequest{ID: id, Parts: parts, IsForced: target.isForced, NeedsSync: target.needsSync}
		},
		HandleAnswer: func(from hostid.Node, answer *copyAnswer) (isAccepted bool, err error) {
			if from != target.node || len(answer.Sizes) != len(parts) {
				return false, fmt.Errorf("timeline: host %s has answered with %d sizes, but %d parts were sent to host %s",
					from, len(answer.Sizes), len(parts), target.node)
			}
			accepted = answer
			return true, nil
		},
		Done: func(query.Result) { r.finishCopy(target, parts, accepted, r.Environment.Now()-sentAt) },
	})
}

// readParts fills the parts whose offset is known, up to maxBytes in all.
func readParts(store Store, parts []part, isKnown []bool, maxBytes int64) {
	for index := range parts {
		if isKnown[index] && maxBytes > 0 {
			parts[index].Data, _ = store.Read(parts[index].Segment, parts[index].Offset, maxBytes)
			maxBytes -= int64(len(parts[index].Data))
		}
	}
}

// recordSizes takes a nil answer for a timeout.
func (r *Replicator) recordSizes(target recipient, parts []part, answer *copyAnswer) (hasProgressed, hasFailed bool) {
	if answer != nil && answer.Generation != r.generations[target.node] {
		r.generations[target.node] = answer.Generation
		for key, remote := range r.copies {
			remote.isKnown = remote.isKnown && key.node != target.node
		}
	}
	for index, sent := range parts {
		remote, size := r.copies[copyKey{sent.Segment, target}], int64(refusedSize)
		if answer != nil {
			size = answer.Sizes[index]
		}
		if size < 0 {
			remote.failure, remote.retryDelay, hasFailed = size, retryPolicy.ComputeNextDelay(remote.retryDelay), true
			if r.handoverFailures != nil {
				remote.retryDelay = handoverRetryDelay
			}
			remote.retryAt = r.Environment.Now() + remote.retryDelay
		} else if !remote.isKnown || remote.size != size {
			*remote, hasProgressed = remoteCopy{size: size, isKnown: true}, true
		}
	}
	return hasProgressed, hasFailed
}

// finishCopy schedules the next request. answer is nil after a timeout.
func (r *Replicator) finishCopy(target recipient, parts []part, answer *copyAnswer, duration time.Duration) {
	r.isCopying = false
	byteCount, bytesPerSecond := int64(0), remoteCopyRate
	for _, sent := range parts {
		byteCount += int64(len(sent.Data))
	}
	if peer, isLinked := r.Network.FindLinkedPeer(target.node); isLinked && HashSite(peer.Site) == r.Self.SiteHash {
		bytesPerSecond = localCopyRate
	}
	if answer == nil {
		r.Environment.Counters.Increment("timeline.copy_timeouts")
	}
	hasProgressed, hasFailed := r.recordSizes(target, parts, answer)
	switch {
	case r.handoverFailures != nil:
		r.adaptHandover(target.node, hasProgressed, byteCount, duration)
		r.task.Reschedule(0)
	case answer == nil || (len(r.flushWaiters) > 0 && (hasProgressed || hasFailed)):
		r.task.Reschedule(0)
	case hasProgressed || hasFailed:
		r.task.Reschedule(time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond))
	default:
		r.task.Reschedule(r.Environment.AddJitter(copyInterval))
	}
}

// adaptHandover follows a request with byteCount bytes of data that has taken duration.
func (r *Replicator) adaptHandover(node hostid.Node, hasProgressed bool, byteCount int64, duration time.Duration) {
	if hasProgressed && byteCount > 0 {
		delete(r.handoverFailures, node)
	}
	switch {
	case !hasProgressed:
		r.handoverFailures[node]++
		r.requestBytes = maxCopyBytes
	case duration > 2*fastCopyDuration:
		r.requestBytes = max(maxCopyBytes, r.requestBytes/2)
	case duration < fastCopyDuration && byteCount == r.requestBytes:
		r.requestBytes = min(maxHandoverBytes, 2*r.requestBytes)
	}
}

// syncParts syncs the segments of parts that sizes reports as stored. After an error it replaces their sizes with unwritableSize.
func syncParts(store Store, parts []part, sizes []int64) {
	isStored := func(size int64) bool { return size > 0 && size != ExpiredSize }
	var ids []SegmentID
	for index, size := range sizes {
		if isStored(size) {
			ids = append(ids, parts[index].Segment)
		}
	}
	if len(ids) == 0 || store.Sync(ids) == nil {
		return
	}
	for index, size := range sizes {
		if isStored(size) {
			sizes[index] = unwritableSize
		}
	}
}

// handleRequest refuses an unforced part unless this host is a holder under its own member tables. So two
// hosts with different tables cannot each delete a segment because the other has it.
func (r *Replicator) handleRequest(from hostid.Node, request *copyRequest) error {
	if len(request.Parts) > maxPartCount {
		return fmt.Errorf("timeline: a copy has %d parts; the limit is %d", len(request.Parts), maxPartCount)
	}
	if r.appendCount == maxAppendCount {
		return nil // The sender repeats it.
	}
	r.placement.setEpochs(r.State)
	answer := &copyAnswer{ID: request.ID, Sizes: make([]int64, len(request.Parts))}
	for index, received := range request.Parts {
		holders, _ := r.placement.listHolders(received.Segment.Source)
		if r.handoverFailures != nil || (!request.IsForced && !slices.Contains(holders, r.Self.Node)) {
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
				size = unwritableSize
			}
			answer.Sizes[index] = size
		}
		if request.NeedsSync {
			syncParts(r.Store, request.Parts, answer.Sizes)
		}
		answer.Generation = r.Store.GetGeneration()
	}, func() {
		r.appendCount--
		r.Network.Send(from, messaging.KindHistoryCopyAnswer, answer)
		r.scheduleCopy()
	})
	return nil
}
