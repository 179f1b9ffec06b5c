/*
 * Where a change count is from cluster version 5: internal/protocol/changecount and
 * internal/protocol/membership/changecounts.go. changecount.pml checks when a count may be sent.
 * A keeper has it first, then one of the keeper's neighbors, and then the epochs or a flood, which reach every witness.
 */

#include "../check.pml"

#define MAX_COUNT 3
#define MAX_EPOCH 4

mtype = { intact_disk_discarded, old_image_confirmed };
mtype = { stale_detected, state_confirmed, count_recorded };
mtype = { await_successor, tell_new_keeper, relay_one_hop, record_count_in_row, request_count_round, count_at_first_answer, flood_own_count, flood_lost_count };
mtype = { running, off, ended };

mtype phase = running;
/* The host's disk, and its image. */
byte count, answered_epoch, answered_count;
byte image_count, image_answered_epoch;
/* The newest epoch, and the host's row in it. */
byte epoch = 1;
byte last_answered, row_count;
bool is_suspended;
byte keeper_count, neighbor_count, fleet_count;
/* A failed keeper's neighbor is the host's next successor. */
bool has_keeper = true, has_neighbor = true, has_relayed;
/* For the invariant only: the count that the keeper has been sent, and the highest that must outlast both hosts. */
byte sent_count, recorded_count;
bool was_restored;

#define NEEDS_ROUND (IS_ENFORCED(request_count_round) && count > answered_count)
#define SUCCESSOR_COUNT (has_keeper -> keeper_count : (has_neighbor -> neighbor_count : 0))
#define HAS_HOLDER (has_keeper || has_neighbor && has_relayed)
#define PROMISED_COUNT MAX(recorded_count, (HAS_HOLDER -> sent_count : 0))

inline verify_state(has_successor) {
  phase = ended;
  if
  :: has_successor && SUCCESSOR_COUNT > count || row_count > count || fleet_count > count || last_answered > answered_epoch ->
     report_event(stale_detected);
     WHEN(!was_restored) report_violation(intact_disk_discarded) END_WHEN
  :: else ->
     report_event(state_confirmed);
     WHEN(count < PROMISED_COUNT) report_violation(old_image_confirmed) END_WHEN
  fi
}

active proctype host() {
  do
  :: d_step { phase == running && count < MAX_COUNT -> count++ }
  :: d_step { phase == running -> keeper_count = count; sent_count = count }
  :: d_step { phase == running -> keeper_count = (IS_ENFORCED(tell_new_keeper) -> sent_count : 0) }
  :: d_step { phase == running -> image_count = count; image_answered_epoch = answered_epoch }
  /* The host may answer several ballots under one epoch. */
  :: d_step { phase == running ->
    WHEN(answered_epoch < epoch || !IS_ENFORCED(count_at_first_answer)) answered_count = count END_WHEN;
    answered_epoch = epoch
  }
  :: d_step { !is_suspended && answered_epoch == epoch && epoch < MAX_EPOCH -> last_answered = epoch; epoch++ }
  /* The site is idle, so the fleet must remember every change. */
  :: d_step { phase == running && !NEEDS_ROUND && answered_epoch < epoch -> recorded_count = count }
  /* No round has come in time, as in a small fleet or without a quorum. */
  :: d_step { phase == running && sent_count > recorded_count ->
    recorded_count = sent_count;
    WHEN(IS_ENFORCED(flood_own_count)) fleet_count = sent_count END_WHEN
  }
  :: d_step { phase == off && has_keeper && has_relayed && row_count < keeper_count ->
    RAISE(recorded_count, keeper_count);
    WHEN(IS_ENFORCED(flood_lost_count)) RAISE(fleet_count, keeper_count) END_WHEN
  }
  :: d_step { phase == running -> phase = off }
  :: d_step { phase == off && has_keeper ->
    has_relayed = true;
    WHEN(IS_ENFORCED(relay_one_hop)) neighbor_count = keeper_count END_WHEN
  }
  /* The keeper or its neighbor fails, or is restored too. */
  :: d_step { phase == off -> has_keeper = false }
  :: d_step { phase == off -> has_neighbor = false }
  :: d_step { phase == off -> is_suspended = true }
  /* The round that follows the suspension. */
  :: d_step { phase == off && is_suspended && HAS_HOLDER ->
    report_event(count_recorded);
    RAISE(recorded_count, sent_count);
    WHEN(IS_ENFORCED(record_count_in_row)) RAISE(row_count, SUCCESSOR_COUNT) END_WHEN
  }
  :: d_step { phase == off -> count = image_count; answered_epoch = image_answered_epoch; was_restored = true }
  :: d_step { phase == off -> verify_state(true) }
  :: d_step { phase == off && !IS_ENFORCED(await_successor) -> verify_state(false) }
  od
}
