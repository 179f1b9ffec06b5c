/*
 * Version vectors: internal/core/replica/vector.go and internal/protocol/overlay/vectorpull.go.
 * One author writes one record for each address, in any order. Each other host has one
 * link at a time, over which it pulls one address a page while pushes arrive.
 * Entries are independent, so the model has only that of the author's second process.
 */

#include "../check.pml"

mtype = { covered_record_missing };
mtype = { pull_skipped_record };
mtype = {
  stop_below_pending_export, /* The author's entry does not cover an export that is in no ring yet. */
  draw_incarnation,          /* Each of its processes has its own entry. */
  use_first_page_vector,     /* A pull applies the entry that the peer had at the first page, */
  apply_after_last_page,     /* once it has the last. */
  hold_pushed_vector,        /* A pushed entry waits for the link's pull. */
  reset_on_dropped_records   /* A host that drops records resets its vector. */
};

#define AUTHOR 0
#define HOST_COUNT 3
#define ADDRESS_COUNT 2
#define SELF hosts[self]
#define MODELED_PROCESS 1
/* The sequence of a record by another process, which the entry never covers. */
#define OTHER_WRITER 255

typedef Host {
  byte ring;      /* The addresses whose records it has. */
  byte entry;     /* The author's entry in its vector. */
  byte peer;
  byte described; /* What the peer has summarized or pushed on the link. */
  byte next_page; /* ADDRESS_COUNT once the pull is complete. */
  byte held_entry;
  bool is_linked
}

Host hosts[HOST_COUNT];
/* A sequence is 0 until the author writes that address. */
byte sequences[ADDRESS_COUNT];
/* The written addresses in the author's log, and the part of its ring that a crash keeps. Written ones outside its ring are pending exports. */
byte written, durable_ring, process_index;
hidden byte address, host, highest;

inline check_vectors() {
  for (host : 0 .. HOST_COUNT - 1) {
    for (address : 0 .. ADDRESS_COUNT - 1) {
      WHEN(sequences[address] != 0 && sequences[address] <= hosts[host].entry && !CONTAINS(hosts[host].ring, address))
        report_violation(covered_record_missing)
      END_WHEN
    }
  }
  skip
}

inline find_highest_sequence(addresses) {
  highest = hosts[AUTHOR].entry;
  for (address : 0 .. ADDRESS_COUNT - 1) {
    WHEN(CONTAINS(addresses, address) && sequences[address] != OTHER_WRITER) RAISE(highest, sequences[address]) END_WHEN
  }
  skip
}

inline sync_log() { durable_ring = hosts[AUTHOR].ring }

inline write_record(at, is_export) {
  find_highest_sequence(written);
  sequences[at] = (process_index == MODELED_PROCESS || !IS_ENFORCED(draw_incarnation) -> highest + 1 : OTHER_WRITER);
  ADD(written, at);
  WHEN(!is_export) ADD(hosts[AUTHOR].ring, at) END_WHEN;
  sync_log();
  check_vectors()
}

inline close_link(receiver) {
  hosts[receiver].is_linked = false;
  hosts[receiver].peer = 0;
  hosts[receiver].described = 0;
  hosts[receiver].next_page = 0;
  hosts[receiver].held_entry = 0
}

inline open_link(target) { close_link(self); SELF.is_linked = true; SELF.peer = target; SELF.described = hosts[target].ring }

proctype write_address(byte at) {
  do
  :: d_step { sequences[at] == 0 -> write_record(at, false) }
  :: d_step { sequences[at] == 0 -> write_record(at, true) }
  :: d_step { CONTAINS(written, at) -> ADD(hosts[AUTHOR].ring, at) } /* An export completes. */
  od
}

proctype replicate(byte self) {
  do
  :: d_step { open_link(AUTHOR) }
  :: d_step { open_link(HOST_COUNT - self) }
  :: d_step { SELF.is_linked && SELF.next_page < ADDRESS_COUNT -> /* One page. */
       WHEN(CONTAINS(hosts[SELF.peer].ring, SELF.next_page))
         if
         :: sequences[SELF.next_page] > SELF.entry -> ADD(SELF.ring, SELF.next_page)
         :: else -> report_event(pull_skipped_record)
         fi
       END_WHEN;
       WHEN(SELF.next_page == 0 || !IS_ENFORCED(use_first_page_vector)) RAISE(SELF.held_entry, hosts[SELF.peer].entry) END_WHEN;
       SELF.next_page++;
       WHEN(SELF.next_page == ADDRESS_COUNT || !IS_ENFORCED(apply_after_last_page))
         RAISE(SELF.entry, SELF.held_entry);
         SELF.held_entry = 0
       END_WHEN;
       check_vectors()
     }
  :: d_step { SELF.is_linked -> /* One push. */
       SELF.ring = SELF.ring | (hosts[SELF.peer].ring & ~SELF.described);
       SELF.described = hosts[SELF.peer].ring;
       if
       :: SELF.next_page < ADDRESS_COUNT && IS_ENFORCED(hold_pushed_vector) -> RAISE(SELF.held_entry, hosts[SELF.peer].entry)
       :: else -> RAISE(SELF.entry, hosts[SELF.peer].entry)
       fi;
       check_vectors()
     }
  :: d_step { self == 2 -> /* A plan drops the block of the last address, and the host closes its links. */
       REMOVE(SELF.ring, ADDRESS_COUNT - 1);
       WHEN(IS_ENFORCED(reset_on_dropped_records)) SELF.entry = 0 END_WHEN;
       close_link(self);
       WHEN(hosts[1].peer == self) close_link(1) END_WHEN;
       check_vectors()
     }
  od
}

init {
  atomic { run write_address(0); run write_address(1); run replicate(1); run replicate(2) }
  do
  :: d_step { /* The author publishes its entry. */
       skip;
       find_highest_sequence(hosts[AUTHOR].ring);
       for (address : 0 .. ADDRESS_COUNT - 1) {
         WHEN(CONTAINS(written & ~hosts[AUTHOR].ring, address) && sequences[address] <= highest && IS_ENFORCED(stop_below_pending_export))
           highest = sequences[address] - 1
         END_WHEN
       }
       RAISE(hosts[AUTHOR].entry, highest);
       check_vectors()
     }
  :: atomic { d_step { /* It crashes, which closes its links. Its disk may be restored from before all writes. */
       process_index = (process_index > MODELED_PROCESS -> process_index : process_index + 1);
       hosts[AUTHOR].ring = durable_ring;
       hosts[AUTHOR].entry = 0;
       WHEN(hosts[1].peer == AUTHOR) close_link(1) END_WHEN;
       WHEN(hosts[2].peer == AUTHOR) close_link(2) END_WHEN
     }
     if
     :: skip
     :: d_step { written = 0; durable_ring = 0; hosts[AUTHOR].ring = 0 }
     fi }
  od
}
