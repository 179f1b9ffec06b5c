package schedule

import (
	"time"

	"ringlet/internal/testing/simulator"
)

func isNonVoter(host *simulator.Host) bool {
	id := host.ID()
	return host.IsServing() && !id.IsZero() && !host.Node.Replica.Epoch(id.Domain).IsRecentVoter(id.Node)
}

// hideGrant cuts off two members that do not vote, moves an address between them, and has the donor reclaimed.
// No peer can pull the recipient's ring meanwhile, so only its answers to polls report the grant.
func (r *run) hideGrant() {
	nonVoters := r.FilterHosts(isNonVoter)
	if len(nonVoters) < 2 {
		return
	}
	order := r.Random.Perm(len(nonVoters))
	donor, recipient := nonVoters[order[0]], nonVoters[order[1]]
	ready := donor.Node.Allocator.CopySpace().Ready
	if ready.IsEmpty() || ready.Maximum() >= recipient.Node.Replica.Plan().Size() {
		return
	}
	r.ReplaceCuts(func() { r.Isolate(donor, recipient) })
	recipient.Claim(drawElement(r, ready.ToArray()))
	r.RunFor(r.drawDuration(2*time.Second, 10*time.Second))
	r.destroyHost(donor)
	recipient.IgnoreQueries()
	if r.Random.IntN(3) == 0 {
		recipient.Crash()
		recipient.Start()
	}
	r.Heal()
	r.declareEvidence(r.survivor)
	r.RunFor(r.drawDuration(3*time.Second, 12*time.Second))
	recipient.AnswerQueries()
}
