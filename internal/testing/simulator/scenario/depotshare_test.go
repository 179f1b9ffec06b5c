package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// The hubs fill the block to 80%, while the depots use a third of their even share.
func TestCutOffDepotCanAllocateMostOfAnEvenShare(t *testing.T) {
	const evenShare, expectedCount = 128, 128 * 8 / 10
	runScript(t, simulator.Options{CIDR: "10.32.0.0/21", IsLarge: true}, func(s *script) {
		hubHosts := append(s.AddHosts("a", 6), s.AddHosts("b", 6)...)
		var depots []*host
		for index := range 4 {
			site := fmt.Sprintf("depot%03d", index)
			s.Network.AddDepot(site, depotKilobitsPerSecond)
			depots = append(depots, s.AddHost(site))
		}
		s.Bootstrap()
		s.RunFor(settleTime)
		for range 20 {
			for _, hubHost := range hubHosts {
				s.Equal(6, hubHost.AllocateMany(6))
			}
			for _, depot := range depots {
				s.Equal(2, depot.AllocateMany(2))
			}
			s.RunFor(time.Second)
		}
		s.RunFor(promisedTimeout)
		s.Isolate(depots...)
		s.RunFor(settleTime)
		var violation error
		for _, depot := range depots {
			if depot.AllocateMany(evenShare); depot.CountContainers() < expectedCount {
				violation = fmt.Errorf("%s ran out at %d containers, of an even share of %d", depot, depot.CountContainers(), evenShare)
			}
		}
		knownbug.ExpectFailure(t, "N567", violation, "ran out at")
	})
}

// The depots run out during a cut, and their starts continue. A dial crosses a healed cut within about a second.
// The bug is open while any seed has a refusal.
func TestReconnectedDepotServesItsStarts(t *testing.T) {
	const interval, reconnectTime = 200 * time.Millisecond, 1400 * time.Millisecond
	const expectedMessage = "the host has no free address"
	var violation error
	runScript(t, simulator.Options{CIDR: "10.32.0.0/19", IsLarge: true, InterSiteDelay: 20 * time.Millisecond}, func(s *script) {
		hubHosts := slices.Concat(s.AddHosts("a", 15), s.AddHosts("b", 15), s.AddHosts("c", 12))
		var depots [][]*host
		for index := range 12 {
			site := fmt.Sprintf("depot%03d", index)
			s.Network.AddDepot(site, depotKilobitsPerSecond)
			depots = append(depots, s.AddHosts(site, 2))
		}
		s.Bootstrap()
		s.RunFor(settleTime)
		depots = depots[:6]
		for _, depot := range depots {
			s.Isolate(depot...)
			depot[0].AllocateMany(400)
		}
		startContainers := func(duration time.Duration) (calls []*simulator.Call[block.Offset]) {
			for range duration / interval {
				hubHosts[s.Random.IntN(len(hubHosts))].AllocateNext()
				for _, depot := range depots {
					calls = append(calls, depot[s.Random.IntN(len(depot))].AllocateNext())
				}
				s.RunFor(interval)
			}
			return calls
		}
		startContainers(30 * time.Second)
		s.Heal()
		startContainers(reconnectTime)
		for _, call := range startContainers(4 * time.Second) {
			if err := call.Wait().Err; err != nil {
				s.ErrorContains(err, expectedMessage)
				violation = err
			}
		}
	})
	knownbug.ExpectFailure(t, "N567", violation, expectedMessage)
}
