/* State-space reduction: variables that no later event reads are set to 0. */

hidden byte oldest_used_epoch, cleared_epoch;

/* No poll reports a write under such an epoch, and its sender counts no acknowledgement of it. */
#define IS_WRITE_DEAD(number) \
  (IS_ENFORCED(omit_older_writes) && (number) + 1 < newest && silent_voters[number] == 0 && (number) != hosts[host_index].epoch)
#define clear_if_dead(stored_epoch) WHEN(IS_WRITE_DEAD(stored_epoch)) stored_epoch = 0 END_WHEN

inline clear_dead_writes() {
  for (host_index : 0 .. MEMBER_COUNT - 1) {
    for (cleared_epoch : 1 .. newest) {
      WHEN(IS_WRITE_DEAD(cleared_epoch))
        REMOVE(hosts[host_index].admission_epochs, cleared_epoch);
        REMOVE(hosts[host_index].export_epochs, cleared_epoch)
      END_WHEN
    }
    for (other : 0 .. VOTER_COUNT - 1) {
      clear_if_dead(voters[other].admission_epoch[host_index]);
      clear_if_dead(voters[other].export_epoch[host_index])
    }
  }
  skip
}

inline clear_dead_epochs() {
  oldest_used_epoch = newest - 1;
  for (host_index : 0 .. MEMBER_COUNT - 1) {
    WHEN(hosts[host_index].phase != STOPPED && hosts[host_index].epoch < oldest_used_epoch)
      oldest_used_epoch = hosts[host_index].epoch
    END_WHEN
  }
  for (cleared_epoch : 1 .. oldest_used_epoch - 1) {
    epochs[cleared_epoch].records[0] = 0;
    epochs[cleared_epoch].records[LAST_ADDRESS] = 0;
    epochs[cleared_epoch].generation = 0;
    epochs[cleared_epoch].active_members = 0;
    /* A voter may still receive a write under this epoch. */
    WHEN(IS_ENFORCED(omit_older_writes))
      epochs[cleared_epoch].members = 0;
      epochs[cleared_epoch].fenced_members = 0
    END_WHEN
  }
  skip
}

inline clear_poll_inputs() {
  for (host_index : 0 .. MEMBER_COUNT - 1) {
    rows[host_index].last_answered = 0;
    rows[host_index].last_eligible = 0
  }
  for (other : 0 .. VOTER_COUNT - 1) {
    voters[other].ring[0] = 0;
    voters[other].ring[LAST_ADDRESS] = 0
  }
  skip
}

inline clear_dead_state() {
  clear_dead_writes();
  clear_dead_epochs();
  WHEN(!IS_POLLING) clear_poll_inputs() END_WHEN
}
