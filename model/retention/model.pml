/*
 * The hold of an address for its port mappings: internal/runtime/cleanup. One host has one address, to which a
 * port mapping of its first container leads. No other holder may get the address, here or on another host,
 * while that rule or a flow that it has translated exists, and no removal may delete the rule of the next holder.
 */

#include "../check.pml"

mtype = { mapped_address_reused, running_container_lost_rule, old_flow_reaches_next_holder };
mtype = { address_moved, address_reused };
mtype = {
  retain_at_gate,        /* A scan holds a quarantined address whose rule remains. */
  retain_at_start,       /* The first scan of a daemon also lists the rules to free addresses. */
  retain_while_removing, /* A removal that is still running holds its address, even without a listed rule. */
  check_port_removal,    /* A removal has succeeded only if a listing shows that. */
  repair_holder_only,    /* A repair restores a recorded rule only while its container has the allocation. */
  delete_flows_first,    /* A request and a transfer wait for the deletion of the address's flows. */
  withhold_retained      /* No request and no transfer gets a held address. */
};
mtype = { allocated, gated, unused, reused };

mtype phase = allocated;
bool has_rule = true, has_record = true, has_flow = true, is_held, is_removing, is_first_scan;

active proctype host() {
  /* An earlier release may have left the address free with its rule. */
  if
  :: skip
  :: d_step { phase = unused; has_record = false; is_first_scan = true }
  fi;
  do
  /* A release, with or without a DEL. */
  :: d_step { phase == allocated -> phase = gated }
  /* A DEL, a reload of the firewall, or a late DEL of a chained portmap. */
  :: d_step { has_rule -> has_rule = false }
  :: d_step { has_record -> has_record = false }
  :: d_step { phase == unused && has_flow -> has_flow = false }
  :: d_step { has_record && (phase == allocated || !IS_ENFORCED(repair_holder_only)) -> has_rule = true }
  /* A scan. */
  :: atomic {
       phase == gated || (phase == unused && (is_held || is_first_scan)) ->
       if
       :: is_removing -> is_held = has_rule || IS_ENFORCED(retain_while_removing)
       :: !is_removing && has_rule && (phase == gated || is_held || IS_ENFORCED(retain_at_start)) ->
          if
          :: has_rule = false; is_held = false
          /* The removal fails, outlasts the scan, or has no effect. */
          :: is_held = IS_ENFORCED(retain_at_gate)
          :: is_removing = true; is_held = true
          :: is_held = IS_ENFORCED(check_port_removal)
          fi
       :: else -> is_held = false
       fi;
       is_first_scan = false;
       WHEN(!is_held) phase = unused END_WHEN
     }
  :: d_step {
       is_removing ->
       WHEN(phase == reused) report_violation(running_container_lost_rule) END_WHEN;
       is_removing = false; has_rule = false
     }
  /* A restart. The log keeps the quarantine, but not the hold. */
  :: d_step { phase != reused -> is_held = false; is_removing = false; is_first_scan = true }
  :: atomic {
       phase == unused && !is_first_scan && !(is_held && IS_ENFORCED(withhold_retained)) &&
       !(has_flow && IS_ENFORCED(delete_flows_first)) ->
       phase = reused;
       WHEN(has_rule) report_violation(mapped_address_reused) END_WHEN;
       WHEN(has_flow) report_violation(old_flow_reaches_next_holder) END_WHEN;
       if
       :: report_event(address_moved)
       :: report_event(address_reused)
       fi
     }
  od
}
