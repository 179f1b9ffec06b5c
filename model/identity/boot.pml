/*
 * Two machines that boot from the disk or from an image of one identity, with one
 * address and one peer: internal/protocol/verification and
 * internal/protocol/overlay/link/incarnation.go. Machine 0 is the original. A file in
 * ../configurations sets these parameters:
 *
 *   MAY_CLONE               1: machine 1 may boot from the image while the original runs.
 *   ALLOWS_UNDETECTABLE     1: also the boots that docs/safety.md lists as undetectable.
 */

#include "../check.pml"

mtype = { duplicate, original_displaced };
mtype = { allocated_cut_off, state_confirmed, clone_rejoined, stale_detected };
mtype = {
  wait_for_peers, await_live_peer, remember_refusal, block_after_long_downtime, measure_downtime_again, compare_disk_serial, grant_only_confirmed,
  challenge_linked_incarnation, keep_serving_incarnation
};
mtype = { off, verifying, unconfirmed, provisional, confirmed, replaced };

mtype phase[2] = { confirmed, off };
bool owns[2] = { true, false };
bool has_container[2], is_recent[2], is_split[2];
/* is_delayed: the peer accepts the machine's connections, but refuses it or is slow. has_wrong_clock: its downtime seems short. */
bool is_delayed[2], has_wrong_clock[2];
/* peer_owns: the peer has adopted a grant. grant_count: grants that left either machine. */
bool peer_owns, has_image, image_owns;
byte grant_count;

#define IS_SERVING(machine) (phase[machine] == provisional || phase[machine] == confirmed)
#define IS_RUNNING(machine) (phase[machine] != off && phase[machine] != replaced)
#define IS_STALE(machine) (owns[machine] && peer_owns)
/* The peer links to a running original that it can reach. */
#define IS_OTHER_LINKED(machine) (IS_SERVING(1 - machine) && !is_split[1 - machine])

inline check_uniqueness() {
  WHEN(has_container[0] + has_container[1] + grant_count > 1) report_violation(duplicate) END_WHEN
}

inline boot_machine(machine, recent) {
  phase[machine] = verifying; has_container[machine] = false; is_recent[machine] = recent; has_wrong_clock[machine] = false
}

/* A recent image on the same disk that reaches no peer looks like a reboot. */
inline boot_image(machine, recent, has_same_serial) {
  skip;
  WHEN(ALLOWS_UNDETECTABLE || !(recent && has_same_serial && is_split[machine]))
    boot_machine(machine, recent);
    owns[machine] = image_owns;
    WHEN(!has_same_serial && IS_ENFORCED(compare_disk_serial)) phase[machine] = replaced END_WHEN
  END_WHEN
}

active [2] proctype machine() {
  do
  :: d_step { _pid == 0 && phase[0] == confirmed && phase[1] == off -> has_image = true; image_owns = owns[0] }
  /* Links change only between boots' waiting periods, and a clone's original stays in reach. */
  :: d_step { phase[_pid] != verifying && (ALLOWS_UNDETECTABLE || !MAY_CLONE || _pid == 1) -> is_split[_pid] = !is_split[_pid] }
  :: atomic { _pid == 0 && !MAY_CLONE && phase[0] == confirmed -> if :: boot_machine(0, true) :: boot_machine(0, false) fi }
  :: atomic { has_image && (MAY_CLONE -> _pid == 1 && phase[1] == off : _pid == 0 && phase[0] != replaced) ->
    if
    :: d_step { boot_image(_pid, true, true) }
    :: d_step { boot_image(_pid, false, true) }
    :: d_step { boot_image(_pid, false, true); has_wrong_clock[_pid] = (phase[_pid] == verifying); is_recent[_pid] = is_recent[_pid] || has_wrong_clock[_pid] }
    :: d_step { boot_image(_pid, true, false) }
    fi
  }
  :: d_step { is_delayed[_pid] = !is_delayed[_pid] }
  :: d_step { has_wrong_clock[_pid] ->
    has_wrong_clock[_pid] = false;
    WHEN(IS_ENFORCED(measure_downtime_again))
      is_recent[_pid] = false;
      WHEN(phase[_pid] == provisional) phase[_pid] = unconfirmed END_WHEN
    END_WHEN
  }
  /* The waiting period ends. A peer in reach has accepted a connection before that. A clock that is still wrong is undetectable. */
  :: d_step { phase[_pid] == verifying && (is_split[_pid] || is_delayed[_pid] || !IS_ENFORCED(wait_for_peers)) && (ALLOWS_UNDETECTABLE || !has_wrong_clock[_pid]) ->
    if
    :: is_delayed[_pid] && !is_split[_pid] && IS_ENFORCED(await_live_peer) ->
      phase[_pid] = unconfirmed; is_recent[_pid] = is_recent[_pid] && !IS_ENFORCED(remember_refusal)
    :: else -> phase[_pid] = (is_recent[_pid] || !IS_ENFORCED(block_after_long_downtime) -> provisional : unconfirmed)
    fi
  }
  /* The peer falls silent. If it was only slow, that equals a boot during the split, which is undetectable. */
  :: d_step { phase[_pid] == unconfirmed && is_recent[_pid] && is_split[_pid] && (ALLOWS_UNDETECTABLE || !has_wrong_clock[_pid]) -> phase[_pid] = provisional }
  /* The handshake with the peer, then the comparison of replicas. */
  :: d_step { IS_RUNNING(_pid) && phase[_pid] != confirmed && !is_split[_pid] && !is_delayed[_pid] ->
    if
    :: IS_OTHER_LINKED(_pid) && IS_ENFORCED(challenge_linked_incarnation) ->
      if
      :: IS_ENFORCED(keep_serving_incarnation) -> phase[_pid] = replaced; report_event(clone_rejoined)
      :: else -> phase[1 - _pid] = replaced; report_violation(original_displaced)
      fi
    :: else ->
      if
      :: IS_STALE(_pid) -> phase[_pid] = replaced; report_event(stale_detected)
      :: else -> phase[_pid] = confirmed; report_event(state_confirmed)
      fi
    fi
  }
  :: d_step { IS_SERVING(_pid) && owns[_pid] && !has_container[_pid] ->
    has_container[_pid] = true;
    check_uniqueness();
    WHEN(phase[_pid] == provisional) report_event(allocated_cut_off) END_WHEN
  }
  :: d_step { has_container[_pid] -> has_container[_pid] = false }
  /* A grant that is written while cut off arrives later. */
  :: d_step { owns[_pid] && !has_container[_pid] && (phase[_pid] == confirmed || IS_RUNNING(_pid) && !IS_ENFORCED(grant_only_confirmed)) ->
    owns[_pid] = false; peer_owns = true; grant_count++;
    check_uniqueness()
  }
  od
}
