/*
 * The address plan: internal/protocol/planning. A round is one atomic decision,
 * which ../protocol justifies. The ring is reduced to the first block's network
 * address and one usable address. A file in ../configurations sets:
 *
 *   IS_UPGRADED     1: the cluster was founded at version 1, so no domain decides yet.
 *   SHARER_SET      Optional: the hosts that have the usable address on their own interfaces, as an old gateway.
 *                   Its first owner has allocated it, the reservation is a shared one, and no block is added.
 *
 * ../closure/plan.go models the loss of the deciding domain.
 */

#include "../check.pml"

/* Violations. */
mtype = {
  two_tables,         /* Two hosts map one offset to different blocks, or name different deciding domains. */
  reserved_allocated, /* A host allocates the address after `reserve` has succeeded. */
  shared_allocated    /* A container gets the address of a host's interface. */
};

/* Events whose reachability shows that a configuration exercises the protocol. */
mtype = { grown_twice, reservation_confirmed, sharer_gave_address };

/* Rules. */
mtype = {
  one_deciding_domain,     /* Only the plan's domain changes it. */
  select_by_takeover,      /* A domain selects itself only in the round that takes over the network address. */
  plan_precedes_frames,    /* A host sends its plan before any other frame. */
  confirm_with_owner,      /* `reserve` succeeds only when the address's owner has the reservation, */
  confirm_with_voters,     /* and so have the voters of the owner's domain. */
  shared_refuses_request,  /* Unlike a static reservation, a shared one refuses a request that names the address. */
  finish_after_reservation /* `import --finish` ends the import only after its `reserve` has succeeded. */
};

#ifndef SHARER_SET
#define SHARER_SET 0
#endif

#define HOST_COUNT 3
#define PLAN_LIMIT 3
#define DOMAIN_OF(host) ((host) == 0 -> 1 : 2)
#define POOL(domain) (HOST_COUNT + (domain))
#define CHOOSE_HOST(host) if :: host = 0 :: host = 1 :: host = 2 fi

/* A plan is an index, in the order of revisions. A table is a base-3 number with one digit per added block. */
byte plan_count, table_of[PLAN_LIMIT + 1], domain_of[PLAN_LIMIT + 1];
bool has_reservation[PLAN_LIMIT + 1];
byte host_plan[HOST_COUNT], voter_plan[3];
byte network_address_owner, address_owner = 1;
bool is_reservation_confirmed, is_taken_over;
byte sharer_set = SHARER_SET;
bool is_allocated = (SHARER_SET != 0), is_import_finished;

#define IS_HELD (is_allocated || CONTAINS(sharer_set, address_owner))
#define MAY_GIVE_ADDRESS (!is_allocated && (!CONTAINS(sharer_set, host) || has_reservation[host_plan[host]]))
#define IS_PREFIX(first, second) ((first) == 0 || (first) == (second) || (first) == (second) / 3 || (first) == (second) / 9)
#define AGREE(first, second) ((IS_PREFIX(table_of[first], table_of[second]) || IS_PREFIX(table_of[second], table_of[first])) && \
  (domain_of[first] == domain_of[second] || domain_of[first] == 0 || domain_of[second] == 0))
#define MAY_DECIDE (plan_count < PLAN_LIMIT)

/* The coordinator, host, extends the newest plan that its poll has found. */
inline copy_plan() {
  plan_count++;
  table_of[plan_count] = table_of[voter_plan[domain]];
  domain_of[plan_count] = domain_of[voter_plan[domain]];
  has_reservation[plan_count] = has_reservation[voter_plan[domain]];
  voter_plan[domain] = plan_count;
  host_plan[host] = plan_count
}

inline run_round() {
  RAISE(voter_plan[domain], host_plan[host]);
  host_plan[host] = voter_plan[domain];
  if
  :: MAY_DECIDE && domain_of[voter_plan[domain]] == 0 &&
     (network_address_owner == POOL(domain) || !IS_ENFORCED(select_by_takeover)) ->
    copy_plan();
    domain_of[plan_count] = domain;
    WHEN(network_address_owner == POOL(domain)) network_address_owner = host END_WHEN
  :: MAY_DECIDE && domain_of[voter_plan[domain]] != 0 &&
     (domain_of[voter_plan[domain]] == domain || !IS_ENFORCED(one_deciding_domain)) ->
    copy_plan();
    if
    :: SHARER_SET == 0 -> table_of[plan_count] = 3 * table_of[plan_count] + 1
    :: SHARER_SET == 0 -> table_of[plan_count] = 3 * table_of[plan_count] + 2
    :: has_reservation[plan_count] = true
    fi;
    WHEN(table_of[plan_count] >= 3) report_event(grown_twice) END_WHEN
  :: skip
  fi
}

/* A frame from host to peer, which may carry a grant. */
inline send_frame() {
  WHEN(IS_ENFORCED(plan_precedes_frames)) RAISE(host_plan[peer], host_plan[host]) END_WHEN;
  if
  :: network_address_owner == host -> network_address_owner = peer
  :: address_owner == host && MAY_GIVE_ADDRESS ->
    WHEN(CONTAINS(sharer_set, host) && peer != host) report_event(sharer_gave_address) END_WHEN;
    address_owner = peer;
    /* Another domain takes the address over only if its checkpoint has this export. */
    WHEN(DOMAIN_OF(peer) != domain) RAISE(voter_plan[DOMAIN_OF(peer)], host_plan[peer]) END_WHEN
  :: RAISE(host_plan[peer], host_plan[host])
  fi
}

active proctype cluster() {
  byte host, peer, domain;
  domain_of[0] = (IS_UPGRADED -> 0 : 1);
  do
  :: atomic {
    CHOOSE_HOST(host);
    domain = DOMAIN_OF(host);
    if
    :: run_round()
    :: CHOOSE_HOST(peer); send_frame()
    :: network_address_owner == host && domain_of[host_plan[host]] == 0 ->
      network_address_owner = POOL(domain);
      RAISE(voter_plan[domain], host_plan[host])
    /* The address's owner is destroyed, and a round of its domain takes the address over. */
    :: address_owner != host && DOMAIN_OF(address_owner) == domain && !is_taken_over ->
      is_taken_over = true;
      is_allocated = false;
      RAISE(voter_plan[domain], host_plan[host]);
      host_plan[host] = voter_plan[domain];
      address_owner = host
    :: has_reservation[host_plan[host]] && (has_reservation[host_plan[address_owner]] || !IS_ENFORCED(confirm_with_owner)) &&
       (has_reservation[voter_plan[DOMAIN_OF(address_owner)]] || !IS_ENFORCED(confirm_with_voters)) ->
      is_reservation_confirmed = true;
      report_event(reservation_confirmed)
    /* The importer releases the address, or a host removes it from its interface. */
    :: host != address_owner -> REMOVE(sharer_set, host)
    :: host == address_owner && IS_HELD ->
      if :: is_allocated = false :: REMOVE(sharer_set, host) fi
    :: SHARER_SET != 0 && (is_reservation_confirmed || !IS_ENFORCED(finish_after_reservation)) -> is_import_finished = true
    /* A request names the address. */
    :: is_import_finished && sharer_set != 0 && !IS_HELD &&
       (!has_reservation[host_plan[address_owner]] || !IS_ENFORCED(shared_refuses_request)) ->
      report_violation(shared_allocated)
    fi;
    WHEN(!AGREE(host_plan[0], host_plan[1]) || !AGREE(host_plan[0], host_plan[2]) || !AGREE(host_plan[1], host_plan[2]))
      report_violation(two_tables)
    END_WHEN;
    WHEN(is_reservation_confirmed && !has_reservation[host_plan[address_owner]]) report_violation(reserved_allocated) END_WHEN;
    host = 0; peer = 0; domain = 0
  }
  od
}
