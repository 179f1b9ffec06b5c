/* The state of the protocol model, and the network of published records. */

#define LAST_ADDRESS (ADDRESS_COUNT - 1)

/* The members are the hosts below FOREIGN. The others belong to other domains, and exports name the first. */
#define FOREIGN MEMBER_COUNT
#define LAST_HOST (MEMBER_COUNT + FOREIGN_COUNT - 1)
#define POOL 7

/*
 * A record is 15 bits: generation (4), counter (3), owner (3), and for a grant
 * its author (2) and the author's highest eligible epoch (3). A merge is
 * therefore the integer maximum. 0 means no record.
 */
#define NO_GRANTOR 3
#define RECORD(version, owner, grantor, grantor_epoch) ((version) << 8 | (owner) << 5 | (grantor) << 3 | (grantor_epoch))
#define FIRST_VERSION(of_generation) ((of_generation) << 3)
#define VERSION(record) ((record) >> 8)
#define GENERATION(record) ((record) >> 11)
#define OWNER(record) (((record) >> 5) & 7)
#define GRANTOR(record) (((record) >> 3) & 3)
#define GRANTOR_EPOCH(record) ((record) & 7)
#define NAMES(record, host) ((record) != 0 && OWNER(record) == (host))
#define IS_TAKEOVER(record) (GENERATION(record) > 1 && VERSION(record) == FIRST_VERSION(GENERATION(record)))

/* The phases of an identity. A STOPPED one was destroyed or abandoned. */
#define UNUSED 0
#define PENDING 1
#define ADMITTED 2
#define STOPPED 3

typedef Host {
  short ring[ADDRESS_COUNT];
  short exported[ADDRESS_COUNT];   /* The records of its export. It makes at most one. */
  byte export_epochs;              /* The epochs under which it has sent the export. */
  byte admission_epochs;           /* The epochs under which it has requested admission. */
  unsigned answered_addresses : 2;   /* Adopted or written before an answer that is not known to be decided. */
  unsigned unanswered_addresses : 2; /* Adopted or written since the last answer. */
  unsigned phase : 2;
  unsigned epoch : 3;              /* The newest that it has stored. */
  unsigned identity_epoch : 3;
  unsigned eligible_epoch : 3;     /* The highest under which it has been eligible. */
  bit is_export_pending
}

typedef Voter {
  short ring[ADDRESS_COUNT];
  byte epoch;
  /* For each member, the highest epoch under which its write is stored, or 0. */
  byte export_epoch[MEMBER_COUNT];
  byte admission_epoch[MEMBER_COUNT]
}

typedef Epoch {
  short records[ADDRESS_COUNT];
  unsigned generation : 4;
  unsigned members : 3;
  unsigned active_members : 3;
  unsigned fenced_members : 3;
  unsigned gaps : 7; /* The epochs that have a gap. */
  unsigned retired_in_gap : 3 /* The former members whose identity's epoch has a gap. */
}

typedef Row {
  byte last_answered;
  byte last_eligible
}

/* The founder's record, each write and its pool record, and one record for each round. */
#define RECORD_LIMIT (1 + 2 * WRITE_LIMIT + ROUND_LIMIT)

/* Sorted in descending order, so that the order of publication is not part of the state. */
typedef RecordSet { short records[RECORD_LIMIT] }

Host hosts[LAST_HOST + 1];
Voter voters[VOTER_COUNT];
Epoch epochs[ROUND_LIMIT + 2];
RecordSet published[ADDRESS_COUNT]; /* Each may be delivered at any time, repeatedly or never. */
byte holders[ADDRESS_COUNT];        /* The running hosts that have adopted the address. */
byte write_count;

/* The number and intervals of the newest decided epoch. */
byte newest;
Row rows[MEMBER_COUNT];
byte withheld_authors; /* The members whose exports it withholds. */

/* The epochs from SEAL_EPOCH up to this one seal address 0. */
byte last_sealed_epoch;
#define IS_SEALED(at, number) ((at) == 0 && SEAL_EPOCH != 0 && (number) >= SEAL_EPOCH && (number) <= last_sealed_epoch)

/* The poll under the newest epoch. */
byte evidence;
byte answered_members;
byte answered_voters;
byte reported_admissions[MEMBER_COUNT];
short reported_exports[ADDRESS_COUNT];
byte reported_authors, pending_authors; /* With WITHHOLDING: the members whose exports are reported, or listed in their answers. */
short checkpoint[ADDRESS_COUNT];

/* The restore of voter 0. Its earlier acknowledgements stay in flight, so its writes are marked and not erased. */
bit is_restored, has_answered_after_restore;
byte lost_exports, lost_admissions; /* Sets of members. */
byte boot_epoch;                    /* The first epoch that records its new boot, or 0. */
byte silent_voters[ROUND_LIMIT + 1]; /* For each epoch with a gap. */

/* Temporaries. None is live outside a d_step. */
hidden byte address, host_index, other, slot;
hidden short written, inserted, displaced;

#define IS_POLLING (newest <= ROUND_LIMIT)
#define PREVIOUS_VOTERS VOTERS(MAX(newest - 1, 1))
#define IS_ELIGIBLE(host, highest_eligible, number) \
  ((highest_eligible) >= (number) || CONTAINS(epochs[number].active_members, host))
#define IS_RETIRED(host, number) \
  (!CONTAINS(epochs[number].members, host) && \
   (number) >= hosts[host].identity_epoch + 1 + IS_ENFORCED(retire_after_two_epochs) && \
   !(IS_ENFORCED(gap_keeps_absent_identity) && CONTAINS(epochs[number].gaps, hosts[host].identity_epoch) && \
     !CONTAINS(epochs[number].retired_in_gap, host)))
/* Every majority shares two voters with the set. */
#define HAS_SPARE_VOTER(set, voter_set) (COUNT((voter_set) & ~(set)) < COUNT(voter_set) / 2)
#define HAS_ENDED(host, number) (CONTAINS(epochs[number].fenced_members, host) || IS_RETIRED(host, number))
#define MAY_WRITE(host, at) (CONTAINS(holders[at], host) && NAMES(hosts[host].ring[at], host))

/*
 * A record is delivered only to the host that it names. At another host it could
 * only suppress a later delivery, which may be lost anyway, or reach the
 * coordinator, which may receive any record directly.
 */
#define IS_DELIVERABLE(record, host, at) \
  (NAMES(record, host) && ((record) > hosts[host].ring[at] || !IS_ENFORCED(merge_by_version)))

inline publish_record(at, new_record) {
  inserted = new_record;
  slot = 0;
  do
  :: inserted != 0 && inserted != published[at].records[slot] ->
     displaced = published[at].records[slot];
     WHEN(VERSION(displaced) == VERSION(inserted)) report_violation(version_conflict) END_WHEN;
     WHEN(inserted > displaced)
       published[at].records[slot] = inserted;
       inserted = displaced
     END_WHEN;
     slot++
  :: else -> break
  od;
  skip
}

#define IS_WITHHOLDING (IS_ENABLED(WITHHOLDING) && IS_ENFORCED(withhold_exports))
#define report_export(author) \
  if :: IS_WITHHOLDING -> ADD(reported_authors, author) :: else -> merge_ring(reported_exports, hosts[author].exported) fi

/* Promela cannot pass an array field to an inline, so these two are macros. */
#define merge_ring(destination, source) \
  RAISE(destination[0], source[0]); RAISE(destination[LAST_ADDRESS], source[LAST_ADDRESS])
#define merge_records_of_epoch(destination, number) \
  WHEN(IS_ENFORCED(merge_epoch_records)) merge_ring(destination, epochs[number].records) END_WHEN

#define CHOSEN_ADDRESS (choice % ADDRESS_COUNT)
#define CHOSEN_RECORD published[CHOSEN_ADDRESS].records[choice / ADDRESS_COUNT]
#define IS_CHOICE_IN_RANGE \
  (choice < ADDRESS_COUNT * RECORD_LIMIT && \
   (published[0].records[choice / ADDRESS_COUNT] | published[LAST_ADDRESS].records[choice / ADDRESS_COUNT]) != 0)

/* Delivers any one published record to host, or none. It uses the caller's variable choice. */
inline receive_record(host) {
  do
  :: IS_CHOICE_IN_RANGE && IS_DELIVERABLE(CHOSEN_RECORD, host, CHOSEN_ADDRESS) ->
     hosts[host].ring[CHOSEN_ADDRESS] = CHOSEN_RECORD;
     break
  :: IS_CHOICE_IN_RANGE -> choice++
  :: else -> break
  od;
  choice = 0
}
