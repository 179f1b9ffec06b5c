/*
 * The retention of an address for portmap: internal/runtime/release and internal/daemon/gatecleanup.go.
 * One host has one address, to which a port mapping of its first container leads. The address must
 * not move while that rule exists. The model assumes that the ADD wrote its record, and that listings work.
 */

#include "../check.pml"

mtype = { mapped_address_moved };
mtype = { address_moved };
mtype = {
  retain_at_gate,        /* A scan retains an address whose released container has a record. */
  retain_at_start,       /* A daemon that starts retains the address of each record without an allocation. */
  retain_while_recorded, /* A removal that succeeds and keeps its record ends no retention. */
  check_port_removal,    /* The plugin keeps the record if the rule outlasts a successful portmap. */
  keep_listed_record,    /* The daemon gives up no record whose rule is listed. */
  withhold_retained      /* No transfer includes a retained address. */
};
mtype = { allocated, gated, unused, moved };

mtype phase = allocated;
/* is_first_holder means that the allocation, or the release in the log, names the first container. */
bool is_first_holder = true, has_interface = true, has_rule = true, has_record = true, is_retained;

active proctype host() {
  do
  :: d_step { has_interface -> has_interface = false }
  /* The runtime's DEL. */
  :: d_step { phase == allocated && is_first_holder -> has_rule = false; has_record = false; has_interface = false; phase = gated }
  /* Collection, CNI GC or a release through the API. */
  :: d_step { phase == allocated -> phase = gated }
  /* With scans off, the address passes although its interface exists. */
  :: d_step {
       phase == gated ->
       WHEN(is_first_holder && has_record && IS_ENFORCED(retain_at_gate)) is_retained = true END_WHEN;
       phase = unused
     }
  :: d_step { phase == unused -> phase = allocated; is_first_holder = false }
  /* A compaction. */
  :: d_step { phase == unused -> is_first_holder = false }
  /* A restart. */
  :: d_step {
       phase != moved ->
       is_retained = has_record && !(phase == allocated && is_first_holder) && IS_ENFORCED(retain_at_start);
       phase = (phase == unused -> gated : phase)
     }
  :: atomic {
       has_record && !(phase == allocated && is_first_holder) ->
       if
       :: has_interface -> is_retained = is_retained && IS_ENFORCED(retain_while_recorded)
       :: !has_interface -> has_rule = false; has_record = false
       /* portmap succeeds without effect. */
       :: !has_interface -> has_record = has_rule && IS_ENFORCED(check_port_removal)
       /* It has failed too often. */
       :: !has_interface -> has_record = has_rule && IS_ENFORCED(keep_listed_record)
       fi
     }
  :: d_step { is_retained && !has_record -> is_retained = false }
  :: d_step {
       phase == unused && !(is_retained && IS_ENFORCED(withhold_retained)) ->
       phase = moved;
       WHEN(has_rule) report_violation(mapped_address_moved) END_WHEN;
       report_event(address_moved)
     }
  od
}
