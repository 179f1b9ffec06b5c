package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/view"
	"ringlet/internal/testing/simulator"
	"ringlet/internal/testing/testbed/trace"
	"ringlet/internal/testing/testbed/workload"
)

// host is a simulated host with its name in the trace.
type host struct {
	*simulator.Host
	name    string
	idCount int
	// isBursting means that the host is part of a burst of the trace.
	isBursting bool
	// unavailableAt is when the host was last seen stopped or without a free address.
	unavailableAt time.Duration
}

type container struct {
	host *host
	id   string
	// call is nil if the host's own space served the start.
	call *simulator.Call[block.Offset]
	// hasEnded means that the release follows the reply to call.
	hasEnded bool
}

// replay is one run of a trace.
type replay struct {
	options
	cluster *simulator.Cluster
	// origin is the virtual time at which the trace starts.
	origin     time.Duration
	hosts      []*host
	byName     map[string]*host
	containers map[string]*container
	measurement
}

func replayWorkload(selected options, output io.Writer) error {
	if selected.tracePath == "" {
		generator, err := workload.NewGenerator(selected.parameters)
		if err != nil {
			return err
		}
		return replayTrace(selected, generator, output)
	}
	file, err := os.Open(selected.tracePath)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := trace.NewReader(file)
	if err != nil {
		return err
	}
	return replayTrace(selected, reader, output)
}

func replayTrace(selected options, source trace.Source, output io.Writer) error {
	header := source.Header()
	selected.parameters.Duration = (header.End - header.MeasureFrom).Duration()
	r := &replay{options: selected, byName: map[string]*host{}, containers: map[string]*container{}}
	r.cluster = simulator.New(simulator.Options{
		Seed: selected.parameters.Seed, CIDR: header.CIDR.String(), IsLarge: true, AllowsLateReplies: true,
		SiteDelay: selected.siteDelay, HasFenceHook: true, EvidenceDelay: 10 * time.Second,
	})
	for _, site := range header.Depots.Sites {
		r.cluster.Network.AddDepot(site, header.Depots.KilobitsPerSecond)
	}
	r.readyAt = make([]time.Duration, r.cluster.Block.Size())
	for _, founder := range header.Hosts {
		r.addHost(founder.Name, founder.Site)
	}
	r.setSiteDelays()
	r.cluster.Bootstrap()
	fmt.Fprintf(output, "cold start: seconds=%.2f\n", r.cluster.Now().Seconds())
	r.cluster.RunFor(10 * time.Second)
	r.origin = r.cluster.Now()
	r.scheduleMeasurement(header, output)
	r.scheduleBursts(header)
	for {
		event, err := source.ReadEvent()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		r.advanceTo(event.At.Duration())
		if err := r.applyEvent(event); err != nil {
			return err
		}
	}
	r.advanceTo(header.End.Duration())
	r.printReport(output)
	r.cluster.Heal()
	for _, member := range r.hosts {
		member.Resume()
	}
	propagation := r.measurePropagation()
	convergence := propagation + r.cluster.RequireConvergence(time.Minute)
	fmt.Fprintf(output, "convergence: existing_records_seconds=%.2f seconds=%.2f\n", propagation.Seconds(), convergence.Seconds())
	return nil
}

// measurePropagation returns the time until every running host has each record that one of them has now.
// It excludes later records, such as those of a round of defragmentation.
func (r *replay) measurePropagation() time.Duration {
	var newest *ring.Ring
	lagging := slices.DeleteFunc(slices.Clone(r.hosts), func(member *host) bool { return !member.IsRunning() })
	for _, member := range lagging {
		if current := member.Node.Replica.Ring(); newest == nil {
			newest = current.Clone()
		} else if current.Digest() != newest.Digest() {
			newest.Merge(slices.Collect(current.Ranges(current.Span()))...)
		}
	}
	return r.cluster.RequireWithin(time.Minute, func() string {
		for ; len(lagging) > 0; lagging = lagging[1:] {
			for record := range newest.Ranges(newest.Span()) {
				for own := range lagging[0].Node.Replica.Ring().Ranges(record.Span) {
					if own.Version.Compare(record.Version) < 0 {
						return fmt.Sprintf("host %s lacks the record of offset %d", lagging[0].name, own.First)
					}
				}
			}
		}
		return ""
	})
}

// setSiteDelays gives the first three sites round trips of 30, 55 and 80 ms.
func (r *replay) setSiteDelays() {
	sites := []string{"a", "b", "c"}
	for index, delay := range []time.Duration{15 * time.Millisecond, 27500 * time.Microsecond, 40 * time.Millisecond} {
		first, second := sites[index], sites[(index+1)%len(sites)]
		r.cluster.Network.Path(first, second).Delay, r.cluster.Network.Path(second, first).Delay = delay, delay
	}
}

func (r *replay) advanceTo(traceTime time.Duration) {
	r.cluster.RunFor(max(0, r.origin+traceTime-r.cluster.Now()))
}

func (r *replay) addHost(name, site string) {
	added := &host{Host: r.cluster.AddHost(site), name: name, unavailableAt: r.cluster.Now()}
	added.Config.ScaledHostCount = max(workload.FleetHostCount, r.presetHostCount)
	r.hosts, r.byName[name] = append(r.hosts, added), added
}

func (r *replay) removeHost(departing *host) {
	r.hosts = slices.DeleteFunc(r.hosts, func(other *host) bool { return other == departing })
	r.cluster.SetSeeds(r.hosts[0].Host, r.hosts[len(r.hosts)/2].Host)
}

func (r *replay) applyEvent(event trace.Event) error {
	target := r.byName[event.Host]
	switch event.Op {
	case trace.Allocate:
		if r.containers[event.Container] != nil {
			break
		}
		if offset, isClaim := r.cluster.Block.ToOffset(event.Address); isClaim {
			r.containers[event.Container] = r.trackContainer(&container{host: target, call: target.Import(offset)}, false)
		} else {
			r.containers[event.Container] = r.startContainer(target, r.isMeasuring && target.isResponsive())
		}
	case trace.Release:
		r.releaseAddress(r.containers[event.Container])
		delete(r.containers, event.Container)
	case trace.Partition:
		r.applyPartition(event)
	case trace.Heal:
		r.cluster.Heal()
	case trace.Pause:
		target.Pause()
	case trace.Resume:
		target.Resume()
	case trace.Kill:
		target.Crash()
	case trace.Restart:
		target.Start()
	case trace.Reboot:
		target.Reboot()
	case trace.Join:
		r.addHost(event.Host, event.Site)
		if event.Container != "" {
			r.startFirstContainer(r.byName[event.Host], event.Container, r.cluster.Now())
		}
	case trace.Leave:
		r.removeHost(target)
		// The machine goes away even if the leave fails.
		target.Leave().HandleReply = func() { r.cluster.AfterFunc(0, target.Destroy) }
	case trace.Destroy:
		r.removeHost(target)
		target.Destroy()
	default:
		return fmt.Errorf("the workload has the unsupported op %q", event.Op)
	}
	return nil
}

func (r *replay) applyPartition(event trace.Event) {
	findGroup := func(name string) int {
		return slices.IndexFunc(event.Groups, func(group []string) bool { return slices.Contains(group, name) })
	}
	groups := make([][]*simulator.Host, len(event.Groups))
	for _, member := range r.hosts {
		index := findGroup(member.name)
		if index < 0 {
			index = findGroup(member.Config.Site)
		}
		if index >= 0 {
			groups[index] = append(groups[index], member.Host)
		}
	}
	r.cluster.ReplaceCuts(func() {
		if !event.OneWay {
			r.cluster.Partition(groups...)
			return
		}
		for index, senders := range groups {
			r.cluster.CutOneWay(senders, slices.Concat(groups[index+1:]...))
		}
	})
}

func (r *replay) startContainer(target *host, isMeasured bool) *container {
	target.idCount++
	id := strconv.Itoa(target.idCount)
	// Like the daemon's request handlers, this bypasses the event loop while the
	// host has space. It omits the fsync, which makes a week affordable.
	if target.isResponsive() {
		if allocation, err := target.Node.Allocator.Allocate(allocator.Request{ID: id}); err == nil {
			if isMeasured {
				r.recordStart(allocation.Offset, 0, nil)
			}
			return &container{host: target, id: id}
		}
	}
	return r.trackContainer(&container{host: target, id: id, call: target.Allocate(id)}, isMeasured)
}

// startFirstContainer starts the container name as soon as joiner serves.
func (r *replay) startFirstContainer(joiner *host, name string, joinedAt time.Duration) {
	switch {
	case joiner.IsServing() && view.BuildStatus(joiner.Node).State == string(node.Serving):
		started := r.startContainer(joiner, r.isMeasuring)
		r.containers[name] = started
		r.firstStarts = append(r.firstStarts, firstStart{joinTime: r.cluster.Now() - joinedAt, call: started.call})
	case joiner.Node == nil || joiner.IsRunning():
		r.cluster.AfterFunc(time.Millisecond, func() { r.startFirstContainer(joiner, name, joinedAt) })
	}
}

func (r *replay) trackContainer(started *container, isMeasured bool) *container {
	started.call.HandleReply = func() {
		if isMeasured {
			r.recordStart(started.call.Result, started.call.Latency, started.call.Err)
		}
		if errors.Is(started.call.Err, allocator.ErrNoSpace) {
			r.recordRefusal()
		}
		if started.id == "" && started.call.Err == nil {
			allocation, _ := started.host.Node.Allocator.LookupOffset(started.call.Result)
			started.id = allocation.ID
		}
		if started.hasEnded {
			r.releaseAddress(started)
		}
	}
	return started
}

func (h *host) isResponsive() bool { return h.IsRunning() && !h.IsPaused() }

func (r *replay) releaseAddress(c *container) {
	c.hasEnded = true
	if allocation, found := c.host.Node.Allocator.LookupID(c.id); found {
		r.readyAt[allocation.Offset] = r.cluster.Now() + c.host.Config.ReuseDelay
	}
	switch {
	case c.call == nil && c.host.isResponsive():
		c.host.Node.Allocator.Release(c.id)
	case c.call == nil || c.call.IsDone:
		c.host.Release(c.id)
	}
}
