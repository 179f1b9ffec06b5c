/*
 * Waves and checkpoints: internal/core/replica/history.go, and waves.go and catchup.go of internal/protocol/overlay/gossip.
 * Host n is the parent of host n + 1, but each may start waves, as during a split. Each may pull from its parent.
 * A ring is a set of addresses with one record each, and a wave's ID is its ring. Rings only grow, so an
 * index of a host's history is modeled as its ring at that index. Each host has only its newest checkpoint.
 * With HAS_RESTARTS, the middle host can restart from any earlier prefix of its log, as after a crash or a restore.
 */

#include "../check.pml"

mtype = { wave_not_included, covered_record_not_in_wave, pull_incomplete };
mtype = { pull_skipped_record, wave_covered_child, restart_lost_record };
mtype = {
  require_base,             /* A host merges a wave only if it includes the wave's base. */
  restart_chain,            /* A wave inherits only what its own base covers. */
  receipt_after_pull,       /* A parent records a child's index only once it has the child's records. */
  translate_covered_end,    /* A wave covers that index only if it covers the parent's index at the receipt. */
  record_after_last_page,   /* A pull stores the peer's wave once it has the last page. */
  require_base_in_head,     /* That wave covers the host's earlier changes only if it includes their wave, */
  list_uncovered_spans,     /* and the pulled records only outside the peer's uncovered spans. */
  reset_on_dropped_records, /* A host that drops records forgets its checkpoints. */
  log_records_first,        /* The log has a checkpoint only after the records of its wave, */
  log_uncovered_spans,      /* and with the spans that it does not cover. */
  end_receipts_with_process /* An index of a history has no meaning in a later process. */
};

#define HOST_COUNT 3
#define ADDRESS_COUNT 2
#define SELF hosts[self]
#define PARENT hosts[self - 1]
#define REQUESTER hosts[requester]
#define RESPONDER hosts[responder]
#define UNCOVERED(host) (host.ring & ~(host.covered | host.chain))

typedef Host {
  byte ring;
  byte wave;    /* The checkpoint's ID, */
  byte covered; /* the ring at its coveredEnd, */
  byte chain;   /* and the later records that it covers. */
  byte receipt_own, receipt_parent /* The parent's receipt for this host. */
}

Host hosts[HOST_COUNT];
byte written;
/* What a replay of the saved prefix of host 1 yields. */
byte saved_ring, saved_wave, saved_covered;
/* The one pull in progress. */
bool is_pulling, is_in_head, is_head_known;
byte requester, responder, next_page, described, head, base, base_covered, pulled;
hidden byte host, acknowledged, wave_base;

inline check_checkpoints() {
  for (host : 0 .. HOST_COUNT - 1) {
    WHEN(!IS_SUBSET(hosts[host].wave, hosts[host].ring)) report_violation(wave_not_included) END_WHEN;
    WHEN(!IS_SUBSET(hosts[host].covered | hosts[host].chain, hosts[host].wave)) report_violation(covered_record_not_in_wave) END_WHEN
  }
  skip
}

/* The sender has included id, and sends the records by which it exceeds wave_base. */
inline merge_wave(id) {
  WHEN(IS_SUBSET(wave_base, SELF.ring) || !IS_ENFORCED(require_base))
    acknowledged = (IS_SUBSET(SELF.receipt_parent, PARENT.covered) || !IS_ENFORCED(translate_covered_end) -> SELF.receipt_own : 0);
    WHEN(acknowledged != 0) report_event(wave_covered_child) END_WHEN;
    WHEN(SELF.wave != wave_base && IS_ENFORCED(restart_chain)) SELF.covered = 0; SELF.chain = 0 END_WHEN;
    SELF.chain = SELF.chain | (id & ~wave_base & ~SELF.ring);
    SELF.ring = SELF.ring | (id & ~wave_base);
    SELF.covered = SELF.covered | acknowledged;
    SELF.wave = id;
    check_checkpoints()
  END_WHEN
}

inline start_pull(target) {
  is_pulling = true; is_in_head = true; is_head_known = true;
  requester = self; responder = target;
  described = hosts[target].ring; head = hosts[target].wave;
  base = SELF.wave; base_covered = SELF.covered | SELF.chain
}

inline end_pull() {
  is_pulling = false; is_in_head = false; is_head_known = false;
  requester = 0; responder = 0; next_page = 0; described = 0; head = 0; base = 0; base_covered = 0; pulled = 0
}

inline store_pulled_wave() {
  REQUESTER.wave = head;
  REQUESTER.covered = (is_in_head -> base_covered : 0);
  REQUESTER.chain = (is_head_known -> pulled : 0)
}

proctype replicate(byte self) {
  do
  :: d_step { !CONTAINS(written, 0) -> ADD(written, 0); ADD(SELF.ring, 0) }
  :: d_step { !CONTAINS(written, 1) -> ADD(written, 1); ADD(SELF.ring, 1) }
  :: d_step { /* A wave with all uncovered records. */
       SELF.wave = SELF.wave | UNCOVERED(SELF); SELF.covered = SELF.ring; SELF.chain = 0;
       check_checkpoints()
     }
  :: d_step { self > 0 -> /* A push, or a summary whose pull is incomplete. */
       PARENT.ring = PARENT.ring | SELF.ring;
       SELF.receipt_own = SELF.ring; SELF.receipt_parent = PARENT.ring
     }
  :: d_step { self > 0 && !IS_ENFORCED(receipt_after_pull) -> SELF.receipt_own = SELF.ring; SELF.receipt_parent = PARENT.ring }
  :: d_step { self > 0 -> wave_base = 0; merge_wave(PARENT.wave) }
  :: d_step { self > 0 && CONTAINS(PARENT.wave, 0) -> wave_base = BIT(0); merge_wave(PARENT.wave) }
  :: d_step { self > 0 && CONTAINS(PARENT.wave, 1) -> wave_base = BIT(1); merge_wave(PARENT.wave) }
#ifndef HAS_RESTARTS
  :: d_step { !is_pulling && self == 1 -> start_pull(0) }
#endif
  :: d_step { !is_pulling && self == 2 -> start_pull(1) }
  od
}

init {
  atomic { run replicate(0); run replicate(1); run replicate(2) }
  do
  :: d_step { is_pulling -> /* One page. The responder omits what its checkpoint covers, if the requester has offered that wave. */
       is_head_known = is_head_known && RESPONDER.wave == head;
       is_in_head = is_in_head && RESPONDER.wave == head && (IS_SUBSET(base, head) || !IS_ENFORCED(require_base_in_head));
       WHEN(CONTAINS(RESPONDER.ring, next_page))
         if
         :: RESPONDER.wave == base && !CONTAINS(UNCOVERED(RESPONDER), next_page) -> report_event(pull_skipped_record)
         :: else ->
            WHEN(!CONTAINS(REQUESTER.ring, next_page) && (!CONTAINS(UNCOVERED(RESPONDER), next_page) || !IS_ENFORCED(list_uncovered_spans)))
              ADD(pulled, next_page)
            END_WHEN;
            ADD(REQUESTER.ring, next_page)
         fi
       END_WHEN;
       next_page++;
       WHEN(next_page == ADDRESS_COUNT || !IS_ENFORCED(record_after_last_page)) store_pulled_wave() END_WHEN;
       WHEN(next_page == ADDRESS_COUNT)
         WHEN(!IS_SUBSET(described, REQUESTER.ring)) report_violation(pull_incomplete) END_WHEN;
         end_pull()
       END_WHEN;
       check_checkpoints()
     }
  :: d_step { is_pulling -> end_pull() }
#ifndef HAS_RESTARTS
  :: d_step { /* A plan drops the block of the last address on the last host, which closes its links. */
       REMOVE(hosts[2].ring, ADDRESS_COUNT - 1);
       hosts[2].receipt_own = 0; hosts[2].receipt_parent = 0;
       WHEN(IS_ENFORCED(reset_on_dropped_records)) hosts[2].wave = 0; hosts[2].covered = 0; hosts[2].chain = 0 END_WHEN;
       end_pull();
       check_checkpoints()
     }
#else
  :: d_step { /* A sync, or a copy of the disk. */
       WHEN(IS_ENFORCED(log_records_first)) saved_ring = hosts[1].ring END_WHEN;
       saved_wave = hosts[1].wave;
       saved_covered = (IS_ENFORCED(log_uncovered_spans) -> hosts[1].covered | hosts[1].chain : saved_ring)
     }
  :: d_step { /* A restart, which closes the host's links. */
       WHEN(hosts[1].ring != saved_ring) report_event(restart_lost_record) END_WHEN;
       hosts[1].ring = saved_ring; hosts[1].wave = saved_wave;
       hosts[1].covered = saved_covered; hosts[1].chain = 0;
       if
       :: IS_ENFORCED(end_receipts_with_process) ->
          hosts[1].receipt_own = 0; hosts[1].receipt_parent = 0;
          hosts[2].receipt_own = 0; hosts[2].receipt_parent = 0
       :: else -> hosts[2].receipt_parent = hosts[2].receipt_parent & saved_ring
       fi;
       end_pull();
       check_checkpoints()
     }
#endif
  od
}
