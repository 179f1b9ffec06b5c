package fleet

import (
	"math"
	"strconv"
	"time"

	"ringlet/internal/testing/simulator"
)

const (
	startInterval  = time.Minute / 40_000
	medianLifetime = 2 * time.Minute
	// lateThreshold is the latency above which a container start counts as late.
	lateThreshold = 10 * time.Millisecond
)

// load starts containers on an open loop, and replaces hosts.
type load struct {
	*simulator.Cluster
	isStopped                           bool
	startCount, lateCount, refusalCount int
}

func startLoad(cluster *simulator.Cluster) *load {
	l := &load{Cluster: cluster}
	l.repeatRandomly(startInterval, l.startContainer)
	l.repeatRandomly(churnInterval, l.replaceHost)
	return l
}

// repeatRandomly calls callback now and then as a Poisson process.
func (l *load) repeatRandomly(meanInterval time.Duration, callback func()) {
	if !l.isStopped {
		callback()
		l.AfterFunc(drawInterval(l.Random, meanInterval), func() { l.repeatRandomly(meanInterval, callback) })
	}
}

// startContainer gives a tenth of the hosts about half of the starts, with log-normal lifetimes.
func (l *load) startContainer() {
	host := l.Hosts[int(math.Pow(l.Random.Float64(), 3)*float64(len(l.Hosts)))]
	if !host.IsServing() {
		return
	}
	l.startCount++
	id := strconv.Itoa(l.startCount)
	call := host.Allocate(id)
	call.HandleReply = func() {
		if call.Err != nil {
			l.refusalCount++
		}
		if call.Err != nil || call.Latency > lateThreshold {
			l.lateCount++
		}
	}
	l.AfterFunc(time.Duration(math.Exp(1.5*l.Random.NormFloat64())*float64(medianLifetime)), func() {
		if !l.isStopped {
			host.Release(id)
		}
	})
}

func (l *load) replaceHost() {
	departing := l.Hosts[l.Options.SeedHostCount+l.Random.IntN(len(l.Hosts)-l.Options.SeedHostCount)]
	departing.Destroy()
	l.AddHost(departing.Config.Site)
}
