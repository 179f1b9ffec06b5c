/*
 * Four hosts reboot together, and any of them may be cut off from any other:
 * internal/protocol/verification/answers.go. Hosts 0 to 2 are the voters. Host 0 or host 3 has an
 * old image, and a majority of the voters has the proof of that. The other disks are outdated,
 * and one of those hosts may have been running, cut off, instead: internal/protocol/verification/quorum.go.
 */

#include "../check.pml"

#define HOST_COUNT 4
#define VOTERS 7

mtype = { stale_host_confirmed, stale_detected, state_confirmed };
mtype = { require_voter_quorum, answer_after_replica, distrust_running_witness };
mtype = { verifying, confirmed, replaced };

mtype phase[HOST_COUNT] = verifying;
byte reached[HOST_COUNT];
byte restored, with_proof;

inline confirm_host(host) {
  phase[host] = confirmed;
  if
  :: host == restored -> report_violation(stale_host_confirmed)
  :: else -> report_event(state_confirmed)
  fi
}

inline receive_answer(host, peer) {
  WHEN(CONTAINS(with_proof, peer) && IS_ENFORCED(answer_after_replica)) ADD(with_proof, host) END_WHEN;
  reached[host] = reached[host] | reached[peer] | BIT(host) | BIT(peer);
  if
  :: host == restored && CONTAINS(with_proof, host) -> phase[host] = replaced; report_event(stale_detected)
  :: else -> WHEN(phase[peer] == confirmed && (IS_MAJORITY(reached[host], VOTERS) || !IS_ENFORCED(distrust_running_witness))) confirm_host(host) END_WHEN
  fi
}

proctype rebooted(byte self) {
end:
  do
  :: d_step { phase[self] == verifying -> receive_answer(self, (self + 1) % HOST_COUNT) }
  :: d_step { phase[self] == verifying -> receive_answer(self, (self + 2) % HOST_COUNT) }
  :: d_step { phase[self] == verifying -> receive_answer(self, (self + 3) % HOST_COUNT) }
  /* The waiting period ends. */
  :: d_step { phase[self] == verifying && reached[self] != 0 && (IS_MAJORITY(reached[self], VOTERS) || !IS_ENFORCED(require_voter_quorum)) ->
    confirm_host(self)
  }
  od
}

init {
  atomic {
    if
    :: restored = 0
    :: restored = 3
    fi;
    if
    :: phase[3 - restored] = confirmed
    :: skip
    fi;
    with_proof = BIT(1) | BIT(2);
    run rebooted(0); run rebooted(1); run rebooted(2); run rebooted(3)
  }
}
