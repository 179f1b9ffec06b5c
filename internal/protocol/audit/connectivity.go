package audit

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/view"
)

const (
	// A sample has up to maxSampledPerSite hosts of each site, or fewer, but at least one, to stay within
	// maxSampleSize.
	maxSampledPerSite, maxSampleSize = 4, 256
	// MaxProbeTargetCount limits the hosts to which one host sends packets.
	MaxProbeTargetCount = 16
	// probeTimeout covers an allocation that waits for a grant, or the wait for lost packets.
	probeTimeout = 8 * time.Second
)

// DataPlane is the part of the daemon that carries containers' packets. The zero value has no problem, and cannot
// probe.
type DataPlane struct {
	ListProblems func() []string
	// RunProbe calls done on the event loop.
	RunProbe func(request ProbeRequest, done func(ProbeReport))
}

// SetDataPlane must precede the start of the host.
func (a *Auditor) SetDataPlane(dataPlane DataPlane) { a.dataPlane = dataPlane }

// ProbeStep is one of the three polls of a connectivity check.
type ProbeStep uint8

// The steps start a temporary container that answers packets, send packets from it, and remove it.
const (
	StartProbe ProbeStep = iota + 1
	SendProbes
	StopProbe
)

// ProbeRequest is one step for one host.
type ProbeRequest struct {
	CheckID uint64    `cbor:"1,keyasint"`
	Step    ProbeStep `cbor:"2,keyasint"`
	MTU     int       `cbor:"3,keyasint,omitempty"`
	// Containers holds the whole sample on the wire. DataPlane.RunProbe receives only the host's targets.
	Containers []ProbeContainer `cbor:"4,keyasint,omitempty"`
}

// ProbeContainer is the temporary container of one host.
type ProbeContainer struct {
	Node      hostid.Node  `cbor:"1,keyasint"`
	Addresses []netip.Addr `cbor:"2,keyasint"`
	Port      uint16       `cbor:"3,keyasint"`
	MTU       int          `cbor:"4,keyasint"`
}

// ProbeReport answers a ProbeRequest.
type ProbeReport struct {
	Error     string         `cbor:"1,keyasint,omitempty"`
	Container ProbeContainer `cbor:"2,keyasint,omitzero"`
	Losses    []ProbeLoss    `cbor:"3,keyasint,omitempty"`
}

// ProbeLoss has the fields of api.ConnectivityLoss.
type ProbeLoss struct {
	Node        hostid.Node `cbor:"1,keyasint"`
	Address     netip.Addr  `cbor:"2,keyasint"`
	PacketBytes int         `cbor:"3,keyasint,omitempty"`
	IsFromHost  bool        `cbor:"4,keyasint,omitempty"`
}

// selectTargets returns the containers to which the one at index sends: all others, or else the next few, which
// tend to share its site, and an even spread of the rest. So every container also receives from as many.
func selectTargets(containers []ProbeContainer, index int) (targets []ProbeContainer) {
	const nearCount = maxSampledPerSite - 1
	otherCount := len(containers) - 1
	for rank := 1; rank <= min(otherCount, MaxProbeTargetCount); rank++ {
		distance := rank
		if otherCount > MaxProbeTargetCount && rank > nearCount {
			distance = nearCount + (rank-nearCount)*(otherCount-nearCount)/(MaxProbeTargetCount-nearCount)
		}
		targets = append(targets, containers[(index+distance)%len(containers)])
	}
	return targets
}

// answerProbe ignores a repetition of a request that is still running.
func (a *Auditor) answerProbe(to hostid.Node, request *pollRequest) {
	if a.dataPlane.RunProbe == nil {
		a.network.Send(to, messaging.KindAuditReport, a.buildReport(request, KernelState{}))
		return
	}
	if a.runningProbes[request.ID] || len(a.runningProbes) >= maxDelayedReportCount {
		return
	}
	a.runningProbes[request.ID] = true
	step, self := *request.Probe, a.host.DescribeSelf().Node
	step.Containers = nil
	if index := slices.IndexFunc(
		request.Probe.Containers,
		func(container ProbeContainer) bool { return container.Node == self },
	); index >= 0 {
		step.Containers = selectTargets(request.Probe.Containers, index)
	}
	a.dataPlane.RunProbe(step, func(result ProbeReport) {
		delete(a.runningProbes, request.ID)
		answer := a.buildReport(request, KernelState{})
		answer.Probe = &result
		a.network.Send(to, messaging.KindAuditReport, answer)
	})
}

// connectivityCheck is one run of CheckConnectivity.
type connectivityCheck struct {
	*Auditor
	id uint64
	// sample holds the hosts that were asked to start a container, and active those of them that have not failed.
	sample, active hostSet
	containers     []ProbeContainer
	result         api.ConnectivityResult
}

// CheckConnectivity sends packets between a random sample of the reachable hosts of every site, and calls done once.
func (a *Auditor) CheckConnectivity(request api.ConnectivityRequest, done func(api.ConnectivityResult, error)) {
	err := a.CheckReady()
	if request.MTU != 0 && (request.MTU < api.MinProbeMTU || request.MTU > api.MaxProbeMTU) {
		err = api.NewError(
			api.InvalidRequest,
			"the MTU is %d, expected an integer from %d to %d",
			request.MTU,
			api.MinProbeMTU,
			api.MaxProbeMTU,
		)
	}
	if err != nil {
		done(api.ConnectivityResult{}, err)
		return
	}
	a.SurveyFleet(func(survey *Survey) {
		c := &connectivityCheck{
			Auditor: a,
			id:      a.environment.Random.Uint64(),
			sample:  a.drawSample(survey.collectReachable()),
		}
		c.active, c.result = maps.Clone(
			c.sample,
		), api.ConnectivityResult{
			Failed:   []api.ConnectivityLoss{},
			Unprobed: []api.UncheckedHost{},
		}
		c.runStep(ProbeRequest{Step: StartProbe, MTU: request.MTU}, c.recordContainer, func() {
			slices.SortFunc(c.containers, func(left, right ProbeContainer) int {
				leftHost, rightHost := c.sample[left.Node], c.sample[right.Node]
				return cmp.Or(cmp.Compare(leftHost.Site, rightHost.Site), view.CompareHosts(leftHost, rightHost))
			})
			c.runStep(
				ProbeRequest{Step: SendProbes, Containers: c.containers},
				c.recordLosses,
				func() { c.stopContainers(done) },
			)
		})
	})
}

// drawSample always includes the local host.
func (a *Auditor) drawSample(reachable hostSet) hostSet {
	nodes, countBySite, self := slices.Sorted(maps.Keys(reachable)), map[string]int{}, a.host.DescribeSelf().Node
	a.environment.Random.Shuffle(
		len(nodes),
		func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] },
	)
	for index, node := range nodes {
		if countBySite[reachable[node].Site] = 0; node == self {
			nodes[0], nodes[index] = node, nodes[0]
		}
	}
	sample, siteLimit := hostSet{}, min(max(maxSampleSize/max(len(countBySite), 1), 1), maxSampledPerSite)
	for _, node := range nodes {
		if host := reachable[node]; host.ID != "" && countBySite[host.Site] < siteLimit {
			countBySite[host.Site]++
			sample[node] = host
		}
	}
	return sample
}

// runStep passes each successful report to receive, and removes the other hosts from active.
func (c *connectivityCheck) runStep(request ProbeRequest, receive func(hostid.Node, *ProbeReport), done func()) {
	request.CheckID = c.id
	dropHost := func(node hostid.Node, reason string) {
		c.result.Unprobed = append(c.result.Unprobed, api.UncheckedHost{Host: c.sample[node], Reason: reason})
		delete(c.active, node)
	}
	c.startPoll(poll{
		request: pollRequest{Probe: &request}, targets: maps.Clone(c.active),
		receive: func(from hostid.Node, answer *report) {
			switch {
			case !c.active.hasNode(from):
			case answer.Probe == nil:
				dropHost(from, "its daemon is too old for this check")
			case answer.Probe.Error != "":
				dropHost(from, answer.Probe.Error)
			default:
				receive(from, answer.Probe)
			}
		},
		done: func(unanswered hostSet) {
			for _, node := range slices.Sorted(maps.Keys(unanswered)) {
				dropHost(node, "it did not answer")
			}
			done()
		},
	})
}

func (c *connectivityCheck) recordContainer(from hostid.Node, answer *ProbeReport) {
	answer.Container.Node = from
	c.containers = append(c.containers, answer.Container)
}

func (c *connectivityCheck) recordLosses(from hostid.Node, answer *ProbeReport) {
	for _, loss := range answer.Losses {
		c.result.Failed = append(
			c.result.Failed,
			api.ConnectivityLoss{
				From:        c.sample[from],
				To:          c.sample[loss.Node],
				Address:     loss.Address,
				PacketBytes: loss.PacketBytes,
				IsFromHost:  loss.IsFromHost,
			},
		)
	}
}

// stopContainers omits the losses to a host that has dropped out, because its container may have ended with its
// daemon.
func (c *connectivityCheck) stopContainers(done func(api.ConnectivityResult, error)) {
	result, sites := c.result, map[string]bool{}
	for index, container := range c.containers {
		for _, target := range selectTargets(c.containers, index) {
			if c.active.hasNode(container.Node) && c.active.hasNode(target.Node) {
				result.PairCount++
			}
		}
	}
	for _, host := range c.active {
		sites[host.Site] = true
	}
	result.HostCount, result.SiteCount = len(c.active), len(sites)
	result.Failed = slices.DeleteFunc(result.Failed, func(loss api.ConnectivityLoss) bool {
		return slices.ContainsFunc(
			result.Unprobed,
			func(unprobed api.UncheckedHost) bool { return unprobed.Host == loss.To },
		)
	})
	slices.SortFunc(result.Failed, func(left, right api.ConnectivityLoss) int {
		return cmp.Or(
			view.CompareHosts(left.From, right.From),
			view.CompareHosts(left.To, right.To),
			left.Address.Compare(right.Address),
		)
	})
	slices.SortFunc(
		result.Unprobed,
		func(left, right api.UncheckedHost) int { return view.CompareHosts(left.Host, right.Host) },
	)
	// A host that misses this step removes its container after a timeout.
	c.startPoll(poll{
		request: pollRequest{Probe: &ProbeRequest{CheckID: c.id, Step: StopProbe}}, targets: c.active,
		receive: func(hostid.Node, *report) {}, done: func(hostSet) { done(result, nil) },
	})
}
