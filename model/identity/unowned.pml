/*
 * The epochs' list of unowned addresses: internal/core/epoch/unowned.go. One domain has one address.
 * HOLDER has allocated it without owning it, as after a lost state. A round is one atomic decision, which
 * ../protocol justifies. Any host may miss any round, and a transfer need not bring its sender's epoch.
 * A file in ../configurations sets HOST_COUNT.
 */

#include "../check.pml"

/* Violations. */
mtype = {
  listed_allocated, /* A host that has seen the address listed allocates it while HOLDER still uses it. */
  holder_skipped    /* A takeover gives another host the address, although HOLDER has reported it and still uses it. */
};

/* Events whose reachability shows that a configuration exercises the protocol, or reaches a documented limit. */
mtype = { silent_holder_got_address, reused_after_gate, allocated_before_listing, reused_without_round };

/* Rules. */
mtype = {
  takeover_for_holder,  /* A takeover gives a listed address to its holder. */
  keep_silent_entry,    /* A round keeps the entry of a member that has not answered. */
  report_gated,         /* A released address stays in the answers until it has passed the gate. */
  report_until_scanned, /* After a restart, the answers repeat the listed addresses until the first scan. */
  withdraw_only_unused, /* Between rounds, the holder withdraws only an address that its answer would omit. */
  owner_refuses_listed  /* An owner allocates no address that its epoch lists for another host. */
};

#define HOLDER 0
#define POOL HOST_COUNT

/* What an epoch says about the address. Successive epochs have these values in order, unless a rule is removed.
 * A host that has received the holder's withdrawal treats LISTED as DELISTED. */
#define NEVER_LISTED 0
#define LISTED 1
#define DELISTED 2

byte owner = 1, newest_listing, host_listing[HOST_COUNT], destroyed_set;
/* HOLDER's state. is_configured: its container's interface has the address. */
bool is_allocated = true, is_configured = true, is_gated, is_scanned = true, is_withdrawn;

#define IS_REPORTED (owner != HOLDER && (is_allocated || (is_gated && IS_ENFORCED(report_gated)) || \
  (!is_scanned && newest_listing == LISTED && IS_ENFORCED(report_until_scanned))))

inline run_round() {
  if
  :: IS_REPORTED -> newest_listing = LISTED
  :: (!IS_REPORTED || !IS_ENFORCED(keep_silent_entry)) && newest_listing == LISTED -> newest_listing = DELISTED
  :: host != HOLDER -> is_holder_silent = true
  :: else -> skip
  fi;
  host_listing[host] = newest_listing;
  WHEN(owner == POOL)
    owner = (newest_listing == LISTED && IS_ENFORCED(takeover_for_holder) -> HOLDER : host);
    WHEN(owner == HOLDER && is_holder_silent) report_event(silent_holder_got_address) END_WHEN;
    WHEN(owner != HOLDER && is_configured && newest_listing != NEVER_LISTED) report_violation(holder_skipped) END_WHEN
  END_WHEN
}

active proctype cluster() {
  byte host, peer;
  bool is_holder_silent;
  do
  :: atomic {
    select(host : 0 .. HOST_COUNT - 1);
    select(peer : 0 .. HOST_COUNT - 1);
    WHEN(!CONTAINS(destroyed_set, host) && !CONTAINS(destroyed_set, peer))
      if
      :: run_round()
      :: host_listing[host] = newest_listing
      /* The holder's withdrawal: internal/protocol/claims/withdrawals.go. It can arrive at any later time. */
      :: newest_listing == LISTED && owner != HOLDER && (!IS_REPORTED || !IS_ENFORCED(withdraw_only_unused)) -> is_withdrawn = true
      :: is_withdrawn && host_listing[host] == LISTED -> host_listing[host] = DELISTED
      :: host == owner && host != HOLDER -> owner = POOL; ADD(destroyed_set, host)
      /* A grant, an answer to a claim, or a leave. */
      :: host == owner && (host != HOLDER || (is_scanned && !is_allocated && !is_gated)) ->
        owner = peer
      :: host == owner && host != HOLDER && (host_listing[host] != LISTED || !IS_ENFORCED(owner_refuses_listed)) ->
        if
        :: !is_configured -> WHEN(host_listing[host] == DELISTED && newest_listing == DELISTED) report_event(reused_after_gate) END_WHEN;
          WHEN(host_listing[host] == DELISTED && newest_listing == LISTED) report_event(reused_without_round) END_WHEN
        :: is_configured && host_listing[host] == NEVER_LISTED -> report_event(allocated_before_listing)
        :: else -> report_violation(listed_allocated)
        fi
      :: is_allocated -> is_allocated = false; is_gated = true
      :: is_configured = false
      /* A restart. The log lacks an address that only a scan has found. */
      :: is_scanned = false; is_gated = false
      :: is_scanned = true; is_gated = (is_configured && !is_allocated)
      fi
    END_WHEN;
    host = 0; peer = 0; is_holder_silent = false
  }
  od
}
