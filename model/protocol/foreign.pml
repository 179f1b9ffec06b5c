/*
 * A host of another domain. It is never destroyed and never reports its
 * ring. Its exports are published at once, in its own domain's generation.
 */

inline adopt_as_foreign_host() {
  for (address : 0 .. LAST_ADDRESS) {
    WHEN(NAMES(SELF.ring[address], self))
      ADD(holders[address], self);
      WHEN(IS_TAKEOVER(SELF.ring[address])) report_event(takeover_adopted) END_WHEN
    END_WHEN
  }
  skip
}

inline export_to_member(at, host) {
  write_count++;
  REMOVE(holders[at], self);
  written = RECORD(MAX(VERSION(SELF.ring[at]), FIRST_VERSION(FOREIGN_GENERATION)) + 1, host, NO_GRANTOR, 0);
  SELF.ring[at] = written;
  publish_record(at, written)
}

proctype foreign_host(byte self) {
  byte choice, recipient;
  do
  :: atomic {
       skip;
       receive_record(self);
       d_step { adopt_as_foreign_host() }
     }
  :: atomic {
       IS_ENABLED(INBOUND_EXPORTS) && write_count < WRITE_LIMIT ->
       select(choice : 0 .. LAST_ADDRESS);
       select(recipient : 0 .. MEMBER_COUNT - 1);
       skip;
       d_step {
         WHEN(MAY_WRITE(self, choice) && hosts[recipient].phase != UNUSED) export_to_member(choice, recipient) END_WHEN;
         choice = 0;
         recipient = 0
       }
     }
  od
}
