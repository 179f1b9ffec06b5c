/*
 * Three candidate rules that would replace the wait after a fast boot by evidence. The daemon has none of them: see
 * journal/late-waves.md. A donor grants an address and loses power, and an image from before the grant boots.
 * Each message may take any time, and those that the donor has not delivered are lost with its power.
 */

#include "../check.pml"

#define KEEPER_COUNT 3
#define KEEPERS (BIT(KEEPER_COUNT) - 1)

mtype = { old_image_confirmed, stale_detected, state_confirmed, grant_blocked, boot_blocked };
mtype = { await_stored_count, await_keeper_majority, await_later_wave };
mtype = { idle, granting, booted, ended };

mtype phase = idle;
/* Sets of keepers. An informed one has the grant's count or its record. */
byte informed, failed, answered, has_later_wave;
bool recipient_has_record, root_has_record;

#define WITNESS_QUORUM (IS_ENFORCED(await_keeper_majority) -> 2 : 1)

active proctype fleet() {
  byte keeper;
  do
  :: atomic { select(keeper : 0 .. KEEPER_COUNT - 1) }
  :: d_step { phase == idle -> phase = granting }
  :: d_step { phase == granting && !CONTAINS(failed, keeper) -> ADD(informed, keeper) }
  :: d_step { phase == granting && (IS_MAJORITY(informed, KEEPERS) || !IS_ENFORCED(await_stored_count)) -> recipient_has_record = true }
  /* The donor and the recipient run and reach each other, so a refusal is needless. */
  :: d_step { phase == granting && !recipient_has_record && IS_ENFORCED(await_stored_count) &&
    !IS_MAJORITY(informed | ~failed, KEEPERS) -> report_event(grant_blocked)
  }
  :: d_step { ADD(failed, keeper) }
  /* A host joins between the donor and this keeper, while the donor has no power. */
  :: d_step { HAS_JOINERS && phase == booted && answered == 0 -> REMOVE(informed, keeper); REMOVE(has_later_wave, keeper) }
  :: d_step { phase == idle || phase == granting -> phase = booted }
  :: d_step { recipient_has_record -> root_has_record = true }
  /* A wave that the root has begun after the boot. */
  :: d_step { phase == booted ->
    ADD(has_later_wave, keeper);
    WHEN(root_has_record) ADD(informed, keeper) END_WHEN
  }
  :: d_step { phase == booted && !CONTAINS(failed, keeper) && (CONTAINS(has_later_wave, keeper) || !IS_ENFORCED(await_later_wave)) ->
    if
    :: CONTAINS(informed, keeper) -> phase = ended; report_event(stale_detected)
    :: else -> ADD(answered, keeper)
    fi
  }
  :: d_step { phase == booted && COUNT(answered) >= WITNESS_QUORUM ->
    phase = ended;
    report_event(state_confirmed);
    WHEN(recipient_has_record) report_violation(old_image_confirmed) END_WHEN
  }
  /* A keeper runs, so the shipped rule confirms the host. */
  :: d_step { phase == booted && failed != KEEPERS && COUNT((answered | ~failed) & KEEPERS) < WITNESS_QUORUM -> report_event(boot_blocked) }
  od
}
