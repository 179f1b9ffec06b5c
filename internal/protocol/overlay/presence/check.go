package presence

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
)

const (
	// minFloodDuration is the least time for a flood to cross a site, and for its reports to return.
	minFloodDuration = 400 * time.Millisecond
	// The report of a witness that answers no further request counts for reportLifetime and two of its round trips,
	// because that witness may be gone too. Against evidence it counts as long as a link would, in case its disk stalls.
	// No report expires before its witness has had the time to answer a further request.
	reportLifetime = time.Second
	// maxUnicastCount is the most witnesses that a check asks again one by one. It floods for more.
	maxUnicastCount = 64
)

// check implements messaging.PresenceCheck.
type check struct {
	*Service
	token uint64
	// flooded maps each target of the floods so far to the time of its first. The latest flood had scope, and left at floodedAt.
	flooded   map[hostid.Node]time.Duration
	scope     messaging.Scope
	floodedAt time.Duration
	// roundTrip is the longest time that the first report of a witness has taken.
	roundTrip time.Duration
	reports   map[hostid.Node]receivedReport
}

// receivedReport is the report of a witness for the latest request that it has answered.
type receivedReport struct {
	*report
	receivedAt time.Duration
	// repeatedAt is the time of the first request to the witness after receivedAt, or env.DistantFuture.
	repeatedAt time.Duration
}

func (r receivedReport) isCurrent(now time.Duration, opposesEvidence bool) bool {
	roundTrip := r.receivedAt - r.SentAt
	lifetime := reportLifetime + 2*roundTrip
	if opposesEvidence {
		lifetime = max(lifetime, env.IdleTimeout)
	}
	return now < max(r.receivedAt+lifetime, r.repeatedAt+max(minFloodDuration, 2*roundTrip))
}

func (c *check) recordReport(from hostid.Node, answer *report) {
	now := c.Environment.Now()
	previous, hasReported := c.reports[from]
	if !hasReported {
		c.roundTrip = max(c.roundTrip, now-answer.SentAt)
	}
	if !hasReported || answer.SentAt >= previous.SentAt {
		c.reports[from] = receivedReport{answer, now, env.DistantFuture}
	}
}

// Update implements messaging.PresenceCheck.
func (c *check) Update(selected messaging.PresenceRequest) map[hostid.Node]messaging.Presence {
	targets := sortNodes(slices.Clone(selected.Silent))
	if len(targets) == 0 {
		return nil
	}
	c.checks.PutEntry(c.token, c)
	question := &request{Token: c.token, SentAt: c.Environment.Now(), Targets: targets, Sites: c.listSites(targets, selected.IsOptional)}
	hasFlooded := c.floodNewTargets(question, selected.IsOptional)
	c.recordReport(c.Self.Node, c.buildReport(question))
	linked, witnesses := c.collectLinked(selected)
	unreached := c.listUnreached(len(selected.Declared) > 0)
	isComplete := len(unreached) == 0 && c.Environment.Now() >= c.floodedAt+max(minFloodDuration, 2*c.roundTrip)
	presences := make(map[hostid.Node]messaging.Presence)
	for _, node := range targets {
		firstFloodedAt, isFlooded := c.flooded[node]
		isPending := isFlooded && !isComplete
		switch own, hasReported := c.reports[node]; {
		case (linked[node] || node == c.Self.Node) && (!hasReported || !own.IsUnconfirmed):
			presences[node] = messaging.Connected
		// A report for a request that did not name node says nothing about its links.
		case hasReported && (!isPending || own.SentAt >= firstFloodedAt):
			presences[node] = messaging.Running
		case isPending:
			presences[node] = messaging.Undetermined
		}
	}
	if !hasFlooded && len(c.flooded) > 0 {
		c.repeatRequest(question, sortNodes(append(witnesses, unreached...)))
	}
	return presences
}

// listSites returns request.Sites.
func (c *check) listSites(targets []hostid.Node, isOptional bool) []string {
	sites, epochs := []string{c.Self.Site}, c.State.ListPeerEpochs()
	for _, node := range targets {
		if member := link.FindMember(epochs, node); member != nil {
			if site := c.State.Epoch(member.ID.Domain).Site; !slices.Contains(sites, site) {
				sites = append(sites, site)
			}
		}
	}
	if isOptional && len(sites) == 1 {
		return nil
	}
	return sites
}

// floodNewTargets floods question if no earlier flood has had one of its targets, and reports whether it did.
func (c *check) floodNewTargets(question *request, isOptional bool) bool {
	hasNewTarget := slices.ContainsFunc(question.Targets, func(node hostid.Node) bool {
		_, isFlooded := c.flooded[node]
		return !isFlooded && node != c.Self.Node
	})
	if !hasNewTarget || !c.State.Supports(replica.FeaturePresenceChecks) || (isOptional && c.network.DrawFloodDelay() > 0) {
		return false
	}
	for _, node := range question.Targets {
		if _, isFlooded := c.flooded[node]; !isFlooded {
			c.flooded[node] = question.SentAt
		}
	}
	if c.scope, c.floodedAt = messaging.Fleet, question.SentAt; question.Sites == nil {
		c.scope = messaging.Site
	}
	c.CountEvent("overlay.presence_floods")
	c.network.Broadcast(c.scope, messaging.KindPresenceRequest, question)
	return true
}

// collectLinked returns the hosts to which a current report has a link, and the witnesses that have one to a silent host.
func (c *check) collectLinked(selected messaging.PresenceRequest) (linked map[hostid.Node]bool, witnesses []hostid.Node) {
	linked, isDeclared := make(map[hostid.Node]bool), make(map[hostid.Node]bool, len(selected.Declared))
	for _, node := range selected.Silent {
		linked[node] = false
	}
	for _, node := range selected.Declared {
		isDeclared[node] = true
	}
	for witness, latest := range c.reports {
		contacted := slices.DeleteFunc(slices.Clone(latest.Contacted), func(node hostid.Node) bool { return !isDeclared[node] })
		for _, node := range slices.Concat(latest.Linked, contacted) {
			if _, isSilent := linked[node]; isSilent && latest.isCurrent(c.Environment.Now(), isDeclared[node]) {
				linked[node], witnesses = true, append(witnesses, witness)
			}
		}
	}
	return linked, witnesses
}

// listUnreached returns the hosts that the flood must still pass, with the witnesses that have named them. Half of
// the neighbors suffice, because they only show that the flood has left this host, whose own disk may be slow.
func (c *check) listUnreached(hasEvidence bool) (nodes []hostid.Node) {
	var silentNeighbors []hostid.Node
	neighborCount := 0
	for _, peer := range c.links.Neighbors {
		if (c.scope == messaging.Fleet || peer.Site == c.Self.Site) && c.State.HasMember(peer.Node) {
			if neighborCount++; c.reports[peer.Node].report == nil {
				silentNeighbors = append(silentNeighbors, peer.Node)
			}
		}
	}
	if 2*len(silentNeighbors) > neighborCount {
		nodes = silentNeighbors
	}
	for witness, latest := range c.reports {
		for _, gateway := range latest.Gateways {
			if c.reports[gateway].report == nil && latest.isCurrent(c.Environment.Now(), hasEvidence) {
				nodes = append(nodes, witness, gateway)
			}
		}
	}
	return nodes
}

// repeatRequest lets the witnesses report the end of a link.
func (c *check) repeatRequest(question *request, witnesses []hostid.Node) {
	witnesses = slices.DeleteFunc(witnesses, func(node hostid.Node) bool { return node == c.Self.Node })
	for _, witness := range witnesses {
		if latest, hasReported := c.reports[witness]; hasReported {
			latest.repeatedAt = min(latest.repeatedAt, question.SentAt)
			c.reports[witness] = latest
		}
	}
	if question.IsDirect = true; len(witnesses) > maxUnicastCount {
		c.network.Multicast(c.scope, witnesses, messaging.KindPresenceRequest, question)
		return
	}
	for _, witness := range witnesses {
		c.network.Send(witness, messaging.KindPresenceRequest, question)
	}
}
