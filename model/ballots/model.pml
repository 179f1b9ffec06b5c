/*
 * Two ballots compete for one epoch, while voter 0 boots from a disk without its
 * vote: internal/protocol/membership/round.go. A request is delivered at any time or
 * never. A reply is counted at once, and a coordinator acts on it arbitrarily late.
 */

#include "../check.pml"

#define ALL_VOTERS (BIT(VOTER_COUNT) - 1)
#define HAS_SPARE_VOTER (COUNT(ALL_VOTERS & ~replies) < VOTER_COUNT / 2)
#define IS_QUORUM(needs_spare_voter) (IS_MAJORITY(replies, ALL_VOTERS) && (HAS_SPARE_VOTER || !has_rebooted_voter || !(needs_spare_voter)))

mtype = { second_value, decided_after_restore };
mtype = { poll_needs_spare_voter, proposal_needs_spare_voter };

byte promised[VOTER_COUNT], accepted[VOTER_COUNT], accepted_value[VOTER_COUNT];
byte decided_value;
bit is_restored;

active proctype restore() {
  d_step { is_restored = true; promised[0] = 0; accepted[0] = 0; accepted_value[0] = 0 }
}

/* Its ballot and its own value are its _pid. */
active [2] proctype coordinator() {
  byte voter, replies, value_ballot, value = _pid;
  bit has_rebooted_voter, is_proposing;
  do
  :: atomic {
       select(voter : 0 .. VOTER_COUNT - 1);
       WHEN(promised[voter] <= _pid && !CONTAINS(replies, voter))
         promised[voter] = _pid;
         ADD(replies, voter);
         WHEN(voter == 0) has_rebooted_voter = is_restored END_WHEN;
         if
         :: is_proposing -> accepted[voter] = _pid; accepted_value[voter] = value
         :: !is_proposing && accepted[voter] > value_ballot -> value_ballot = accepted[voter]; value = accepted_value[voter]
         :: else -> skip
         fi
       END_WHEN;
       voter = 0
     }
  :: d_step { !is_proposing && IS_QUORUM(IS_ENFORCED(poll_needs_spare_voter)) -> is_proposing = true; replies = 0; has_rebooted_voter = false }
  :: d_step {
       is_proposing && IS_QUORUM(IS_ENFORCED(proposal_needs_spare_voter)) ->
       WHEN(decided_value != 0 && decided_value != value) report_violation(second_value) END_WHEN;
       WHEN(has_rebooted_voter) report_event(decided_after_restore) END_WHEN;
       decided_value = value
     }
  od
}
