package workload

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"go4.org/netipx"

	"ringlet/internal/testing/testbed/trace"
)

const (
	// poolFill is the share of each pool that is allocated, and minFreePerUser limits the hosts that use it.
	poolFill       = 0.8
	minFreePerUser = 4
	// Every lateUserPeriod-th host of a pool has its first start in the measured phase.
	lateUserPeriod = 5
)

// poolBitCounts has, for each of 32 pools, the bits by which its prefix is longer than the block's.
var poolBitCounts = slices.Concat(slices.Repeat([]int{4}, 2), slices.Repeat([]int{5}, 4), slices.Repeat([]int{6}, 8), slices.Repeat([]int{8}, 18))

// poolLoad is the containers of one pool, or of the default pool if name is empty.
type poolLoad struct {
	name        string
	users       []*host
	targetCount int
	running     []container
}

// schedulePoolsScript adds 32 unequal pools in the upper half of the block, and fills each to poolFill within fillDuration. Their containers
// and those of the default pool are then replaced at the fleet's rate. A third of the hosts uses no pool.
func (g *Generator) schedulePoolsScript(fillDuration time.Duration) {
	const fillFrom, restTime = 45 * time.Second, 10 * time.Second
	g.setMeasuredPhase(fillFrom+fillDuration+restTime, fillFrom+fillDuration+restTime+g.parameters.Duration)
	g.poolBySerial = map[int]string{}
	cidr, candidates := g.header.CIDR, g.drawHosts(g.hosts, (2*len(g.hosts)+2)/3)
	blockSize := 1 << (32 - cidr.Bits())
	loads, totalCount := []*poolLoad{{users: slices.Clone(g.hosts), targetCount: blockSize / 4}}, blockSize/4
	next := netipx.PrefixLastIP(netip.PrefixFrom(cidr.Addr(), cidr.Bits()+1)).Next()
	for index, bitCount := range poolBitCounts {
		prefix, size := netip.PrefixFrom(next, cidr.Bits()+bitCount), blockSize>>bitCount
		next = netipx.PrefixLastIP(prefix).Next()
		added := &poolLoad{name: fmt.Sprint("pool-", index), targetCount: int(poolFill * float64(size))}
		added.users = g.drawHosts(candidates, min(max((size-added.targetCount)/minFreePerUser, 1), len(candidates)))
		loads, totalCount = append(loads, added), totalCount+added.targetCount
		g.scheduleCommand(time.Duration(index)*time.Second, "pool", "add", added.name, prefix.String())
	}
	startsPerSecond := g.parameters.StartsPerMinute / 60 * float64(len(g.hosts)) / FleetHostCount
	for _, load := range loads {
		earlyUsers := load.users[:len(load.users)-len(load.users)/lateUserPeriod]
		g.scheduleSeries(fillFrom, fillDuration, load.targetCount, func(index int) {
			load.running = append(load.running, g.startPoolContainer(load, earlyUsers[index%len(earlyUsers)]))
		})
		g.schedulePoisson(g.measureFrom, startsPerSecond*float64(load.targetCount)/float64(totalCount), func() {
			index := g.random.IntN(len(load.running))
			g.releaseContainer(load.running[index])
			load.running[index] = g.startPoolContainer(load, load.users[g.random.IntN(len(load.users))])
		})
	}
	g.scheduleSplits()
}

func (g *Generator) startPoolContainer(load *poolLoad, target *host) container {
	g.startCount++
	if load.name != "" {
		g.poolBySerial[g.startCount] = load.name
	}
	started := container{target, g.startCount}
	g.emitRequest(trace.Allocate, started, netip.Addr{})
	return started
}
