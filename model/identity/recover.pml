/*
 * `ringlet recover` runs on host 0: internal/protocol/recovery/unconfirmed.go. Hosts 1 and 2 have rebooted after a
 * long downtime, and reach no majority. Host 1 may have an old image, which lacks a grant to host 3. Host 3
 * is destroyed, or the inventory lists it and it may be cut off. Host 0 may found a domain without any quorum: for
 * --force, for the survivors of a closure or for a new site. internal/protocol/verification/quorum.go decides whether it counts.
 */

#include "../check.pml"

mtype = { stale_host_confirmed, stale_detected, state_confirmed, inventory_cleared };
mtype = { await_whole_inventory, distrust_domain_without_space, export_after_quorum, count_unconfirmed_answers };

byte inventory, answered = 1, unconfirmed = 6;
bool has_live_recipient, has_grant_record, has_founded_domain, domain_has_space;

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
#define HAS_MAJORITY (has_founded_domain && (domain_has_space || !IS_ENFORCED(distrust_domain_without_space)))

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
  :: d_step { IS_CLEARED -> report_event(inventory_cleared) }
  :: has_founded_domain = true
  /* An export needs the donor's quorum, which includes host 3. */
  :: d_step { has_founded_domain && (CONTAINS(answered, 3) || !IS_ENFORCED(export_after_quorum)) -> domain_has_space = true }
  /* The takeover after a release needs the whole inventory. */
  :: d_step { has_founded_domain && IS_SUBSET(inventory, answered) -> domain_has_space = true }
  :: d_step { CONTAINS(unconfirmed, 1) && (IS_CLEARED || HAS_MAJORITY) -> confirm_host(1) }
  :: d_step { CONTAINS(unconfirmed, 2) && (IS_CLEARED || HAS_MAJORITY) -> confirm_host(2) }
  od
}
