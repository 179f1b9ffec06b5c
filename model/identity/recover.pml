/*
 * `ringlet recover` runs on host 0: internal/protocol/recovery/unconfirmed.go. Hosts 1 and 2 have rebooted after a
 * long downtime, and reach no majority. Host 1 may have an old image, which lacks a grant to host 3. Host 3
 * is destroyed, or the inventory lists it and it may be cut off. The operator may pass --force.
 */

#include "../check.pml"

mtype = { stale_host_confirmed, stale_detected, state_confirmed };
mtype = { await_whole_inventory, distrust_forced_domain, count_unconfirmed_answers };

byte inventory, answered = 1, unconfirmed = 6;
bool has_live_recipient, has_grant_record, has_forced_domain;

/* The message that confirms host is causal, so it brings the record of the grant if host 0 has it. */
inline confirm_host(host) {
  REMOVE(unconfirmed, host);
  if
  :: host == 1 && has_grant_record -> report_event(stale_detected)
  :: host == 1 && !has_grant_record && has_live_recipient -> report_violation(stale_host_confirmed)
  :: else -> report_event(state_confirmed)
  fi
}

#define IS_CLEARED (IS_SUBSET(inventory, answered) || !IS_ENFORCED(await_whole_inventory))
#define HAS_MAJORITY (has_forced_domain && !IS_ENFORCED(distrust_forced_domain))

init {
  if
  :: inventory = 7
  :: inventory = 15
  :: inventory = 15; has_live_recipient = true
  fi;
end:
  do
  :: d_step { IS_ENFORCED(count_unconfirmed_answers) -> ADD(answered, 1) }
  :: d_step { IS_ENFORCED(count_unconfirmed_answers) -> ADD(answered, 2) }
  :: d_step { CONTAINS(inventory, 3) -> ADD(answered, 3); has_grant_record = has_live_recipient }
  :: has_forced_domain = true
  :: d_step { CONTAINS(unconfirmed, 1) && (IS_CLEARED || HAS_MAJORITY) -> confirm_host(1) }
  :: d_step { CONTAINS(unconfirmed, 2) && (IS_CLEARED || HAS_MAJORITY) -> confirm_host(2) }
  od
}
