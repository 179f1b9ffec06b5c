/*
 * A voter. It is a process of its own, so it knows nothing that a member on the
 * same host would. It learns an epoch only from a message that carries it:
 * learning it earlier could only make it refuse writes, which may be lost anyway.
 */

#define VOTER voters[self]
#define MAY_STORE(sent_epochs) \
  (CONTAINS(sent_epochs, number) && CONTAINS(VOTERS(number), self) && \
   (!HAS_ENDED(sender, number) || !IS_ENFORCED(refuse_fenced_sender)))
/* Only a member's last write is modelled, so it stands for its earlier ones. */
#define IS_IN_GAP(stored_epoch) (IS_ENFORCED(report_gap_writes) && (epochs[newest].gaps & (BIT((stored_epoch) + 1) - 1)) != 0)
#define IS_REPORTED(stored_epoch) \
  ((stored_epoch) != 0 && \
   ((stored_epoch) + 1 < newest -> !IS_ENFORCED(omit_older_writes) || IS_IN_GAP(stored_epoch) : (stored_epoch) == newest || IS_ENFORCED(report_previous_writes)))
#define IS_LOST(lost_writes, member) (self == 0 && CONTAINS(lost_writes, member))
#define store_write(stored_epoch, lost_writes) \
  WHEN(IS_LOST(lost_writes, sender)) VOTER.stored_epoch[sender] = 0; REMOVE(lost_writes, sender) END_WHEN; \
  RAISE(VOTER.stored_epoch[sender], number)

inline store_epoch_as_voter(host, stored) {
  WHEN(voters[host].epoch < stored)
    voters[host].epoch = stored;
    merge_records_of_epoch(voters[host].ring, stored)
  END_WHEN
}

inline answer_as_voter() {
  ADD(answered_voters, self);
  WHEN(self == 0) has_answered_after_restore = is_restored END_WHEN;
  WHEN(IS_ENFORCED(voter_stores_epoch)) store_epoch_as_voter(self, newest) END_WHEN;
  for (host_index : 0 .. MEMBER_COUNT - 1) {
    WHEN(IS_REPORTED(VOTER.admission_epoch[host_index]) && !IS_LOST(lost_admissions, host_index))
      RAISE(reported_admissions[host_index], VOTER.admission_epoch[host_index])
    END_WHEN;
    WHEN(IS_REPORTED(VOTER.export_epoch[host_index]) && !IS_LOST(lost_exports, host_index))
      report_export(host_index)
    END_WHEN
  }
  merge_ring(checkpoint, VOTER.ring)
}

proctype voter(byte self) {
  byte sender, number;
  do
  :: d_step {
       IS_POLLING && !CONTAINS(answered_voters, self) && CONTAINS((VOTERS(newest) | PREVIOUS_VOTERS) & POLLED_VOTERS, self) ->
       answer_as_voter()
     }
  :: d_step { /* The oldest image loses the most. Any message can bring a later epoch again. */
       IS_ENABLED(RESTORE) && self == 0 && !is_restored ->
       is_restored = true;
       VOTER.epoch = 1;
       for (address : 0 .. LAST_ADDRESS) { VOTER.ring[address] = RECORD(FIRST_VERSION(1), INITIAL_OWNER(address), NO_GRANTOR, 0) }
       lost_exports = BIT(MEMBER_COUNT) - 1;
       lost_admissions = lost_exports
     }
  :: atomic { /* A write arrives, possibly after its sender has stored a later epoch or has been destroyed. */
       IS_ENABLED(EXPORTS | LOCAL_EXPORTS | READMISSION | JOINER) && CONTAINS(STORING_VOTERS, self) ->
       select(sender : 0 .. MEMBER_COUNT - 1);
       number = (IS_ENFORCED(refuse_older_epoch) -> VOTER.epoch : 1);
       do
       :: d_step {
            MAY_STORE(hosts[sender].admission_epochs) ->
            store_epoch_as_voter(self, number);
            store_write(admission_epoch, lost_admissions)
          };
          break
       :: d_step {
            MAY_STORE(hosts[sender].export_epochs) ->
            store_epoch_as_voter(self, number);
            store_write(export_epoch, lost_exports)
          };
          break
       :: number < newest -> number++
       :: number == newest -> break
       od;
       sender = 0;
       number = 0
     }
  od
}
