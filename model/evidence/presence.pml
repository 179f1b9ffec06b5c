/*
 * A slow host is not a gone host: internal/protocol/overlay/presence and internal/protocol/membership/silenthosts.go.
 * A round holds evidence against one host, whose only link leads to a witness behind a gateway. Every message and
 * sync takes any time, so the poll may time out at any step. A report is false only about a host that is connected,
 * and that host keeps its link until a round has handled the report.
 */

#include "../check.pml"

mtype = { live_host_fenced, dead_host_fenced, report_voided };

/* Rules. */
mtype = {
  await_linked_host, /* A host to which a witness has a link is not absent. */
  await_gateway,     /* A check is incomplete until the far end of each link between sites has reported. */
  count_refusal,     /* A refused handshake counts as a link. */
  void_on_any_proof  /* Every proof of life voids the report, not only an answer to the poll. */
};
mtype = { no_link, open_link, refused_link };

mtype link = open_link;
bool is_alive = true, is_reported, is_void, is_handled, is_fenced;
/* The state of the running round. has_link_report is the witness's latest report, if has_far_report. */
bool is_polling, has_answer, has_far_report, has_link_report;

#define IS_CONNECTED (has_far_report && has_link_report && IS_ENFORCED(await_linked_host))
#define IS_COMPLETE (has_far_report || !IS_ENFORCED(await_gateway))

inline end_round() {
  is_polling = false; has_answer = false; has_far_report = false; has_link_report = false
}

inline void_report() {
  is_void = true; report_event(report_voided)
}

active proctype host() {
  do
  :: d_step { is_alive = false }
  /* The transport ends the link of a dead host. A live one may stop once its report has been handled. */
  :: d_step { !is_alive || !is_reported || is_handled -> link = no_link }
  :: d_step { is_alive && !is_reported -> link = open_link }
  :: d_step { is_alive && !is_reported -> link = refused_link }
  :: d_step { !is_alive || link != no_link -> is_reported = true }
  od
}

active proctype coordinator() {
  do
  :: d_step { is_reported && !is_void && !is_fenced && !is_polling -> is_polling = true }
  :: d_step { is_polling && is_alive && link == open_link -> has_answer = true }
  :: d_step { is_polling -> has_far_report = true; has_link_report = link == open_link || (link == refused_link && IS_ENFORCED(count_refusal)) }
  :: d_step { /* The poll ends, with or without the host's answer. */
       is_polling ->
       if
       :: has_answer -> void_report(); is_handled = true
       :: !has_answer && IS_CONNECTED -> WHEN(IS_ENFORCED(void_on_any_proof)) void_report() END_WHEN; is_handled = true
       :: !has_answer && !IS_CONNECTED && !IS_COMPLETE -> skip
       :: else ->
          is_fenced = true;
          if
          :: is_alive -> report_violation(live_host_fenced)
          :: else -> report_event(dead_host_fenced)
          fi
       fi;
       end_round()
     }
  od
}
