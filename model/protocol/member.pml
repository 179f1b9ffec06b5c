/* A member of the domain: internal/protocol/ownership, and the sender's side of quorum writes. */

#define SELF hosts[self]
#define IS_RUNNING (SELF.phase == PENDING || SELF.phase == ADMITTED)
#define IS_SELF_ELIGIBLE IS_ELIGIBLE(self, SELF.eligible_epoch, SELF.epoch)
#define BOTH_ADDRESSES 3
/* A recipient above FOREIGN selects an export to a member. */
#define LAST_RECIPIENT (FOREIGN + MEMBER_COUNT * IS_ENABLED(LOCAL_EXPORTS))
#define EXPORT_TARGET (recipient == FOREIGN -> FOREIGN : recipient - FOREIGN - 1)
#define MAY_EXPORT \
  (!HAS_EXPORTED && (recipient == FOREIGN -> IS_ENABLED(EXPORTS) : EXPORT_TARGET != self && hosts[EXPORT_TARGET].phase != UNUSED))
#define WRITABLE_ADDRESSES (MAY_WRITE(self, 0) | MAY_WRITE(self, LAST_ADDRESS) << LAST_ADDRESS)

#define MAY_ADOPT(record) \
  (GRANTOR(record) == NO_GRANTOR || \
   (IS_ENFORCED(eligible_author) -> IS_ELIGIBLE(GRANTOR(record), GRANTOR_EPOCH(record), SELF.epoch) \
                                  : !HAS_ENDED(GRANTOR(record), SELF.epoch)))
#define IS_REFUSED_BY_SEAL(at) \
  (IS_ENFORCED(refuse_sealed_grant) && GRANTOR(SELF.ring[at]) != NO_GRANTOR && IS_SEALED(at, SELF.epoch))
#define IS_EXPORTED(at) (IS_ENFORCED(never_readopt_export) && SELF.is_export_pending && SELF.ring[at] <= SELF.exported[at])
#define HAS_EXPORTED ((SELF.exported[0] | SELF.exported[LAST_ADDRESS]) != 0)
#define AUTHOR_EPOCH (IS_ENFORCED(carry_eligible_epoch) -> SELF.eligible_epoch : SELF.epoch)
#define MAY_DONATE (IS_SELF_ELIGIBLE || !IS_ENFORCED(eligible_donor))
/* The recipient's request may be arbitrarily old, and the recipient destroyed since. */
#define MAY_GRANT_TO(host) \
  (hosts[host].eligible_epoch != 0 && \
   (IS_ELIGIBLE(host, hosts[host].eligible_epoch, SELF.epoch) || !IS_ENFORCED(eligible_recipient)))
#define GENERATION_CAP \
  (IS_ENFORCED(own_domain_cap) -> epochs[SELF.epoch].generation : MAX(epochs[SELF.epoch].generation, FOREIGN_GENERATION))

hidden short shared_record;
hidden byte acknowledgements;

inline write_record(at, record) {
  RAISE(SELF.ring[at], record);
  WHEN(record != 0 && IS_ENFORCED(report_written)) ADD(SELF.unanswered_addresses, at) END_WHEN;
  publish_record(at, record)
}

inline pool_grant() {
  report_event(grant_pooled);
  written = RECORD(VERSION(SELF.ring[address]) + 1, POOL, NO_GRANTOR, 0);
  other = LAST_ADDRESS - address;
  WHEN(!IS_ENFORCED(pool_at_own_version) && NAMES(SELF.ring[other], POOL))
    RAISE(written, SELF.ring[other]);
    write_record(other, written)
  END_WHEN;
  write_record(address, written)
}

/* Adopts or refuses each address that the ring newly gives to this host. */
inline reconcile_ring() {
  for (address : 0 .. LAST_ADDRESS) {
    WHEN((SELF.phase == ADMITTED || !IS_ENFORCED(adopt_after_admission)) &&
         NAMES(SELF.ring[address], self) && !CONTAINS(holders[address], self) && !IS_EXPORTED(address))
      if
      :: MAY_ADOPT(SELF.ring[address]) && !IS_REFUSED_BY_SEAL(address) ->
         ADD(holders[address], self);
         WHEN(IS_ENFORCED(report_adopted)) ADD(SELF.unanswered_addresses, address) END_WHEN;
         if
         :: GRANTOR(SELF.ring[address]) != NO_GRANTOR -> report_event(grant_adopted)
         :: IS_TAKEOVER(SELF.ring[address]) -> report_event(takeover_adopted)
         :: else -> report_event(export_adopted)
         fi
      :: else -> pool_grant()
      fi
    END_WHEN
  }
  skip
}

/* Ends an identity and its containers. What it has sent stays in flight. */
inline stop_host(host) {
  hosts[host].phase = STOPPED;
  hosts[host].epoch = 0;
  hosts[host].answered_addresses = 0;
  hosts[host].unanswered_addresses = 0;
  hosts[host].is_export_pending = false;
  for (address : 0 .. LAST_ADDRESS) {
    hosts[host].ring[address] = 0;
    REMOVE(holders[address], host)
  }
  skip
}

inline store_epoch(number) {
  WHEN(CONTAINS(epochs[number].active_members, self) || !IS_ENFORCED(report_until_active)) SELF.answered_addresses = 0 END_WHEN;
  SELF.epoch = number;
  WHEN(CONTAINS(epochs[number].active_members, self)) SELF.eligible_epoch = number END_WHEN;
  WHEN(SELF.is_export_pending) ADD(SELF.export_epochs, number) END_WHEN;
  merge_records_of_epoch(SELF.ring, number);
  WHEN(SELF.phase == PENDING)
    if
    :: CONTAINS(epochs[number].members, self) -> SELF.phase = ADMITTED
    :: else ->
       if
       :: IS_ENFORCED(abandon_first_admission) -> report_event(joiner_abandoned); stop_host(self)
       :: else -> ADD(SELF.admission_epochs, number)
       fi
    fi
  END_WHEN;
  WHEN(IS_ENABLED(READMISSION) && SELF.phase == ADMITTED && !IS_SELF_ELIGIBLE) ADD(SELF.admission_epochs, number) END_WHEN;
  reconcile_ring();
  clear_dead_state()
}

/* Sets shared_record to the record whose version a write over span starts from, or to 0 if each address keeps its own. */
inline plan_write() {
  shared_record = 0;
  WHEN(span == BOTH_ADDRESSES)
    shared_record = (IS_ENFORCED(cover_highest_version) -> MAX(SELF.ring[0], SELF.ring[LAST_ADDRESS]) : SELF.ring[0]);
    WHEN(GENERATION(SELF.ring[0]) != GENERATION(SELF.ring[LAST_ADDRESS]))
      if
      :: IS_ENFORCED(generation_cap) && GENERATION(shared_record) > GENERATION_CAP ->
         report_event(generation_capped);
         shared_record = 0
      :: else -> report_event(generation_raised)
      fi
    END_WHEN
  END_WHEN
}

/* Writes span over to recipient: an export from FOREIGN up, a coalescing write to this host, or else a grant. */
inline write_span() {
  write_count++;
  for (address : 0 .. LAST_ADDRESS) {
    WHEN(CONTAINS(span, address))
      written = VERSION((shared_record != 0 -> shared_record : SELF.ring[address])) + IS_ENFORCED(increment_counter);
      WHEN(recipient != self && IS_ENFORCED(relinquish_first)) REMOVE(holders[address], self) END_WHEN;
      if
      :: recipient >= FOREIGN ->
         SELF.exported[address] = RECORD(written, EXPORT_TARGET, NO_GRANTOR, 0);
         SELF.is_export_pending = true;
         ADD(SELF.export_epochs, SELF.epoch)
      :: else ->
         written = (recipient == self -> RECORD(written, self, NO_GRANTOR, 0) : RECORD(written, recipient, self, AUTHOR_EPOCH));
         write_record(address, written)
      fi
    END_WHEN
  }
  skip
}

/* stored_epoch is a field of Voter. Acknowledgements may arrive at any time after the write is stored. */
#define HAS_ACKNOWLEDGED(by, stored_epoch) \
  ((by) < VOTER_COUNT && \
   (IS_ENFORCED(single_epoch_majority) -> voters[(by) % VOTER_COUNT].stored_epoch[self] == SELF.epoch \
                                        : voters[(by) % VOTER_COUNT].stored_epoch[self] != 0))
#define ACKNOWLEDGEMENTS(stored_epoch) \
  (HAS_ACKNOWLEDGED(0, stored_epoch) | HAS_ACKNOWLEDGED(1, stored_epoch) << 1 | \
   HAS_ACKNOWLEDGED(2, stored_epoch) << 2 | HAS_ACKNOWLEDGED(3, stored_epoch) << 3)
#define IS_WRITE_COMPLETE(rule) \
  (IS_ENFORCED(rule) -> IS_MAJORITY(acknowledgements, VOTERS(SELF.epoch)) : acknowledgements != 0)
#define LACKS_SPARE_VOTER(lost_writes) \
  (IS_ENFORCED(write_needs_spare_voter) && is_restored && CONTAINS(acknowledgements, 0) && !CONTAINS(lost_writes, self) && \
   (boot_epoch == 0 || SELF.epoch < boot_epoch) && !HAS_SPARE_VOTER(acknowledgements, VOTERS(SELF.epoch)))

inline complete_admission() {
  acknowledgements = ACKNOWLEDGEMENTS(admission_epoch);
  WHEN(IS_WRITE_COMPLETE(admission_majority) && !LACKS_SPARE_VOTER(lost_admissions))
    report_event((SELF.phase == PENDING -> joiner_admitted : member_readmitted));
    SELF.phase = ADMITTED;
    SELF.eligible_epoch = SELF.epoch;
    reconcile_ring()
  END_WHEN
}

inline complete_export() {
  acknowledgements = ACKNOWLEDGEMENTS(export_epoch);
  WHEN(IS_WRITE_COMPLETE(export_majority) && !LACKS_SPARE_VOTER(lost_exports))
    report_event(export_completed);
    for (address : 0 .. LAST_ADDRESS) { write_record(address, SELF.exported[address]) }
    SELF.is_export_pending = false
  END_WHEN
}

inline record_answer() {
  SELF.answered_addresses = SELF.answered_addresses | SELF.unanswered_addresses;
  SELF.unanswered_addresses = 0
}

inline answer_as_member() {
  WHEN(SELF.epoch < newest && IS_ENFORCED(member_stores_epoch)) store_epoch(newest) END_WHEN;
  WHEN(IS_RUNNING)
    ADD(answered_members, self);
    /* The answer of a host without a row counts as its reported first admission. */
    WHEN(!CONTAINS(epochs[newest].members, self)) RAISE(reported_admissions[self], SELF.identity_epoch) END_WHEN;
    record_answer();
    WHEN(epochs[newest].gaps != 0 && IS_ENFORCED(report_ring_in_gap)) merge_ring(checkpoint, SELF.ring) END_WHEN;
    WHEN(epochs[newest].gaps != 0 && SELF.is_export_pending && IS_ENFORCED(report_exports_in_gap))
      report_export(self)
    END_WHEN;
    WHEN(IS_WITHHOLDING && SELF.is_export_pending) ADD(pending_authors, self) END_WHEN;
    for (address : 0 .. LAST_ADDRESS) {
      WHEN(CONTAINS(SELF.answered_addresses, address)) RAISE(checkpoint[address], SELF.ring[address]) END_WHEN
    }
    skip
  END_WHEN
}

proctype member(byte self) {
  /* Nondeterministic choices. They are 0 between events. */
  byte choice, span, recipient;
  do
  :: d_step { SELF.phase == UNUSED && SELF.epoch < newest -> SELF.epoch++ }
  :: d_step {
       SELF.phase == UNUSED && SELF.epoch != 0 ->
       SELF.phase = PENDING;
       SELF.identity_epoch = SELF.epoch;
       ADD(SELF.admission_epochs, SELF.epoch)
     }
  :: d_step { IS_RUNNING && CONTAINS(SELF.admission_epochs, SELF.epoch) && !IS_SELF_ELIGIBLE -> complete_admission() }
  :: d_step { SELF.is_export_pending -> complete_export() }
  :: d_step { SELF.is_export_pending && !IS_ENFORCED(never_cancel_export) -> SELF.is_export_pending = false }
  :: d_step { /* Its answers and its stored export stay in flight. */
       IS_ENABLED(FORGETTING) && SELF.is_export_pending ->
       report_event(export_forgotten);
       SELF.is_export_pending = false;
       reconcile_ring()
     }
  :: d_step { IS_RUNNING && IS_POLLING && !CONTAINS(answered_members, self) -> answer_as_member() }
  :: d_step { /* An answer is lost, or goes to a ballot that is not decided. With three members that doubles the search. */
       MEMBER_COUNT < 3 && IS_RUNNING && IS_POLLING && SELF.epoch == newest && !CONTAINS(answered_members, self) -> record_answer()
     }
  :: atomic { /* Gossip delivers any newer epoch, so epochs may be skipped. */
       IS_RUNNING && SELF.epoch < newest ->
       select(choice : SELF.epoch + 1 .. newest);
       skip;
       d_step { store_epoch(choice); choice = 0 }
     }
  :: atomic { /* Gossip delivers one record of one address. */
       IS_RUNNING ->
       receive_record(self);
       d_step { reconcile_ring() }
     }
  :: atomic {
       SELF.phase == ADMITTED && write_count < WRITE_LIMIT && WRITABLE_ADDRESSES != 0 ->
       select(span : 1 .. BIT(ADDRESS_COUNT) - 1);
       select(recipient : 0 .. LAST_RECIPIENT);
       skip;
       d_step {
         WHEN(IS_SUBSET(span, WRITABLE_ADDRESSES))
           plan_write();
           WHEN((recipient == self -> shared_record != 0 :
                 (recipient >= FOREIGN -> MAY_DONATE && MAY_EXPORT :
                  IS_ENABLED(GRANTS) && MAY_DONATE && MAY_GRANT_TO(recipient))))
             WHEN(recipient == self) report_event(ranges_coalesced) END_WHEN;
             write_span()
           END_WHEN
         END_WHEN;
         span = 0;
         recipient = 0
       }
     }
  od
}
