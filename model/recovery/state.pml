/* The state of the recovery model. */

/* Hosts 0 and 1 are members. FOREIGN belongs to another domain. DONOR is the member that first owns the address. */
#define FOREIGN 2
#define DONOR 3
#define HOST_COUNT 4

/* A record is a version and an owner, and a merge is the maximum. Record 0 names the donor. */
#define RECORD(version, owner) ((version) << 2 | (owner))
#define OWNER(of_record) ((of_record) == 0 -> DONOR : (of_record) & 3)
#define EXPORT_RECORD RECORD(1, FOREIGN)

/* A ballot is a counter and a tie-breaker that is unique to the attempt. */
#define BALLOT(counter, tie_breaker) ((counter) << 3 | (tie_breaker))
#define COUNTER(of_ballot) ((of_ballot) >> 3)
#define RECOVERY_GAP (ROUND_LIMIT + 1)

typedef Replica {
  byte record;
  byte epoch /* An index into epochs. */
}

typedef Epoch {
  byte number;
  byte ballot;    /* Of the latest recovery in its ancestry. */
  byte ancestors; /* A set of indexes that includes its own. */
  byte voters;
  byte absent;    /* The hosts whose reports the takeover waits for. */
  byte decided_record;
  byte successor  /* The index that an ordinary round has decided after it, or 0. */
}

typedef Host {
  Replica replica;
  Replica durable;
  Replica in_flight; /* What its previous process sent last, */
  byte open_links;   /* and the hosts that may still receive that. */
  byte promised;
  byte incarnation
}

Host hosts[HOST_COUNT];
Epoch epochs[1 + ATTEMPT_LIMIT + ROUND_LIMIT];
byte epoch_count = 1;
byte running = BIT(0) | BIT(1) | BIT(FOREIGN) | (1 - IS_DONOR_JOINER) * BIT(DONOR);
byte destroyed;
byte holders = (1 - IS_DONOR_JOINER) * BIT(DONOR); /* The running hosts that have adopted the address. */
byte export_voters;                                /* The voters that store the donor's export, under epoch 0. */
byte stopped;                                      /* The hosts that are down, with their disks intact. */
bit has_stopped;
Replica reports[FOREIGN + 1];                      /* What each host has last sent as an absent host. */
byte reported;                                     /* The reports under its newest epoch that host 0 has received. */
byte reported_epoch;
byte attempt_count, round_count, restart_count;

/* A temporary. It is not live outside a d_step. */
hidden byte peer_index;

#define EPOCH_OF(at) epochs[hosts[at].replica.epoch]
#define IS_FROZEN(at) (hosts[at].promised > EPOCH_OF(at).ballot)
#define FROZEN_HOSTS (IS_FROZEN(0) | IS_FROZEN(1) << 1 | IS_FROZEN(FOREIGN) << FOREIGN | IS_FROZEN(DONOR) << DONOR)
#define DESCENDS_FROM(first, second) CONTAINS(EPOCH_OF(first).ancestors, hosts[second].replica.epoch)
#define HAVE_FORKED(first, second) (!DESCENDS_FROM(first, second) && !DESCENDS_FROM(second, first))

/* Promela cannot pass a structure field to an inline, so these are macros. */
#define clear_replica(destination) destination.record = 0; destination.epoch = 0
#define copy_replica(destination, source) destination.record = source.record; destination.epoch = source.epoch
#define merge_replica(destination, source) \
  RAISE(destination.record, source.record); \
  destination.epoch = (epochs[source.epoch].number > epochs[destination.epoch].number -> source.epoch : destination.epoch)

/* Delivery is causal: each message brings the replica that its sender had. */
#define deliver_replica(at, source) merge_replica(hosts[at].replica, source); adopt_record(at); \
  WHEN(HAS_ABSENT_HOST && IS_ENFORCED(sync_while_waiting) && (IS_FROZEN(at) || EPOCH_OF(at).absent != 0)) sync_log(at) END_WHEN

inline sync_log(syncing) {
  WHEN(restart_count < RESTART_LIMIT) copy_replica(hosts[syncing].durable, hosts[syncing].replica) END_WHEN
}

inline adopt_record(adopting) {
  WHEN(adopting != DONOR && OWNER(hosts[adopting].replica.record) == adopting && !CONTAINS(holders, adopting))
    ADD(holders, adopting);
    sync_log(adopting);
    WHEN(hosts[adopting].replica.record != EXPORT_RECORD) report_event(takeover_adopted) END_WHEN
  END_WHEN
}

inline end_process(ending) {
  copy_replica(hosts[ending].in_flight, hosts[ending].replica);
  hosts[ending].open_links = ((hosts[ending].replica.record | hosts[ending].replica.epoch) != 0 -> running & ~BIT(ending) : 0);
  WHEN(HAS_ABSENT_HOST) REMOVE(hosts[DONOR].open_links, ending) END_WHEN;
  WHEN(ending == 0) reported = 0 END_WHEN;
  clear_replica(hosts[ending].replica)
}

inline destroy_host(lost) {
  end_process(lost);
  clear_replica(hosts[lost].durable);
  hosts[lost].promised = 0;
  REMOVE(running, lost);
  REMOVE(holders, lost);
  ADD(destroyed, lost)
}

/* Initializes epochs[epoch_count] as a successor of parent. */
inline initialize_successor(parent) {
  epochs[epoch_count].number = epochs[parent].number + 1;
  epochs[epoch_count].ballot = epochs[parent].ballot;
  epochs[epoch_count].voters = epochs[parent].voters;
  epochs[epoch_count].ancestors = epochs[parent].ancestors | BIT(epoch_count)
}
