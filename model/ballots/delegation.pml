/*
 * Two ballots compete for one epoch, while voter 0 leaves and passes its vote to a proxy:
 * internal/protocol/membership/delegation.go. The message may arrive again, also after the
 * proxy has booted from a disk without it. Requests and replies are those of model.pml.
 */

#include "../check.pml"

#define PROXY VOTER_COUNT
#define ALL_VOTERS (BIT(VOTER_COUNT) - 1)
#define HAS_SPARE_VOTER (COUNT(ALL_VOTERS & ~replies) < VOTER_COUNT / 2)
#define IS_QUORUM (IS_MAJORITY(replies, ALL_VOTERS) && (HAS_SPARE_VOTER || !has_rebooted_voter))
#define VOTER (host == PROXY -> 0 : host)
#define IS_VOTING (host == PROXY -> is_adopted : (host != 0 || !has_left || !IS_ENFORCED(delegator_stops_voting)))

mtype = { second_value, decided_by_proxy };
mtype = { delegator_stops_voting, proxy_inherits_vote, proxy_adopts_once, proxy_token_from_epoch };

byte promised[VOTER_COUNT + 1], accepted[VOTER_COUNT + 1], accepted_value[VOTER_COUNT + 1];
byte sent_promised, sent_accepted, sent_value, decided_value;
bit has_left, is_adopted, is_restored, counts_as_rebooted;

active proctype delegation() {
  d_step { has_left = true; sent_promised = promised[0]; sent_accepted = accepted[0]; sent_value = accepted_value[0] };
  do
  :: d_step {
       !is_adopted || !IS_ENFORCED(proxy_adopts_once) ->
       is_adopted = true;
       counts_as_rebooted = is_restored && IS_ENFORCED(proxy_token_from_epoch);
       WHEN(IS_ENFORCED(proxy_inherits_vote))
         promised[PROXY] = sent_promised; accepted[PROXY] = sent_accepted; accepted_value[PROXY] = sent_value
       END_WHEN
     }
  :: d_step { !is_restored -> is_restored = true; is_adopted = false }
  od
}

/* Its ballot and its own value are its _pid. */
active [2] proctype coordinator() {
  byte host, replies, value_ballot, value = _pid;
  bit has_rebooted_voter, has_proxy, is_proposing;
  do
  :: atomic {
       select(host : 0 .. PROXY);
       WHEN(IS_VOTING && promised[host] <= _pid && !CONTAINS(replies, VOTER))
         promised[host] = _pid;
         ADD(replies, VOTER);
         WHEN(host == PROXY) has_proxy = true; has_rebooted_voter = counts_as_rebooted END_WHEN;
         if
         :: is_proposing -> accepted[host] = _pid; accepted_value[host] = value
         :: !is_proposing && accepted[host] > value_ballot -> value_ballot = accepted[host]; value = accepted_value[host]
         :: else -> skip
         fi
       END_WHEN;
       host = 0
     }
  :: d_step { !is_proposing && IS_QUORUM -> is_proposing = true; replies = 0; has_rebooted_voter = false; has_proxy = false }
  :: d_step {
       is_proposing && IS_QUORUM ->
       WHEN(decided_value != 0 && decided_value != value) report_violation(second_value) END_WHEN;
       WHEN(has_proxy && replies != ALL_VOTERS) report_event(decided_by_proxy) END_WHEN;
       decided_value = value
     }
  od
}
