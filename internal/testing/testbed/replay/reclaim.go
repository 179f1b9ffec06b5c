package replay

import (
	"slices"
	"time"

	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/topology"
)

const (
	reclaimPollInterval = 500 * time.Millisecond
	// Above maxRingPolledMemberCount, reading a ring would set the daemon's peak memory. The member
	// table then times a reclaim alone, and the checker verifies it in the final ring.
	maxRingPolledMemberCount = 5000
)

// destroyedHost is a host whose space has not yet been seen to return.
type destroyedHost struct {
	topology.Host
	identities []string
}

// awaitReclaim adds a host to those that watchReclaims looks for.
func (d *Driver) awaitReclaim(location topology.Host, identities []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unreclaimed = append(d.unreclaimed, &destroyedHost{location, identities})
}

// awaitRemoteReclaim makes the first machine of a site time the reclaim of the site's
// other hosts, since a machine whose hosts are all destroyed has none to ask.
func (d *Driver) awaitRemoteReclaim(name string) {
	if member, isKnown := d.siteMembers.Load(name); isKnown && d.getMachineIndexInSite() == 0 {
		known := member.(localapi.Member)
		d.awaitReclaim(topology.Host{Name: name, Site: known.Site}, []string{known.ID})
	}
}

func (d *Driver) listUnreclaimed() []*destroyedHost {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return slices.Clone(d.unreclaimed)
}

// watchReclaims records when each destroyed host stops owning ranges, in the
// view of a host of its own site.
func (d *Driver) watchReclaims() {
	for delay := reclaimPollInterval; sleepFor(d.ctx, delay); {
		start := time.Now()
		destroyedBySite := map[string][]*destroyedHost{}
		for _, destroyed := range d.listUnreclaimed() {
			destroyedBySite[destroyed.Site] = append(destroyedBySite[destroyed.Site], destroyed)
		}
		for site, destroyed := range destroyedBySite {
			if observer := d.findServingHost(site); observer != nil {
				d.recordReclaims(observer, destroyed)
			}
		}
		// Reading a large ring loads the daemon, so it gets 10% of the time at most.
		delay = max(reclaimPollInterval, min(10*time.Since(start), 10*reclaimPollInterval))
	}
}

// recordReclaims reads the ring of observer only once its member table, which is much
// smaller, shows one of candidates without space.
func (d *Driver) recordReclaims(observer *cluster.Host, candidates []*destroyedHost) {
	members, _ := observer.ListMembers() // After a failure the ring decides alone.
	candidates = slices.DeleteFunc(candidates, func(destroyed *destroyedHost) bool {
		return slices.ContainsFunc(members, func(member localapi.Member) bool {
			return member.OwnedCount > 0 && slices.Contains(destroyed.identities, member.ID)
		})
	})
	if len(candidates) == 0 {
		return
	}
	var ring []localapi.Range
	if len(members) <= maxRingPolledMemberCount {
		if ring, _ = observer.GetRing(); len(ring) == 0 {
			return
		}
	}
	at := d.clock.getElapsed()
	for _, destroyed := range candidates {
		if slices.ContainsFunc(ring, func(owned localapi.Range) bool { return slices.Contains(destroyed.identities, owned.Owner) }) {
			continue
		}
		d.writer.Append(history.Record{Op: history.Reclaimed, Host: destroyed.Name, At: at})
		d.mutex.Lock()
		d.unreclaimed = slices.DeleteFunc(d.unreclaimed, func(host *destroyedHost) bool { return host == destroyed })
		d.mutex.Unlock()
	}
}

// findServingHost returns a local host that serves, of site if possible, or nil. It begins in
// the middle of the list, because the first hosts are seeds and the last may have just joined.
func (d *Driver) findServingHost(site string) *cluster.Host {
	hosts := d.listHosts()
	hosts = slices.Concat(hosts[len(hosts)/2:], hosts[:len(hosts)/2])
	for _, isAnySiteAccepted := range []bool{false, true} {
		for _, host := range hosts {
			if host.getState() != running {
				continue
			}
			if daemon := host.daemon.Load(); isAnySiteAccepted || daemon.Site == site {
				if status, err := daemon.GetStatus(); err == nil && status.IsServing() {
					return daemon
				}
			}
		}
	}
	return nil
}
