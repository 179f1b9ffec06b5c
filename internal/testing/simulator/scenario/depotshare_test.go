package scenario

import (
	"fmt"
	"testing"
	"time"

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
