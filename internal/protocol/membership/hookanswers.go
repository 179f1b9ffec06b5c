package membership

import (
	"maps"
	"time"

	"ringlet/internal/core/epoch"
)

const reasonHookAnswer roundReason = "hook_answer"

// holdHookAnswers keeps answers for the polls that this voter starts from now on.
func (s *scheduler) holdHookAnswers(answers []epoch.HookAnswer) {
	for _, answer := range answers {
		s.hookAnswers[answer] = s.environment.Now() + evidenceRetention
	}
	if len(answers) > 0 {
		s.scheduleRound()
	}
}

// holdsVerification reports whether the next round of this voter verifies host.
func (s *scheduler) holdsVerification(host *epoch.Member) bool {
	_, found := s.hookAnswers[epoch.HookAnswer{ID: host.ID, MachineID: host.MachineID}]
	return found && s.isVoter()
}

// pruneHookAnswers drops the answers that can change no status, and reports whether a round
// can record one of the others. "The machine exists" never expires, because its host may be gone by now.
func (s *scheduler) pruneHookAnswers() (needsRound bool) {
	if len(s.hookAnswers) == 0 {
		return false
	}
	newest := s.getNewestEpoch()
	record := newest.DecodeHookRecord()
	maps.DeleteFunc(s.hookAnswers, func(answer epoch.HookAnswer, expiry time.Duration) bool {
		member, status := newest.FindMember(answer.ID), record.GetStatus(answer.ID)
		switch {
		case newest.IsFencedOrRetired(answer.ID), answer.IsDestroyed && expiry <= s.environment.Now():
			return true
		case member == nil:
			return false
		case member.MachineID != answer.MachineID, status == epoch.HookVoid, status == epoch.HookVerified && !answer.IsDestroyed:
			return true
		}
		needsRound = needsRound || !answer.IsDestroyed || answer.IsDisproved || member.State == epoch.Active || s.health.HasFailedStorage(member.ID.Node)
		return false
	})
	return needsRound
}

func (s *scheduler) copyHookAnswers() map[epoch.HookAnswer]bool {
	s.pruneHookAnswers()
	answers := make(map[epoch.HookAnswer]bool, len(s.hookAnswers))
	for answer := range s.hookAnswers {
		answers[answer] = true
	}
	return answers
}
