package replay

import (
	"slices"

	"ringlet/internal/testing/testbed/history"
)

// voterObserverCount machines of each site read its voters. Each reading lists the whole fleet.
const voterObserverCount = 3

// isVoterObserver reports whether this machine reads the voters of site.
func (d *Driver) isVoterObserver(site string) bool {
	config := d.config.Cluster
	return !config.IsMultiMachine() || config.Machines[config.MachineIndex].Site != site ||
		d.getMachineIndexInSite() < voterObserverCount
}

// watchVoters records each change of the local sites' voters. It asks their hosts in turn.
func (d *Driver) watchVoters() {
	votersBySite := map[string][]string{}
	for pollIndex := 0; d.ctx.Err() == nil; pollIndex++ {
		hostsBySite := map[string][]*hostDriver{}
		for _, host := range d.listHosts() {
			if host.getState() == running {
				site := host.daemon.Load().Site
				hostsBySite[site] = append(hostsBySite[site], host)
			}
		}
		for site, hosts := range hostsBySite {
			if !d.isVoterObserver(site) {
				continue
			}
			if voters := hosts[pollIndex%len(hosts)].readVoters(); len(voters) > 0 && !slices.Equal(voters, votersBySite[site]) {
				votersBySite[site] = voters
				d.writer.Append(history.Record{Op: history.Voters, At: d.clock.getElapsed(), Detail: &history.Detail{Site: site, Hosts: voters}})
			}
		}
		sleepFor(d.ctx, history.VoterPollInterval.Duration())
	}
}

// readVoters updates Driver.siteMembers, and returns the names of the voters of the
// host's site, or nil if it does not answer.
func (h *hostDriver) readVoters() (names []string) {
	daemon := h.daemon.Load()
	members, _ := daemon.ListMembers()
	for _, member := range members {
		if member.Site != daemon.Site {
			continue
		}
		h.driver.siteMembers.Store(member.Name, member)
		if member.IsVoter {
			names = append(names, member.Name)
		}
	}
	return names
}
