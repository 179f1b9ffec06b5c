package scenario

import (
	"testing"
	"time"

	"ringlet/internal/protocol/view"
	"ringlet/internal/testing/simulator"
)

func TestStatusNeverShowsMoreFreeAddressesThanASiteOwns(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		observer := s.AddHosts("a", 2)[0]
		s.Bootstrap()
		for _, joiner := range append(s.AddHosts("a", 3), s.AddHosts("b", 4)...) {
			joiner.Start()
		}
		for range 500 {
			s.RunFor(20 * time.Millisecond)
			for _, site := range view.BuildOverview(observer.Node, view.BuildStatus(observer.Node)).Sites {
				s.LessOrEqual(site.FreeEstimate, site.OwnedCount, site.Name)
			}
		}
		s.Equal(9, observer.Node.CountMembers())
	})
}

func TestStatusEstimatesTheAllocationsOfEachSite(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		busy, observer := s.AddHosts("a", 3)[0], s.AddHosts("b", 3)[0]
		s.Bootstrap()
		s.Equal(60, busy.AllocateMany(60))
		s.RunFor(time.Minute)
		sites := view.BuildOverview(observer.Node, view.BuildStatus(observer.Node)).Sites
		s.Equal([]int{60, 0}, []int{sites[0].AllocatedEstimate, sites[1].AllocatedEstimate})
	})
}
