package routes

import (
	"net/netip"

	"github.com/tidwall/btree"

	"ringlet/internal/api"
)

// unroutedPeers holds the hosts that own addresses and to which no working route can be added.
// A change costs the same for any number of them. Its zero value is empty.
type unroutedPeers struct {
	// cidrs is ordered by address. Each element has one CIDR of its host.
	cidrs     *btree.BTreeG[unroutedCIDR]
	countByID map[string]int
}

type unroutedCIDR struct {
	prefix netip.Prefix
	peer   *api.HostRoutes
}

func (u *unroutedPeers) countPeers() int { return len(u.countByID) }

func (u *unroutedPeers) recordPeer(peer api.HostRoutes) {
	if u.cidrs == nil {
		isLess := func(left, right unroutedCIDR) bool { return left.prefix.Addr().Less(right.prefix.Addr()) }
		u.cidrs, u.countByID = btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true}), map[string]int{}
	}
	for _, cidr := range peer.CIDRs {
		u.removeCIDR(cidr)
		u.cidrs.Set(unroutedCIDR{cidr, &peer})
		u.countByID[peer.ID]++
	}
}

// forgetPrefixes removes the CIDRs inside scope.
func (u *unroutedPeers) forgetPrefixes(scope []netip.Prefix) {
	if u.countPeers() == 0 {
		return
	}
	var inside []unroutedCIDR
	for _, prefix := range scope {
		u.cidrs.Ascend(unroutedCIDR{prefix: prefix}, func(candidate unroutedCIDR) bool {
			isInside := prefix.Contains(candidate.prefix.Addr())
			if isInside {
				inside = append(inside, candidate)
			}
			return isInside
		})
	}
	for _, removed := range inside {
		u.removeCIDR(removed.prefix)
	}
}

func (u *unroutedPeers) removeCIDR(prefix netip.Prefix) {
	removed, isRemoved := u.cidrs.Delete(unroutedCIDR{prefix: prefix})
	if !isRemoved {
		return
	}
	u.countByID[removed.peer.ID]--
	if u.countByID[removed.peer.ID] == 0 {
		delete(u.countByID, removed.peer.ID)
	}
}

// getExample requires at least one peer.
func (u *unroutedPeers) getExample() *api.HostRoutes {
	first, _ := u.cidrs.Min()
	return first.peer
}
