/* Everything other than the recovery: gossip, faults, the export and ordinary rounds. */

#define SELF hosts[self]

/* The phases of a recovery attempt. */
#define IDLE 0
#define CENSUS 1
#define PROMISE 2
#define STORE 3

/* A coordinator's state. It is lost with its process. */
typedef Attempt {
  byte phase;
  byte ballot;
  byte awaited;
  byte census;       /* The hosts that answered the census, */
  byte incarnations; /* and those of them that had restarted. */
  byte named;        /* The hosts that the operator has declared destroyed. */
  bit is_needed;
  bit has_export;
  Replica request;   /* The coordinator's replica when it sent the current request. */
  Replica answers    /* The merged replicas of the answers. They arrive as late as possible; gossip may be earlier. */
}

Attempt attempts[HOST_COUNT];
#define ATTEMPT attempts[self]

inline end_attempt() {
  ATTEMPT.phase = IDLE;
  ATTEMPT.ballot = 0;
  ATTEMPT.awaited = 0;
  ATTEMPT.census = 0;
  ATTEMPT.incarnations = 0;
  ATTEMPT.named = 0;
  ATTEMPT.is_needed = false;
  ATTEMPT.has_export = false;
  clear_replica(ATTEMPT.request);
  clear_replica(ATTEMPT.answers)
}

proctype donor() {
  do
  :: d_step { /* The donor starts, is admitted, and adopts a grant of the address that every ring has. */
       !CONTAINS(running | destroyed, DONOR) && (hosts[0].promised | hosts[1].promised) == 0 ->
       ADD(running, DONOR);
       ADD(holders, DONOR)
     }
  :: d_step { /* It completes an export to FOREIGN under epoch 0. */
       CONTAINS(holders, DONOR) && IS_SUBSET(epochs[0].voters, running) &&
       (hosts[0].replica.epoch | hosts[1].replica.epoch | hosts[DONOR].replica.epoch) == 0 &&
       ((FROZEN_HOSTS & (epochs[0].voters | BIT(DONOR))) == 0 || !IS_ENFORCED(freeze_writes)) ->
       REMOVE(holders, DONOR);
       export_voters = epochs[0].voters;
       hosts[DONOR].replica.record = EXPORT_RECORD
     }
  :: d_step { CONTAINS(running, DONOR) -> destroy_host(DONOR) }
  od
}

/*
 * The rounds that fence and retire the destroyed members and take their address
 * over, as one step. Every running member answers, since it may be linked with
 * them. Only the coordinator learns the decision.
 */
#define MAY_RUN_ROUND(responders) \
  (self != FOREIGN && !(HAS_ABSENT_HOST && self == 1) && SELF.replica.epoch != 0 && (round_count < ROUND_LIMIT || EPOCH_OF(self).successor != 0) && \
   IS_MAJORITY(responders, EPOCH_OF(self).voters) && ((FROZEN_HOSTS & (responders)) == 0 || !IS_ENFORCED(freeze_rounds)) && \
   EPOCH_OF(1 - self).number <= EPOCH_OF(self).number && \
   (!CONTAINS(responders, FOREIGN) || EPOCH_OF(FOREIGN).number <= EPOCH_OF(self).number))

hidden byte polled;

inline run_round(responders) {
  polled = SELF.replica.epoch;
  for (peer_index : 0 .. DONOR) {
    WHEN(CONTAINS(responders, peer_index)) RAISE(SELF.replica.record, hosts[peer_index].replica.record) END_WHEN
  }
  for (peer_index : 0 .. DONOR) {
    WHEN(CONTAINS(responders, peer_index)) deliver_replica(peer_index, SELF.replica); sync_log(peer_index) END_WHEN
  }
  WHEN(epochs[polled].successor == 0)
    initialize_successor(polled);
    epochs[epoch_count].absent = epochs[polled].absent & ~(reported_epoch == polled -> reported : 0);
    WHEN(epochs[epoch_count].absent != 0 && IS_SUBSET(epochs[epoch_count].absent, destroyed))
      report_event(reports_repeated);
      epochs[epoch_count].absent = (IS_ENFORCED(repeat_reports) -> running | stopped : 0)
    END_WHEN;
    WHEN(CONTAINS(destroyed, OWNER(SELF.replica.record)) && (epochs[epoch_count].absent == 0 || !IS_ENFORCED(await_absent_hosts)))
      epochs[epoch_count].decided_record = RECORD(epochs[epoch_count].number, self)
    END_WHEN;
    epochs[polled].successor = epoch_count;
    epoch_count++;
    round_count++
  END_WHEN;
  SELF.replica.epoch = epochs[polled].successor;
  RAISE(SELF.replica.record, EPOCH_OF(self).decided_record);
  adopt_record(self);
  sync_log(self)
}

proctype host(byte self) {
  byte sender;
  do
  :: atomic { /* Gossip, from a running process or from one that has ended. */
       CONTAINS(running, self) ->
       select(sender : 0 .. DONOR);
       if
       :: d_step { CONTAINS(hosts[sender].open_links, self) -> deliver_replica(self, hosts[sender].in_flight) }
       :: d_step { WHEN(!CONTAINS(stopped, sender)) deliver_replica(self, hosts[sender].replica) END_WHEN }
       fi;
       sender = 0
     }
  :: d_step { CONTAINS(running, self) && MAY_RUN_ROUND(running) -> run_round(running) }
  :: d_step { CONTAINS(running, self) && MAY_RUN_ROUND(running & ~BIT(FOREIGN)) -> run_round((running & ~BIT(FOREIGN))) }
  :: d_step { HAS_ABSENT_HOST && CONTAINS(running, self) && MAY_RUN_ROUND(BIT(0)) -> run_round(BIT(0)) }
  :: d_step {
       CONTAINS(running, self) && self != FOREIGN && (self == 1 || !HAS_ABSENT_HOST) && COUNT(destroyed & ~BIT(DONOR)) < DESTRUCTION_LIMIT ->
       end_attempt();
       destroy_host(self)
     }
  :: d_step {
       CONTAINS(running, self) && restart_count < RESTART_LIMIT && SELF.incarnation == 0 ->
       restart_count++;
       end_attempt();
       end_process(self);
       copy_replica(SELF.replica, SELF.durable);
       SELF.incarnation = 1
     }
  od
}
