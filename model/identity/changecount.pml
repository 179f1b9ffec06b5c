/*
 * The change count of one host that loses power or is restored from an image:
 * internal/protocol/changecount and internal/core/allocator/changecount.go. Its neighbor and a
 * voter hear counts from it. The witness of its next boot hears only what those two relay.
 */

#include "../check.pml"

#define MAX_COUNT 4

mtype = { intact_disk_discarded, old_image_confirmed };
mtype = { stale_detected, state_confirmed, allocated_cut_off };
mtype = {
  compare_change_count, publish_only_synced, suspend_until_confirmed,
  relay_after_link_loss, relay_export_count, save_peer_counts, send_count_to_fleet, await_neighbor_or_relay,
  send_count_with_transfer
};
mtype = { off, unconfirmed, confirmed, replaced };

mtype phase = confirmed;
byte count, synced_count, image_count;
byte neighbor_count, voter_count, witness_count;
bool is_relay_pending;
/* For the invariants only: the count of the last change that any peer knows, and what the disk is. */
byte received_count;
bool was_restored, lacks_received_change;

active proctype host() {
  do
  /* An allocation, a release or a transfer. An unconfirmed host allocates after a short downtime. */
  :: d_step { phase == confirmed && count < MAX_COUNT -> count++ }
  :: d_step { phase == unconfirmed && count < MAX_COUNT ->
    WHEN(!IS_ENFORCED(suspend_until_confirmed)) count++ END_WHEN;
    report_event(allocated_cut_off)
  }
  :: d_step { phase != off -> synced_count = count }
  :: d_step { phase == confirmed ->
    RAISE(neighbor_count, (IS_ENFORCED(publish_only_synced) -> synced_count : count));
    RAISE(received_count, neighbor_count)
  }
  /* A grant leaves after a sync. Its recipient may be no witness, and gossip may be slower than the next boot. */
  :: d_step { phase == confirmed && count < MAX_COUNT ->
    count++; synced_count = count; RAISE(received_count, count);
    WHEN(IS_ENFORCED(send_count_with_transfer)) RAISE(neighbor_count, count) END_WHEN
  }
  /* An export's quorum write leaves after a sync, and may reach one voter only. */
  :: d_step { phase == confirmed && count < MAX_COUNT ->
    count++; synced_count = count; RAISE(voter_count, count); RAISE(received_count, count)
  }
  :: d_step { phase == confirmed -> image_count = synced_count }
  /* A voter's relay arrives before the machine has booted again. The links fail later. */
  :: d_step { phase == confirmed || phase == unconfirmed ->
    phase = off; count = synced_count;
    is_relay_pending = true;
    WHEN(IS_ENFORCED(relay_export_count)) RAISE(witness_count, voter_count) END_WHEN
  }
  /* The neighbor's relay arrives, or it answers as a witness. */
  :: d_step { is_relay_pending ->
    is_relay_pending = false;
    WHEN(IS_ENFORCED(relay_after_link_loss)) RAISE(witness_count, neighbor_count) END_WHEN
  }
  /* Long after the host's last change, it loses power, and its neighbor's disk is restored. */
  :: d_step { phase == confirmed ->
    WHEN(IS_ENFORCED(send_count_to_fleet)) RAISE(witness_count, synced_count); RAISE(received_count, synced_count) END_WHEN;
    phase = off; count = synced_count; neighbor_count = 0
  }
  /* The peers lose power too. */
  :: d_step { phase == off && !IS_ENFORCED(save_peer_counts) -> neighbor_count = 0; witness_count = 0 }
  :: d_step { phase == off ->
    count = image_count; synced_count = count; was_restored = true; lacks_received_change = (count < received_count)
  }
  :: d_step { phase == off -> phase = unconfirmed }
  :: d_step { phase == unconfirmed && (!is_relay_pending || !IS_ENFORCED(await_neighbor_or_relay)) ->
    if
    :: witness_count > count && IS_ENFORCED(compare_change_count) ->
      phase = replaced;
      report_event(stale_detected);
      WHEN(!was_restored) report_violation(intact_disk_discarded) END_WHEN
    :: else ->
      phase = confirmed;
      report_event(state_confirmed);
      WHEN(lacks_received_change) report_violation(old_image_confirmed) END_WHEN
    fi
  }
  od
}
