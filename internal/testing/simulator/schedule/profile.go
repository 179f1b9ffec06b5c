package schedule

import (
	"math/rand/v2"
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/simulator"
)

const (
	maxHostCount    = 12
	maxMessageDelay = 20 * time.Second
)

// profile holds what is constant during one schedule.
type profile struct {
	options   simulator.Options
	sites     []string
	hostCount int
	// actions repeats each enabled action in proportion to its weight.
	actions     []action
	actionCount int
	// maxGap is the longest time between two actions.
	maxGap time.Duration
	// triggerRate is the share of actions that directly follow a protocol event.
	triggerRate      float64
	messageFaultRate float64
	// hasFaultyBootstrap means that init runs concurrently, among the faults.
	hasFaultyBootstrap bool
	hasSlowDisks       bool
	// hasSlowHosts adds round trips and syncs up to the limits of the manual.
	hasSlowHosts bool
	hasDrains    bool
	// storedVersion, if not 0, is the cluster version of the logs from which the hosts start among the first faults.
	storedVersion replica.Version
}

// From firstFlowSeed on, each flowPeriod-th schedule places holds of hold.Flows.
// The lower seeds keep the runs with which they detect mutations.
const firstFlowSeed, flowPeriod = 10_000, 8

func drawProfile(seed uint64) profile {
	random := rand.New(rand.NewPCG(seed, 1))
	p := profile{
		options: simulator.Options{
			Seed:            seed,
			CIDR:            drawChoice(random, "10.32.0.0/29", "10.32.0.0/28", "10.32.0.0/28", "10.32.0.0/27", "10.32.0.0/27", "10.32.0.0/26"),
			SeedHostCount:   drawChoice(random, 1, 2, 3),
			SiteDelay:       drawChoice(random, 100*time.Microsecond, time.Millisecond, 5*time.Millisecond),
			InterSiteDelay:  drawChoice(random, 5*time.Millisecond, 15*time.Millisecond, 40*time.Millisecond),
			FoundingVersion: drawChoice(random, replica.Version4, replica.Version4, replica.Version4, replica.Version5, replica.Version5),
			HasFenceHook:    random.IntN(2) == 0,
			EvidenceDelay:   drawChoice(random, 0, 0, 2*time.Second, 10*time.Second),
		},
		sites:              []string{"a", "b", "c"}[:drawChoice(random, 1, 2, 2, 3)],
		hostCount:          drawChoice(random, 3, 3, 4, 4, 4, 5, 5, 5, 5, 6, 6, 7, 3+random.IntN(maxHostCount-2)),
		actionCount:        6 + random.IntN(drawChoice(random, 15, 15, 25, 50)),
		maxGap:             drawChoice(random, 300*time.Millisecond, 3*time.Second, 3*time.Second, 10*time.Second),
		triggerRate:        drawChoice(random, 0, 0.2, 0.5),
		messageFaultRate:   drawChoice(random, 0, 0, 0.02, 0.1, 0.3),
		hasFaultyBootstrap: random.IntN(8) == 0,
		hasSlowDisks:       random.IntN(3) == 0,
	}
	if random.IntN(2) == 0 {
		// Most hosts of a real site do not vote. One large site gives a small cluster such hosts.
		p.options.MaxVoterCount, p.hostCount = epoch.MinVoterCount, max(p.hostCount, epoch.MinVoterCount+2)
		p.sites = p.sites[:min(len(p.sites), drawChoice(random, 1, 2, 2))]
	}
	for _, candidate := range allActions {
		weight := candidate.weight * drawChoice(random, 0, 0, 1, 3)
		if candidate.name == burstAction || (candidate.name == initAction && p.hasFaultyBootstrap) {
			weight = max(weight, 8)
		}
		for range weight {
			p.actions = append(p.actions, candidate)
		}
	}
	p.options.HasFastBoot = drawChoice(random, true, false)
	p.options.IsMigrated = random.IntN(5) == 0 && !p.hasFaultyBootstrap
	if p.options.FoundingVersion == replica.Version4 && !p.hasFaultyBootstrap && !p.options.IsMigrated {
		p.storedVersion = drawChoice(random, 0, 0, 0, replica.Version1, replica.Version2, replica.Version3)
	}
	if p.options.FoundingVersion == replica.Version5 && random.IntN(2) == 0 {
		for _, candidate := range poolActions {
			p.actions = append(p.actions, slices.Repeat([]action{candidate}, candidate.weight*(1+len(p.actions)/64))...)
		}
	}
	if p.options.FoundingVersion == replica.Version5 {
		p.options.FoundingVersion = drawChoice(random, replica.Version5, replica.Version6, replica.Version6)
	}
	p.options.LargeSiteMemberCount = drawChoice(random, 0, 1, 1)
	p.drawQuorumActions()
	p.drawSlowHostActions()
	p.drawDrainActions()
	if seed >= firstFlowSeed && seed%flowPeriod == 0 {
		p.options.FlowDeletionTime = drawChoice(random, 5*time.Millisecond, 100*time.Millisecond, 400*time.Millisecond)
	}
	return p
}

func drawChoice[Choice any](random *rand.Rand, choices ...Choice) Choice {
	return choices[random.IntN(len(choices))]
}
