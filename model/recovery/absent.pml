/* A host that is down during the recovery, and the reports that end the wait for it. */

proctype absentee(byte self) {
  do
  :: d_step { /* Host 1 stops, once. Its disk may hold the only copy of the donor's export. */
       self == 1 && CONTAINS(running, self) && !has_stopped ->
       has_stopped = true;
       copy_replica(SELF.durable, SELF.replica);
       end_process(self);
       REMOVE(running, self);
       ADD(stopped, self)
     }
  :: d_step { CONTAINS(stopped, self) -> copy_replica(SELF.replica, SELF.durable); REMOVE(stopped, self); ADD(running, self) }
  :: d_step { /* The host sends its report. */
       CONTAINS(running, self) && CONTAINS(EPOCH_OF(self).absent, self) ->
       for (peer_index : 0 .. DONOR) {
         WHEN(IS_ENFORCED(report_closes_links)) REMOVE(hosts[peer_index].open_links, self) END_WHEN
       }
       sync_log(self);
       copy_replica(reports[self], SELF.replica)
     }
  :: d_step { /* The voter receives it, at any later time, under the same epoch. */
       reports[self].epoch != 0 && reports[self].epoch == hosts[0].replica.epoch ->
       report_event(absent_reported);
       deliver_replica(0, reports[self]);
       reported = (reported_epoch == reports[self].epoch -> reported : 0) | BIT(self);
       reported_epoch = reports[self].epoch;
       clear_replica(reports[self])
     }
  od
}
