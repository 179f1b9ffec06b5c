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
