/*
 * The coordinator of the round that Paxos decides: internal/core/epoch. It starts
 * each round with an empty ring. A competing round that loses only spreads
 * epochs and published records, as gossip does.
 */

#define NEXT epochs[newest + 1]
/* Without round_half_up, one of three voters would count as half. */
#define IS_HALF(set, voter_set) (COUNT((set) & (voter_set)) >= (COUNT(voter_set) + IS_ENFORCED(round_half_up)) / 2)
#define HAS_POLL_QUORUM \
  ((IS_MAJORITY(answered_voters, VOTERS(newest)) || !IS_ENFORCED(poll_current_voters)) && \
   (IS_HALF(answered_voters, PREVIOUS_VOTERS) || !IS_ENFORCED(poll_previous_voters)))
#define STARTS_BY_END_OF(first, second) \
  (rows[first].last_answered < rows[second].last_eligible + IS_ENFORCED(link_interval_ends))
#define ARE_LINKED(first, second) (IS_ENFORCED(link_members) && STARTS_BY_END_OF(first, second) && STARTS_BY_END_OF(second, first))
#define IS_RECLAIMABLE(record) \
  (NAMES(record, POOL) || (record) != 0 && OWNER(record) < MEMBER_COUNT && IS_RETIRED(OWNER(record), newest + 1))
/* The code blocks for one more epoch, because a change of voters can delay the record of a gap. */
#define PRECEDES_GAP(host) (NEXT.gaps >> rows[host].last_answered != 0)
#define NAMES_POLLED_MEMBER(record) (OWNER(record) < MEMBER_COUNT && CONTAINS(epochs[newest].members, OWNER(record)))

hidden byte blockers, retained, pass;

inline record_gap_of(number) {
  WHEN(IS_ENFORCED(record_gap) && has_answered_after_restore && CONTAINS(VOTERS(number), 0) && !HAS_SPARE_VOTER(answered_voters, VOTERS(number)))
    silent_voters[number] = VOTERS(number) & ~answered_voters
  END_WHEN
}

inline compute_gaps() {
  for (pass : 1 .. newest) {
    WHEN((silent_voters[pass] & answered_voters) != 0) report_event(gap_closed); silent_voters[pass] = 0 END_WHEN
  }
  WHEN(boot_epoch == 0) record_gap_of(newest) END_WHEN;
  pass = newest - 1;
  WHEN(pass > 0 && (boot_epoch == 0 || boot_epoch == newest && IS_ENFORCED(distrust_previous_voter))) record_gap_of(pass) END_WHEN;
  WHEN(has_answered_after_restore && boot_epoch == 0) boot_epoch = newest + 1 END_WHEN;
  has_answered_after_restore = false;
  for (pass : 1 .. newest) {
    WHEN(silent_voters[pass] != 0) ADD(NEXT.gaps, pass) END_WHEN
  }
  skip
}

inline compute_table() {
  NEXT.members = epochs[newest].members;
  NEXT.fenced_members = epochs[newest].fenced_members;
  for (host_index : 0 .. MEMBER_COUNT - 1) {
    WHEN(reported_admissions[host_index] != 0 && !IS_RETIRED(host_index, newest))
      WHEN(!CONTAINS(NEXT.members, host_index))
        ADD(NEXT.members, host_index);
        rows[host_index].last_answered = hosts[host_index].identity_epoch;
        rows[host_index].last_eligible = hosts[host_index].identity_epoch
      END_WHEN;
      WHEN(IS_ENFORCED(record_admission)) RAISE(rows[host_index].last_eligible, reported_admissions[host_index]) END_WHEN
    END_WHEN;
    WHEN(CONTAINS(NEXT.members & ~NEXT.fenced_members, host_index))
      if
      :: CONTAINS(answered_members, host_index) ->
         ADD(NEXT.active_members, host_index);
         rows[host_index].last_answered = newest;
         rows[host_index].last_eligible = newest + 1
      :: else -> WHEN(CONTAINS(evidence, host_index)) ADD(NEXT.fenced_members, host_index) END_WHEN
      fi
    END_WHEN
  }
  skip
}

inline retire_members() {
  blockers = NEXT.members & ~(IS_ENFORCED(fence_before_retiring) -> epochs[newest].fenced_members : NEXT.fenced_members);
  for (host_index : 0 .. MEMBER_COUNT - 1) {
    WHEN(IS_ENFORCED(gap_blocks_retirement) && CONTAINS(NEXT.members, host_index) && PRECEDES_GAP(host_index)) ADD(blockers, host_index) END_WHEN
  }
  retained = (MAY_RETIRE -> blockers : NEXT.members);
  for (pass : 1 .. MEMBER_COUNT) {
    for (host_index : 0 .. MEMBER_COUNT - 1) {
      for (other : 0 .. MEMBER_COUNT - 1) {
        WHEN(CONTAINS(NEXT.members & ~retained, host_index) && CONTAINS(blockers, other) && ARE_LINKED(host_index, other))
          report_event(retirement_blocked);
          ADD(retained, host_index)
        END_WHEN
      }
    }
    WHEN(IS_ENFORCED(link_transitively)) blockers = retained END_WHEN
  }
  for (host_index : 0 .. MEMBER_COUNT - 1) {
    WHEN(!CONTAINS(retained, host_index))
      rows[host_index].last_answered = 0;
      rows[host_index].last_eligible = 0;
      WHEN(CONTAINS(NEXT.members | epochs[newest].retired_in_gap, host_index) && CONTAINS(NEXT.gaps, hosts[host_index].identity_epoch))
        report_event(joiner_retired_in_gap);
        ADD(NEXT.retired_in_gap, host_index)
      END_WHEN
    END_WHEN
  }
  NEXT.members = retained;
  NEXT.fenced_members = NEXT.fenced_members & retained
}

/* An export whose author has answered without listing it is in the checkpoint, is reported again, or was forgotten. */
inline withhold_unfenced_exports() {
  WHEN(IS_ENFORCED(inherit_withheld_exports)) reported_authors = reported_authors | withheld_authors END_WHEN;
  withheld_authors = 0;
  for (host_index : 0 .. MEMBER_COUNT - 1) {
    WHEN(CONTAINS(reported_authors & (~answered_members | pending_authors), host_index))
      if
      :: HAS_ENDED(host_index, newest) -> merge_ring(reported_exports, hosts[host_index].exported)
      :: else -> report_event(export_withheld); ADD(withheld_authors, host_index)
      fi
    END_WHEN
  }
  reported_authors = 0;
  pending_authors = 0
}

inline compute_generation() {
  NEXT.generation = (IS_ENFORCED(generation_above_epoch) -> epochs[newest].generation : 0);
  for (address : 0 .. LAST_ADDRESS) {
    WHEN(IS_ENFORCED(generation_above_checkpoint)) RAISE(NEXT.generation, GENERATION(checkpoint[address])) END_WHEN;
    WHEN(IS_ENFORCED(generation_above_exports)) RAISE(NEXT.generation, GENERATION(reported_exports[address])) END_WHEN
  }
  NEXT.generation++
}

/* Sets retained to the members that are linked with the owner of record, among those that have not answered under the seal. */
#define PRECEDES_SEAL(host) \
  (CONTAINS(NEXT.members, host) && rows[host].last_answered + !IS_ENFORCED(answer_under_seal) < SEAL_EPOCH)
inline collect_possible_holders(record) {
  retained = BIT(OWNER(record));
  for (pass : 1 .. MEMBER_COUNT) {
    for (host_index : 0 .. MEMBER_COUNT - 1) {
      for (other : 0 .. MEMBER_COUNT - 1) {
        WHEN(CONTAINS(retained, other) && PRECEDES_SEAL(host_index) && ARE_LINKED(host_index, other)) ADD(retained, host_index) END_WHEN
      }
    }
  }
  skip
}

/* Starts or keeps the seal of address 0, whose checkpoint is written, or takes that address over. */
inline apply_seal() {
  WHEN(SEAL_EPOCH != 0 && NEXT.gaps == 0 && written != 0 && OWNER(written) < MEMBER_COUNT &&
       CONTAINS(NEXT.fenced_members, OWNER(written)) && rows[OWNER(written)].last_answered < SEAL_EPOCH &&
       (newest + 1 == SEAL_EPOCH || IS_SEALED(0, newest)))
    collect_possible_holders(written);
    if
    :: IS_SEALED(0, newest) && (IS_SUBSET(retained, epochs[newest].fenced_members) || !IS_ENFORCED(seal_needs_fenced_set)) ->
       report_event(taken_over_under_seal);
       NEXT.records[0] = RECORD(FIRST_VERSION(NEXT.generation), new_owner, NO_GRANTOR, 0)
    :: else -> last_sealed_epoch = newest + 1
    fi
  END_WHEN
}

inline compute_records() {
  for (address : 0 .. LAST_ADDRESS) {
    NEXT.records[address] = (reported_exports[address] > checkpoint[address] -> reported_exports[address] : 0);
    written = (IS_ENFORCED(apply_exports) -> MAX(checkpoint[address], reported_exports[address]) : checkpoint[address]);
    WHEN(NEXT.records[address] != 0) report_event(export_decided) END_WHEN;
    WHEN(IS_RECLAIMABLE(written) && (NEXT.gaps == 0 || NAMES_POLLED_MEMBER(written) || !IS_ENFORCED(gap_blocks_takeover)))
      WHEN(NEXT.gaps != 0) report_event(taken_over_in_gap) END_WHEN;
      WHEN(OWNER(written) == POOL) report_event(pool_taken_over) END_WHEN;
      NEXT.records[address] = RECORD(FIRST_VERSION(NEXT.generation), new_owner, NO_GRANTOR, 0)
    END_WHEN;
    WHEN(address == 0) apply_seal() END_WHEN
  }
  skip
}

inline publish_proposed_records() {
  for (address : 0 .. LAST_ADDRESS) { publish_record(address, NEXT.records[address]) }
  skip
}

/* Gossip may have brought the coordinator any published record of the address. */
inline extend_checkpoint(at) {
  do
  :: published[at].records[choice] > checkpoint[at] -> checkpoint[at] = published[at].records[choice]; break
  :: published[at].records[choice] > checkpoint[at] -> choice++
  :: else -> break
  od;
  choice = 0
}

/* The new owner is an active member, a suspended one that holds the address, or a borrowed voter. */
inline select_new_owner() {
  do
  :: new_owner < LAST_HOST -> new_owner++
  :: new_owner >= FOREIGN || (CONTAINS(NEXT.members, new_owner) && !CONTAINS(NEXT.fenced_members, new_owner)) -> break
  od;
  skip
}

/* Voters accept in any order until they are a majority. After any of them, another coordinator may propose the value again. */
inline collect_acceptances() {
  do
  :: IS_MAJORITY(acceptors, VOTERS(newest)) -> break
  :: else ->
     do
     :: (VOTERS(newest) & STORING_VOTERS & ~acceptors) >> (choice + 1) != 0 -> choice++
     :: CONTAINS(VOTERS(newest) & STORING_VOTERS & ~acceptors, choice) -> break
     od;
     ADD(acceptors, choice);
     d_step {
       WHEN(IS_ENFORCED(voter_stores_epoch)) store_epoch_as_voter(choice, newest) END_WHEN;
       WHEN(IS_ENFORCED(store_checkpoint) && (IS_ENFORCED(repropose_with_checkpoint) || !is_reproposed))
         merge_ring(voters[choice].ring, checkpoint)
       END_WHEN;
       choice = 0
     };
     if
     :: !is_reproposed && !IS_MAJORITY(acceptors, VOTERS(newest)) ->
        d_step { report_event(value_reproposed); is_reproposed = true; acceptors = 0 }
     :: skip
     fi
  od;
  acceptors = 0;
  is_reproposed = false
}

inline start_next_poll() {
  WHEN(!IS_MAJORITY(answered_voters, PREVIOUS_VOTERS)) report_event(decided_with_half) END_WHEN;
  for (host_index : 0 .. MEMBER_COUNT - 1) { reported_admissions[host_index] = 0 }
  for (address : 0 .. LAST_ADDRESS) {
    reported_exports[address] = 0;
    checkpoint[address] = 0
  }
  evidence = 0;
  answered_members = 0;
  answered_voters = 0;
  newest++;
  merge_records_of_epoch(checkpoint, newest)
}

proctype coordinator() {
  byte choice, new_owner, acceptors;
  bit is_reproposed;
  do
  :: atomic {
       /*
        * Evidence arrives. The host is destroyed in the same step: until then, a
        * destroyed host is a silent host that holds fewer addresses.
        */
       IS_POLLING && ((answered_members | answered_voters) == 0 || !IS_ENFORCED(evidence_before_poll)) ->
       select(choice : 0 .. MEMBER_COUNT - 1);
       skip;
       d_step {
         WHEN(hosts[choice].phase != UNUSED && !HAS_ENDED(choice, newest))
           ADD(evidence, choice);
           WHEN(IS_ENFORCED(require_evidence)) stop_host(choice); clear_dead_state() END_WHEN
         END_WHEN;
         choice = 0
       }
     }
  :: atomic {
       /* Nobody sees a proposal before its decision, and everybody may learn that late, so both are one step. */
       IS_POLLING && HAS_POLL_QUORUM ->
       extend_checkpoint(0);
       WHEN(ADDRESS_COUNT > 1) extend_checkpoint(LAST_ADDRESS) END_WHEN;
       skip;
       d_step { compute_gaps(); compute_table(); retire_members(); withhold_unfenced_exports(); compute_generation() };
       WHEN(!IS_ENFORCED(publish_after_decision))
         /* A competing proposal from the same answers, which loses. */
         select_new_owner();
         d_step { compute_records(); publish_proposed_records(); new_owner = 0 }
       END_WHEN;
       select_new_owner();
       d_step { compute_records(); new_owner = 0 };
       collect_acceptances();
       d_step { publish_proposed_records(); start_next_poll(); clear_dead_state() }
     }
  od
}
