/*
 * `ringlet recover` for one domain and one address: internal/protocol/membership/recover.go
 * and promise.go. docs/safety.md lists the abstractions. A file in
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
 */

#include "../check.pml"

/* Violations. */
mtype = {
  duplicate,  /* Two running hosts may allocate the address. */
  epoch_fork  /* Running hosts have two epochs of which neither descends from the other. */
};

/* Events whose reachability shows that a configuration exercises the protocol. */
mtype = {
  recovery_committed, recovery_repeated, commit_lost, ballot_preempted, restart_detected,
  export_recovered, takeover_adopted
};

/* Rules. */
mtype = {
  require_every_host,   /* Each host answers or is destroyed. */
  close_other_links,    /* M13: a promise discards what ended processes have left in flight. */
  freeze_writes,        /* M13: a host that has promised takes no part in quorum writes, */
  freeze_rounds,        /* or in rounds. */
  report_ring,          /* A promise is answered with the ring, */
  report_exports,       /* and with the stored exports, which enter the recovered epoch. */
  check_incarnation,    /* An attempt ends if a host has restarted since the census, */
  check_ballot,         /* if a host has promised a higher ballot, */
  check_base_epoch,     /* or if the coordinator has received another epoch. */
  store_at_new_voters   /* The new voters store the merged ring before the commit. */
};

#include "state.pml"
#include "host.pml"
#include "coordinator.pml"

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
      WHEN(CONTAINS(COORDINATORS, started)) run coordinator(started) END_WHEN
    }
  }
}
