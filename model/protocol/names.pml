/* The names that checks.txt may use with the protocol model. */

/* Violations. */
mtype = {
  duplicate,         /* Two running hosts may allocate one address. */
  superseded_holder, /* The highest published record does not name a host that may allocate the address. */
  version_conflict   /* Two published records of one address differ but have the same version. */
};

/* Events whose reachability shows that a configuration exercises the protocol. */
mtype = {
  grant_adopted, grant_pooled, ranges_coalesced, generation_raised, generation_capped,
  export_completed, export_decided, export_withheld, export_forgotten, export_adopted,
  joiner_admitted, joiner_abandoned, member_readmitted,
  retirement_blocked, takeover_adopted, pool_taken_over, value_reproposed, decided_with_half, gap_closed, taken_over_in_gap,
  joiner_retired_in_gap, taken_over_under_seal
};

/* Rules of the ring. */
mtype = {
  merge_by_version,      /* A merge keeps the higher version. */
  increment_counter,     /* An owner's write increments the counter. */
  cover_highest_version, /* A write over two ranges starts from the higher version. */
  relinquish_first,      /* A donor stops using what it transfers. */
  eligible_donor,        /* A suspended host is admitted again before it transfers. */
  carry_eligible_epoch,  /* A grant carries its author's highest eligible epoch, not its newest. */
  eligible_recipient,    /* A grant names a host that is eligible under the donor's epoch. */
  eligible_author,       /* A grant of a suspended author is refused too. */
  adopt_after_admission, /* Nothing is adopted before the first admission completes. */
  pool_at_own_version,   /* Refused grants never share a pool record. */
  generation_cap,        /* A write raises a generation only up to an epoch's. */
  own_domain_cap,        /* That epoch is of the writer's domain. */
  merge_epoch_records    /* Storing an epoch merges its exports and takeovers. */
};

/* Rules of quorum writes. */
mtype = {
  abandon_first_admission, /* A first admission is not retried under a later epoch. */
  admission_majority,      /* An admission needs a majority. */
  export_majority,         /* An export needs a majority. */
  never_cancel_export,
  never_readopt_export,
  single_epoch_majority,   /* Acknowledgements do not count across epochs. */
  refuse_older_epoch,      /* A voter stores only writes under its newest epoch. */
  refuse_fenced_sender     /* A voter stores no write of a fenced or retired host. */
};

/* Rules of rounds. */
mtype = {
  member_stores_epoch,         /* A member stores the polled epoch before it answers. */
  voter_stores_epoch,          /* So does a voter. */
  report_adopted,              /* A member's answer has the records of the addresses that it has adopted, */
  report_written,              /* and of those that it has written, */
  report_until_active,         /* until an epoch shows that the answer was decided. */
  report_previous_writes,      /* A poll under e returns the writes under e-1. */
  omit_older_writes,           /* It returns none from before e-1. */
  poll_current_voters,         /* It reaches a majority of the voters of e. */
  poll_previous_voters,        /* And half of those of e-1, */
  round_half_up,               /* rounded up. */
  require_evidence,            /* Silence does not fence a member. */
  evidence_before_poll,        /* Only evidence from before the poll fences. */
  record_admission,            /* A reported admission raises last_eligible. */
  fence_before_retiring,       /* Only members that the polled epoch shows as fenced retire. */
  link_members,                /* An unfenced member blocks those whose intervals overlap its own. */
  link_interval_ends,          /* Intervals that share only an end overlap. */
  link_transitively,           /* A blocked member blocks others in turn. */
  retire_after_two_epochs,     /* An absent identity of epoch a is retired from a+2, not a+1. */
  generation_above_epoch,      /* The next generation exceeds the polled epoch's, */
  generation_above_checkpoint, /* the checkpoint's, */
  generation_above_exports,    /* and that of each reported export. */
  apply_exports,               /* Takeovers are computed after the reported exports are applied. */
  withhold_exports,            /* A round publishes no export of an unfenced author. */
  inherit_withheld_exports,    /* Later epochs keep it while its author is silent. */
  publish_after_decision,      /* A proposal's records enter no ring before it is decided. */
  store_checkpoint,            /* A voter stores the checkpoint before it accepts. */
  repropose_with_checkpoint    /* An accepted value is returned with its checkpoint. */
};

/* Rules of seals. */
mtype = {
  refuse_sealed_grant,    /* No grant of a sealed address is adopted. */
  answer_under_seal,      /* Only a member that has answered under the seal is no blocker. */
  seal_needs_fenced_set   /* All others that are linked with the owner were fenced in the polled epoch. */
};

/* Rules for a voter that has rebooted. */
mtype = {
  write_needs_spare_voter,  /* A write that it acknowledges needs one more voter. */
  record_gap,               /* A poll without that spare voter records a gap, */
  distrust_previous_voter,  /* also in the round after the one that records the boot. */
  gap_blocks_retirement,    /* A gap blocks the retirement of a member that has not answered since, */
  report_ring_in_gap,       /* with its whole ring */
  report_exports_in_gap,    /* and its pending exports. */
  gap_blocks_takeover,      /* It blocks takeovers from all owners but the members that the round retires, */
  gap_keeps_absent_identity, /* and keeps an absent identity of its epoch from retiring. */
  report_gap_writes         /* The silent voters keep the writes of that epoch. */
};
