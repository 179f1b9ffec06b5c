/*
 * `ringlet recover` for one domain and one address: internal/protocol/recovery and
 * membership/freezer.go. docs/internals/safety.md lists the abstractions. A file in
 * ../configurations sets these parameters and includes this file:
 *
 *   COORDINATORS       the set of hosts on which the command may run
 *   ATTEMPT_LIMIT      attempts of all runs together, at most 3
 *   ROUND_LIMIT        decided ordinary rounds; with ATTEMPT_LIMIT at most 7
 *   DESTRUCTION_LIMIT  members, other than the donor, that may be destroyed
 *   RESTART_LIMIT      restarts, which lose what the host has not synced
 *   IS_DONOR_JOINER    0: the donor is the only voter, so its destruction ends the quorum.
 *                      1: the voters of the preceding epoch are lost, so writes complete
 *                         but rounds do not, and the donor may join at any time.
 *   HAS_ABSENT_HOST    optional. 1: host 1 belongs to another domain, and may be down during the recovery.
 */

#ifndef HAS_ABSENT_HOST
#define HAS_ABSENT_HOST 0
#endif

#include "../check.pml"

/* Violations. */
mtype = {
  duplicate,  /* Two running hosts may allocate the address. */
  epoch_fork  /* Running hosts have two epochs of which neither descends from the other. */
};

/* Events whose reachability shows that a configuration exercises the protocol. */
mtype = {
  recovery_committed, recovery_repeated, commit_lost, ballot_preempted, restart_detected,
  export_recovered, takeover_adopted, absent_reported, reports_repeated
};

/* Rules. */
mtype = {
  require_every_host,   /* Each running host answers. */
  close_other_links,    /* A promise discards what ended processes have left in flight. */
  freeze_writes,        /* A host that has promised takes no part in quorum writes, */
  freeze_rounds,        /* or in rounds. */
  report_ring,          /* A promise is answered with the ring, */
  report_exports,       /* and with the stored exports, which enter the recovered epoch. */
  check_incarnation,    /* An attempt ends if a host has restarted since the census, */
  check_ballot,         /* if a host has promised a higher ballot, */
  check_base_epoch,     /* or if the coordinator has received another epoch. */
  store_at_new_voters,  /* The new voters store the merged ring before the commit. */
  await_absent_hosts,   /* No takeover runs until each absent host has reported its ring. */
  report_closes_links,  /* That report discards what ended processes have left in flight. */
  repeat_reports,       /* If an absent host is destroyed instead, every host reports again, */
  sync_while_waiting    /* and until then hosts sync a record before they pass it on. */
};

#include "state.pml"
#include "host.pml"
#include "coordinator.pml"
#include "absent.pml"

proctype monitor() {
  do
  :: d_step { COUNT(holders) > 1 -> report_violation(duplicate) }
  :: d_step { HAVE_FORKED(0, 1) || HAVE_FORKED(0, FOREIGN) || HAVE_FORKED(1, FOREIGN) -> report_violation(epoch_fork) }
  od
}

init {
  byte started;
  atomic {
    epochs[0].ancestors = BIT(0);
    epochs[0].voters = (IS_DONOR_JOINER -> BIT(0) | BIT(1) : BIT(DONOR));
    run monitor();
    run donor();
    for (started : 0 .. FOREIGN) {
      run host(started);
      WHEN(HAS_ABSENT_HOST) run absentee(started) END_WHEN;
      WHEN(CONTAINS(COORDINATORS, started)) run coordinator(started) END_WHEN
    }
  }
}
