package schedule

import (
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/testing/simulator"
)

// destroyVoters destroys a majority of the voters of newest, as far as they are removable.
func (r *run) destroyVoters(newest *epoch.Epoch) {
	remainingCount := len(newest.Voters)/2 + 1
	for _, index := range r.Random.Perm(len(newest.Voters)) {
		if voter := r.FindHost(newest.Voters[index].Node); remainingCount > 0 && r.isRemovable(voter) {
			r.destroyHost(voter)
			remainingCount--
		}
	}
}

// loseQuorumDuringRepair powers a host off, often just after it alone has received
// a transfer, destroys a quorum, and recovers without that host.
func (r *run) loseQuorumDuringRepair() {
	absent := r.drawHost()
	r.focus = nil
	donor := r.drawHost()
	if absent == donor || !absent.IsServing() || !donor.IsServing() || donor.ID().IsZero() {
		return
	}
	newest := donor.Node.Replica.Epoch(donor.ID().Domain)
	if space := donor.Node.Allocator.CopySpace(); !space.Ready.IsEmpty() && space.Ready.Minimum() < absent.Node.Replica.Plan().Size() {
		offset := space.Ready.Minimum()
		absent.Claim(offset)
		r.RunUntil(time.Second, func() bool { return absent.Node.Replica.Ring().Lookup(offset).Owner != donor.ID() })
		r.ReplaceCuts(func() { r.Isolate(absent) })
		r.destroyHost(donor)
	}
	r.destroyVoters(newest)
	r.RunFor(r.drawDuration(time.Millisecond, time.Second))
	absent.CutPower()
	r.Heal()
	r.RunFor(r.Options.EvidenceDelay + r.drawDuration(time.Second, 5*time.Second))
	r.recoverAmongFaults()
	r.RunFor(r.drawDuration(3*time.Second, 20*time.Second))
	r.scheduleUndo(drawChoice(r.Random, absent.Start, absent.Start, func() { r.destroyHost(absent) }))
}

// emptySite makes every host of a site leave, often destroys the voters that the
// site has borrowed, and starts a new host there.
func (r *run) emptySite() {
	site := drawElement(r, r.sites)
	for _, host := range r.FilterHosts(func(host *simulator.Host) bool {
		return host.Config.Site == site && host.IsServing() && r.isRemovable(host)
	}) {
		host.ReleaseAll()
		r.RunFor(100 * time.Millisecond)
		host.Leave()
		r.RunFor(r.drawDuration(time.Second, 10*time.Second))
	}
	if observer := r.drawHost(); observer.IsServing() && r.Random.IntN(2) == 0 {
		for _, newest := range observer.Node.Replica.Epochs() {
			if newest.Site == site {
				r.destroyVoters(newest)
			}
		}
	}
	r.joinSite(site)
}
