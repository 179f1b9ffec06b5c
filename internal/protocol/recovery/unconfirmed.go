package recovery

import (
	"maps"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// A host that reaches no majority after a long downtime stays unconfirmed, and so can acknowledge no closure.
// An inventory asserts that no other machine exists. Once each of its machines has answered, the
// command's replica has every surviving record, so it replaces the majority for those hosts.

// Verifier is the part of *verification.Verifier that this package uses.
type Verifier interface {
	IsConfirmed() bool
	RecordCompleteInventory()
}

// inventoryProof is causal, so its receiver has the replicas of all machines of an inventory.
type inventoryProof struct {
	// Token is the recoveryAnswer.Token of the receiver.
	Token uint64 `cbor:"1,keyasint"`
}

func (r *Recovery) sendUnconfirmedAnswer(to hostid.Node, pollID uint64) {
	if r.token == 0 {
		r.token = r.environment.Random.Uint64() | 1
	}
	r.unheldNetwork.Send(to, messaging.KindUnconfirmedAnswer, recoveryAnswer{
		PollID: pollID, Name: r.self.Name, Site: r.self.Site, HasLeft: r.member.HasLeft(), Token: r.token,
	})
}

func (r *Recovery) handleInventoryProof(_ hostid.Node, proof *inventoryProof) error {
	if r.token != 0 && proof.Token == r.token {
		r.verifier.RecordCompleteInventory()
	}
	return nil
}

// collectAllAnswers returns the answers of the confirmed and the unconfirmed hosts.
func (p *fleetPoll) collectAllAnswers() map[hostid.Node]*recoveryAnswer {
	answers := make(map[hostid.Node]*recoveryAnswer, len(p.answers))
	maps.Copy(answers, p.unconfirmed)
	maps.Copy(answers, p.answers)
	return answers
}

// sendInventoryProofs answers the unconfirmed hosts if no other machine is awaited: all have answered this
// step, or since the baseline's reading have acknowledged the closures or answered.
func (s *step) sendInventoryProofs(inventory []string) {
	if len(s.poll.unconfirmed) == 0 {
		return
	}
	answers := s.poll.collectAllAnswers()
	machines, unlisted := pairInventory(inventory, answers)
	silentCounts := map[string]int{}
	for line, namesakes := range machines {
		for _, listed := range namesakes {
			if listed.answer == nil {
				silentCounts[line]++
			}
		}
	}
	for _, answer := range answers {
		if answer.HasLeft {
			silentCounts[normalizeLine(answer.Name)]--
		}
	}
	isComplete := !slices.ContainsFunc(slices.Collect(maps.Values(silentCounts)), func(count int) bool { return count > 0 })
	if current := s.progress.baseline; current != nil && !isComplete {
		isComplete = !current.hasSilentMachine(inventory, s)
	}
	if !isComplete || len(unlisted) > 0 {
		return
	}
	for _, node := range slices.Sorted(maps.Keys(s.poll.unconfirmed)) {
		s.environment.Counters.Increment("recovery.inventory_proofs_sent")
		s.network.Send(node, messaging.KindInventoryProof, inventoryProof{s.poll.unconfirmed[node].Token})
	}
}

// hasSilentMachine reports whether a machine of b has neither acknowledged nor answered. A proof must not
// await an acknowledgement: that takes a round, which may need the vote of an unconfirmed host.
func (b *baseline) hasSilentMachine(inventory []string, s *step) bool {
	unconfirmed, _ := pairInventory(inventory, b.unconfirmed)
	for line, nodes := range b.nodes {
		silentCount := 0
		for _, node := range nodes {
			if b.isPending(node, s) && !b.confirmed[node] {
				silentCount++
			}
		}
		if silentCount > len(slices.DeleteFunc(unconfirmed[line], func(listed *machine) bool { return listed.answer == nil })) {
			return true
		}
	}
	return false
}

// explainUnconfirmedWaits changes the reason of each wait for a machine that is not silent, but has answered while it was unconfirmed.
func (s *step) explainUnconfirmedWaits() {
	answers := s.poll.unconfirmed
	if s.progress.baseline != nil {
		answers = s.progress.baseline.unconfirmed
	}
	names := make(map[string]bool, len(answers))
	for _, answer := range answers {
		names[normalizeLine(answer.Name)] = true
	}
	for index, wait := range s.result.Awaited {
		if wait.Reason == api.WaitSilentMachine && names[normalizeLine(wait.Name)] {
			s.result.Awaited[index].Reason = api.WaitUnconfirmedMachine
		}
	}
}
