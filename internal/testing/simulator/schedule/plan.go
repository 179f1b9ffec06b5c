package schedule

import (
	"fmt"
	"net/netip"
	"time"

	"ringlet/internal/core/block"
)

// addBlock draws from few CIDRs, so that concurrent commands repeat and overlap each other.
func (r *run) addBlock() {
	for range 1 + r.Random.IntN(2) {
		r.drawHost().AddBlock(drawElement(r, []string{"10.40.0.0/28", "10.40.0.0/27", "10.40.0.16/28", "10.8.0.0/29"}))
	}
}

// changeReservation reserves or unreserves four addresses of the first block.
// Half of these commands end in a crash, which the opposite command follows.
func (r *run) changeReservation() {
	prefix := netip.PrefixFrom(r.Block.ToAddress(4*r.Random.Uint32N(4)), 30)
	change, opposite := block.Change{Unreserved: prefix}, block.Change{Reserved: &block.Reservation{Prefix: prefix}}
	if r.Random.IntN(3) > 0 {
		change, opposite = block.Change{Reserved: &block.Reservation{Prefix: prefix, IsStatic: r.Random.IntN(2) == 0}}, change
	}
	host := r.drawHost()
	host.ChangePlan(change)
	if r.Random.IntN(2) == 0 {
		return
	}
	r.AfterFunc(r.drawDuration(time.Millisecond, 300*time.Millisecond), func() {
		if !r.isHealed && host.IsRunning() {
			host.Crash()
			host.Start()
			r.drawHost().ChangePlan(opposite)
		}
	})
}

func (r *run) enableIPv6() {
	r.drawHost().ChangePlan(block.Change{IPv6Prefix: netip.MustParsePrefix(fmt.Sprintf("fd00:%d::/64", r.Random.IntN(2)))})
}
