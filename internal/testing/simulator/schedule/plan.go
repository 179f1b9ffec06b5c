package schedule

import (
	"fmt"
	"net/netip"

	"ringlet/internal/core/block"
)

// addBlock draws from few CIDRs, so that concurrent commands repeat and overlap each other.
func (r *run) addBlock() {
	for range 1 + r.Random.IntN(2) {
		r.drawHost().AddBlock(drawElement(r, []string{"10.40.0.0/28", "10.40.0.0/27", "10.40.0.16/28", "10.8.0.0/29"}))
	}
}

// changeReservation reserves or unreserves four addresses of the first block.
func (r *run) changeReservation() {
	prefix := netip.PrefixFrom(r.Block.ToAddress(4*r.Random.Uint32N(4)), 30)
	change := block.Change{Unreserved: prefix}
	if r.Random.IntN(3) > 0 {
		change = block.Change{Reserved: &block.Reservation{Prefix: prefix, IsStatic: r.Random.IntN(2) == 0}}
	}
	r.drawHost().ChangePlan(change)
}

func (r *run) enableIPv6() {
	r.drawHost().ChangePlan(block.Change{IPv6Prefix: netip.MustParsePrefix(fmt.Sprintf("fd00:%d::/64", r.Random.IntN(2)))})
}
