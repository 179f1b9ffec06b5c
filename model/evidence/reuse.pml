/*
 * One machine that is wiped and reinstalled with the same name and machine ID:
 * internal/core/epoch/hookrecord.go and internal/protocol/membership/names.go.
 * A file in ../configurations sets this parameter:
 *
 *   ALLOWS_UNDETECTABLE   1: an outage may begin before a false report has been refuted.
 */

#include "../check.pml"

mtype = { live_host_fenced, dead_host_fenced, report_voided };

/* Rules. */
mtype = {
  require_verification, /* A report counts only after the hook has said that the identity's machine exists. */
  void_refuted_report,  /* A report about a host that answers a later poll is void. */
  refuse_names          /* reclaim --destroyed takes identities only. */
};
mtype = { unverified, verified, void_status };

mtype status = unverified;
bool is_member = true, is_alive = true, is_reachable = true;
/* is_listed: the inventory lists the machine ID. is_name_declared: a script repeats a reclaim by name. */
bool is_listed, is_name_declared, holds_report;

#define IS_REPORT_UNREFUTED (is_listed && status == verified && IS_ENFORCED(void_refuted_report))

inline retire_host() {
  if
  :: is_alive -> report_violation(live_host_fenced)
  :: else -> report_event(dead_host_fenced)
  fi;
  is_member = false
}

active proctype machine() {
  do
  :: d_step { is_alive && is_reachable && (ALLOWS_UNDETECTABLE || !IS_REPORT_UNREFUTED) -> is_reachable = false }
  :: d_step { is_alive -> is_reachable = true }
  :: d_step { is_alive = false; is_reachable = false; is_name_declared = true }
  :: d_step { !is_member -> is_member = true; is_alive = true; is_reachable = true; status = unverified; holds_report = false }
  /* A true report, or a mistaken or late one about a reachable host. */
  :: d_step { !is_alive || is_reachable -> is_listed = true }
  /* The hook is asked about the active host, and a later poll follows. */
  :: d_step { is_member && is_reachable && !is_listed && status == unverified -> status = verified }
  :: d_step { is_member && is_reachable && is_listed -> holds_report = true }
  :: d_step { is_member && is_reachable && holds_report && IS_ENFORCED(void_refuted_report) -> status = void_status; report_event(report_voided) }
  :: d_step {
       is_member && !is_reachable && is_listed && (status == verified || (status == unverified && !IS_ENFORCED(require_verification))) -> retire_host()
     }
  :: d_step { is_member && !is_reachable && is_name_declared && !IS_ENFORCED(refuse_names) -> retire_host() }
  od
}
