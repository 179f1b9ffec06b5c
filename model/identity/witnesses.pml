/*
 * Hosts that boot together from old images, while one running host has the
 * newest state: internal/protocol/verification/witness.go. No link is cut.
 */

#include "../check.pml"

#define RESTORED_COUNT 3

mtype = { stale_host_confirmed, stale_detected, state_confirmed };
mtype = { require_confirmed_witness };
mtype = { verifying, confirmed, replaced };

mtype phase[RESTORED_COUNT] = verifying;
byte witnesses[RESTORED_COUNT];
/* The hosts that have granted space since their images, and those that have merged the newest state. */
byte stale, up_to_date;

inline confirm_host(host) {
  phase[host] = confirmed;
  if
  :: CONTAINS(stale, host) -> report_violation(stale_host_confirmed)
  :: else -> report_event(state_confirmed)
  fi
}

inline merge_newest_state(host) {
  ADD(up_to_date, host);
  WHEN(CONTAINS(stale, host)) phase[host] = replaced; report_event(stale_detected) END_WHEN
}

inline compare_with(host, peer) {
  ADD(witnesses[host], peer);
  WHEN(CONTAINS(up_to_date, peer)) merge_newest_state(host) END_WHEN
}

active [RESTORED_COUNT] proctype restored() {
  if
  :: ADD(stale, _pid)
  :: skip
  fi;
end:
  do
  :: d_step { phase[_pid] == verifying -> compare_with(_pid, (_pid + 1) % RESTORED_COUNT) }
  :: d_step { phase[_pid] == verifying -> compare_with(_pid, (_pid + 2) % RESTORED_COUNT) }
  :: d_step { phase[_pid] == verifying -> merge_newest_state(_pid) }
  /* A waiting period ends. The state of a running host in reach arrives before that. */
  :: d_step { phase[_pid] == verifying && CONTAINS(up_to_date, _pid) -> confirm_host(_pid) }
  :: d_step { phase[_pid] == verifying && COUNT(witnesses[_pid]) == 2 && !IS_ENFORCED(require_confirmed_witness) -> confirm_host(_pid) }
  od
}
