/*
 * Joiners are admitted before they have the ring. A founder has granted an address, every running member has that
 * record, and an image from before the grant boots. Any host can be the only one that another reaches.
 */

#include "../check.pml"

#define JOINER_COUNT 2

mtype = { old_image_confirmed, stale_detected, replica_completed };
mtype = { partial_host_is_no_witness, log_partial_mark, skip_partial_source, skip_unconfirmed_source, mark_every_joiner };

/* Sets of joiners. The log has the mark before the admission, and loses it only after the ring. */
byte has_genesis, admitted, partial, has_record, logged_partial, logged_record;
bool has_ended;

inline mark_partial(joiner) {
  ADD(partial, joiner);
  WHEN(IS_ENFORCED(log_partial_mark)) ADD(logged_partial, joiner) END_WHEN
}

inline complete_replica(joiner) {
  WHEN(CONTAINS(partial, joiner)) REMOVE(partial, joiner); report_event(replica_completed) END_WHEN
}

active proctype fleet() {
  byte joiner, source;
  do
  :: atomic { select(joiner : 0 .. JOINER_COUNT - 1); select(source : 0 .. JOINER_COUNT - 1) }
  :: d_step { !CONTAINS(has_genesis, joiner) -> ADD(has_genesis, joiner); ADD(admitted, joiner); mark_partial(joiner) }
  /* A joiner that is admitted only after its fetch is a source as soon as it has the genesis. */
  :: d_step { !CONTAINS(has_genesis, joiner) ->
    ADD(has_genesis, joiner);
    WHEN(IS_ENFORCED(mark_every_joiner)) mark_partial(joiner) END_WHEN
  }
  :: d_step { CONTAINS(has_genesis, joiner) && !CONTAINS(partial, joiner) && CONTAINS(has_record, joiner) -> ADD(admitted, joiner) }
  /* A pull from a running member, from another joiner, and from the image. */
  :: d_step { CONTAINS(has_genesis, joiner) -> ADD(has_record, joiner); complete_replica(joiner) }
  :: d_step { CONTAINS(has_genesis, joiner) && CONTAINS(has_genesis, source) && source != joiner ->
    WHEN(CONTAINS(has_record, source)) ADD(has_record, joiner) END_WHEN;
    WHEN(!CONTAINS(partial, source) || !IS_ENFORCED(skip_partial_source)) complete_replica(joiner) END_WHEN
  }
  :: d_step { CONTAINS(has_genesis, joiner) && !IS_ENFORCED(skip_unconfirmed_source) -> complete_replica(joiner) }
  /* The log becomes durable in its order. */
  :: d_step { CONTAINS(has_record, joiner) -> ADD(logged_record, joiner) }
  :: d_step { !CONTAINS(partial, joiner) && CONTAINS(has_record, joiner) == CONTAINS(logged_record, joiner) -> REMOVE(logged_partial, joiner) }
  /* A restart of the daemon. */
  :: d_step {
    has_record = (has_record & ~BIT(joiner)) | (logged_record & BIT(joiner));
    partial = (partial & ~BIT(joiner)) | (logged_partial & BIT(joiner))
  }
  :: d_step { !has_ended && CONTAINS(admitted, joiner) && (!CONTAINS(partial, joiner) || !IS_ENFORCED(partial_host_is_no_witness)) ->
    has_ended = true;
    if
    :: CONTAINS(has_record, joiner) -> report_event(stale_detected)
    :: else -> report_violation(old_image_confirmed)
    fi
  }
  od
}
