/*
 * The order of `reserve` and `unreserve`: internal/protocol/planning. One command runs at a
 * time, on a host whose plan may be any earlier revision. A proposal that has been sent can be
 * decided at any later time, which covers a delayed message and a value that a voter has accepted.
 * A file in ../configurations sets COMMAND_LIMIT and REVISION_LIMIT.
 */

#include "../check.pml"

/* Violations. */
mtype = {
  success_undone, /* A revision undoes the last command, which has succeeded. */
  freed_unchecked /* A revision ends a reservation for which no guard has asked the hosts. */
};

/* Events whose reachability shows that a configuration exercises the protocol. */
mtype = { success_after_interruption };

/* Rules. */
mtype = {
  own_revision,          /* A command waits for a new revision even if the local plan has its change. */
  revision_lists_token,  /* Only a revision that lists the command's token counts. */
  match_base_revision,   /* A proposal applies only to the revision that its sender had. */
  guard_matches_base,    /* A command repeats its guard before it proposes on other reservations than the guard has judged. */
  no_retry_after_cancel  /* An interrupted command sends no further proposal. */
};

byte newest_revision, token_set[REVISION_LIMIT + 1];
bool is_reserved[REVISION_LIMIT + 1];
/* A command is its number, from 1, which is also its token. base_set holds the base revisions of its proposals. */
byte command, base_set[COMMAND_LIMIT + 1], interrupted_set, local_revision;
/* saw_reservation means that the plan of the command's guard had the reservation. Otherwise that guard protects no address. */
bool reserves[COMMAND_LIMIT + 1], saw_reservation[COMMAND_LIMIT + 1], is_running, has_revision;

#define HAS_SUCCEEDED (command > 0 && !is_running && !CONTAINS(interrupted_set, command))

active proctype cluster() {
  byte sender, other;
  do
  :: atomic {
    if
    :: !is_running && command < COMMAND_LIMIT ->
      command++;
      if :: reserves[command] = true :: skip fi;
      select(local_revision : 0 .. newest_revision);
      is_running = true;
      saw_reservation[command] = is_reserved[local_revision];
      has_revision = !IS_ENFORCED(own_revision)
    :: is_running ->
      WHEN(IS_ENFORCED(guard_matches_base) && is_reserved[local_revision]) saw_reservation[command] = true END_WHEN;
      ADD(base_set[command], local_revision)
    :: is_running -> is_running = false; ADD(interrupted_set, command)
    /* The host may skip revisions. */
    :: is_running && local_revision < newest_revision ->
      other = local_revision + 1;
      select(local_revision : other .. newest_revision);
      has_revision = has_revision || CONTAINS(token_set[local_revision], command) || !IS_ENFORCED(revision_lists_token)
    :: is_running && has_revision && is_reserved[local_revision] == reserves[command] &&
       /* ConfirmPlan brings any newer plan. */
       local_revision == newest_revision ->
      is_running = false;
      WHEN(interrupted_set != 0) report_event(success_after_interruption) END_WHEN
    :: command > 0 ->
      select(sender : 1 .. command);
      select(other : 1 .. command);
      if
      :: CONTAINS(interrupted_set, sender) && !IS_ENFORCED(no_retry_after_cancel) -> ADD(base_set[sender], newest_revision)
      /* A round decides the change of sender, and may also list the token of another proposal. */
      :: newest_revision < REVISION_LIMIT &&
         (CONTAINS(base_set[sender], newest_revision) || (base_set[sender] != 0 && !IS_ENFORCED(match_base_revision))) ->
        token_set[newest_revision + 1] = BIT(sender) | (CONTAINS(base_set[other], newest_revision) << other);
        WHEN(is_reserved[newest_revision] && !reserves[sender] && !saw_reservation[sender]) report_violation(freed_unchecked) END_WHEN;
        newest_revision++;
        is_reserved[newest_revision] = reserves[sender]
      :: skip
      fi
    fi;
    WHEN(HAS_SUCCEEDED && is_reserved[newest_revision] != reserves[command]) report_violation(success_undone) END_WHEN;
    sender = 0; other = 0
  }
  od
}
