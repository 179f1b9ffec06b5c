/* One host's recovery attempts, and the other hosts' answers to them. */

#define TARGET_HOST hosts[target]
#define HAS_RESTARTED (TARGET_HOST.incarnation != CONTAINS(ATTEMPT.incarnations, target))

/* The census fails without an answer from these hosts. The operator names the destroyed hosts before it starts. */
#define REQUIRED_HOSTS (IS_ENFORCED(require_every_host) -> running : running & ~BIT(FOREIGN))

inline send_request(next_phase) {
  ATTEMPT.phase = next_phase;
  ATTEMPT.awaited = (next_phase == CENSUS -> REQUIRED_HOSTS : ATTEMPT.census);
  copy_replica(ATTEMPT.request, SELF.replica);
  clear_replica(ATTEMPT.answers)
}

inline answer_census() {
  ADD(ATTEMPT.census, target);
  ATTEMPT.incarnations = ATTEMPT.incarnations | TARGET_HOST.incarnation << target;
  RAISE(ATTEMPT.ballot, BALLOT(COUNTER(TARGET_HOST.promised), 0));
  ATTEMPT.is_needed = ATTEMPT.is_needed || IS_FROZEN(target);
  merge_replica(ATTEMPT.answers, TARGET_HOST.replica)
}

inline answer_freeze_request() {
  WHEN(ATTEMPT.ballot > TARGET_HOST.promised)
    /* Answers to the target's own attempt arrive before it closes links, or that attempt times out. */
    WHEN(target != self) deliver_replica(target, attempts[target].answers) END_WHEN;
    TARGET_HOST.promised = ATTEMPT.ballot;
    for (peer_index : 0 .. DONOR) {
      /* The link stays open if the process that has ended is the one that answered the census. */
      WHEN(IS_ENFORCED(close_other_links) &&
           !(CONTAINS(ATTEMPT.census, peer_index) &&
             CONTAINS(ATTEMPT.incarnations, peer_index) == (CONTAINS(destroyed, peer_index) & hosts[peer_index].incarnation)))
        REMOVE(hosts[peer_index].open_links, target)
      END_WHEN
    }
    skip
  END_WHEN;
  sync_log(target);
  merge_replica(ATTEMPT.answers, TARGET_HOST.replica);
  WHEN(!IS_ENFORCED(report_ring)) ATTEMPT.answers.record = 0 END_WHEN;
  WHEN(IS_ENFORCED(report_exports) && ATTEMPT.phase == PROMISE && CONTAINS(export_voters, target) && TARGET_HOST.replica.epoch == 0)
    ATTEMPT.has_export = true
  END_WHEN;
  if
  :: IS_ENFORCED(check_incarnation) && HAS_RESTARTED -> report_event(restart_detected); end_attempt()
  :: IS_ENFORCED(check_ballot) && TARGET_HOST.promised != ATTEMPT.ballot -> report_event(ballot_preempted); end_attempt()
  :: else -> skip
  fi
}

inline start_promise_phase() {
  if
  :: ATTEMPT.is_needed || !IS_MAJORITY(ATTEMPT.census, EPOCH_OF(self).voters) || IS_DONOR_JOINER && SELF.replica.epoch == 0 ->
     ATTEMPT.is_needed = false;
     ATTEMPT.ballot = BALLOT(COUNTER(MAX(MAX(ATTEMPT.ballot, SELF.promised), EPOCH_OF(self).ballot)) + 1, self << 1 | SELF.incarnation);
     send_request(PROMISE)
  :: else -> end_attempt()
  fi
}

inline commit_epoch() {
  report_event(recovery_committed);
  polled = ATTEMPT.request.epoch;
  WHEN(polled != 0) report_event(recovery_repeated) END_WHEN;
  WHEN(polled == 0 && epoch_count > 1) report_event(commit_lost) END_WHEN;
  initialize_successor(polled);
  epochs[epoch_count].number = epochs[epoch_count].number + RECOVERY_GAP * (COUNTER(ATTEMPT.ballot) - COUNTER(epochs[polled].ballot));
  epochs[epoch_count].ballot = ATTEMPT.ballot;
  epochs[epoch_count].voters = (HAS_ABSENT_HOST -> BIT(0) : ATTEMPT.census);
  epochs[epoch_count].absent = (HAS_ABSENT_HOST -> BIT(1) & ~ATTEMPT.census & ~ATTEMPT.named : 0);
  ATTEMPT.answers.epoch = epoch_count;
  epoch_count++;
  WHEN(ATTEMPT.has_export && SELF.replica.record < EXPORT_RECORD)
    report_event(export_recovered);
    ATTEMPT.answers.record = EXPORT_RECORD
  END_WHEN;
  deliver_replica(self, ATTEMPT.answers);
  sync_log(self);
  end_attempt()
}

inline finish_phase() {
  deliver_replica(self, ATTEMPT.answers);
  if
  :: ATTEMPT.phase == CENSUS -> start_promise_phase()
  :: else ->
     if
     :: IS_ENFORCED(check_ballot) && SELF.promised != ATTEMPT.ballot -> end_attempt()
     :: IS_ENFORCED(check_base_epoch) && SELF.replica.epoch != ATTEMPT.request.epoch -> end_attempt()
     :: else ->
        if
        :: ATTEMPT.phase == PROMISE && IS_ENFORCED(store_at_new_voters) ->
           polled = ATTEMPT.request.epoch;
           send_request(STORE);
           ATTEMPT.request.epoch = polled
        :: else -> commit_epoch()
        fi
     fi
  fi
}

proctype coordinator(byte self) {
  byte target;
  do
  :: d_step {
       ATTEMPT.phase == IDLE && CONTAINS(running, self) && attempt_count < ATTEMPT_LIMIT &&
       (IS_DONOR_JOINER || CONTAINS(destroyed, DONOR)) ->
       attempt_count++;
       ATTEMPT.named = (HAS_ABSENT_HOST -> destroyed : 0);
       send_request(CENSUS)
     }
  :: atomic {
       ATTEMPT.awaited != 0 ->
       select(target : 0 .. DONOR);
       skip;
       d_step {
         WHEN(CONTAINS(ATTEMPT.awaited & running, target))
           REMOVE(ATTEMPT.awaited, target);
           deliver_replica(target, ATTEMPT.request);
           if
           :: ATTEMPT.phase == CENSUS -> answer_census()
           :: else -> answer_freeze_request()
           fi
         END_WHEN;
         target = 0
       }
     }
  :: d_step { ATTEMPT.phase != IDLE && ATTEMPT.awaited == 0 -> finish_phase() }
  :: d_step { ATTEMPT.phase > CENSUS -> end_attempt() } /* A timeout. */
  od
}
