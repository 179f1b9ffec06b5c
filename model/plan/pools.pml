/*
 * `pool add` and `pool remove`: internal/core/block/poolchange.go and internal/protocol/command/pool.go.
 * One address stands for the pool's CIDR. Each command makes two changes, and a confirmation lies between them:
 *
 *   UNPOOLED --> PENDING --(confirmation)--> ACTIVE --> DRAINING --(confirmation, no holder)--> UNPOOLED
 *
 * A host may be cut off for any time, since no step forces it to learn a plan. Host 0 is the deciding
 * domain. Hosts 1 and 2 are another domain, which takes over the plan if the deciding domain is lost.
 */

#include "../check.pml"

/* Violations. */
mtype = {
  pool_address_leaked, /* A request without the pool gets the address between the activation and the removal. */
  pool_outlived        /* A request for the pool gets or keeps the address although the pool is removed. */
};

/* Events whose reachability shows that the model exercises the protocol. */
mtype = { pool_added_again, pool_used_after_loss };

/* Rules. */
mtype = {
  pool_confirmed_by_owner,  /* The second change waits until the address's owner has the first, */
  pool_confirmed_by_voters, /* and so have the voters of every domain. */
  removal_awaits_holder,    /* The second change of a removal also waits for the release of the pool's allocation. */
  match_pool_stamp,         /* The second change names the first one, so that it cannot complete a later one. */
  pool_precedes_grant       /* A host sends its plan before any other frame. */
};

#define PLAN_LIMIT 6
#define UNPOOLED 0
#define PENDING 1
#define ACTIVE 2
#define DRAINING 3
#define NO_HOLDER 0
#define ORDINARY_HOLDER 1
#define POOL_HOLDER 2
#define CHOOSE_HOST(host) if :: host = 0 :: host = 1 :: host = 2 fi

/* A plan is an index, in the order of revisions. A stamp is the index of the plan that began a transition. */
byte newest, state_of[PLAN_LIMIT + 1], stamp_of[PLAN_LIMIT + 1];
byte host_plan[3], voter_plan;
byte owner, holder;
/* The second change that a command has confirmed. It may be delayed for any time. */
byte confirmed_state, confirmed_stamp;
/* is_exclusive is true from a decided activation to a decided removal, even if the plan with either is lost. */
bool is_exclusive, was_removed, is_domain_lost, is_taken_over;

#define STATE state_of[newest]
#define OWNER_STATE state_of[host_plan[owner]]
#define HAS_TRANSITION(plan) (state_of[plan] == STATE && stamp_of[plan] == stamp_of[newest])
#define IS_LOST(host) (is_domain_lost && (host) == 0)

inline decide_plan(state, stamp) {
  state_of[newest + 1] = state;
  stamp_of[newest + 1] = stamp;
  newest++;
  if :: is_domain_lost -> voter_plan = newest :: else -> host_plan[0] = newest fi
}

inline change_plan() {
  if
  :: STATE == UNPOOLED || STATE == DRAINING -> decide_plan(PENDING, newest + 1)
  :: STATE == PENDING || STATE == ACTIVE -> decide_plan(DRAINING, newest + 1)
  :: confirmed_state != UNPOOLED && confirmed_state == STATE &&
     (confirmed_stamp == stamp_of[newest] || !IS_ENFORCED(match_pool_stamp)) ->
    is_exclusive = (STATE == PENDING);
    WHEN(is_exclusive && was_removed) report_event(pool_added_again) END_WHEN;
    was_removed = was_removed || !is_exclusive;
    decide_plan((is_exclusive -> ACTIVE : UNPOOLED), 0)
  /* The takeover domain republishes the newest plan that it has found. Later revisions are lost. */
  :: !is_domain_lost ->
    is_domain_lost = true;
    WHEN(owner == 0) owner = 1; holder = NO_HOLDER; RAISE(host_plan[1], voter_plan) END_WHEN;
    decide_plan(state_of[voter_plan], stamp_of[voter_plan])
  fi
}

active proctype cluster() {
  byte host, peer;
  do
  :: atomic {
    CHOOSE_HOST(host);
    if
    :: newest < PLAN_LIMIT -> change_plan()
    /* A frame, which may carry a grant. */
    :: !IS_LOST(host) ->
      CHOOSE_HOST(peer);
      WHEN(IS_ENFORCED(pool_precedes_grant)) RAISE(host_plan[peer], host_plan[host]) END_WHEN;
      if
      :: owner == host && holder == NO_HOLDER && !IS_LOST(peer) -> owner = peer
      :: RAISE(host_plan[peer], host_plan[host])
      fi
    :: !IS_LOST(host) -> RAISE(voter_plan, host_plan[host]); host_plan[host] = voter_plan
    /* The owner is destroyed, and a round of its domain takes the address over. */
    :: owner != 0 && host != 0 && host != owner && !is_taken_over ->
      is_taken_over = true;
      RAISE(host_plan[host], voter_plan);
      owner = host;
      holder = NO_HOLDER
    :: (STATE == PENDING || STATE == DRAINING) &&
       (HAS_TRANSITION(host_plan[owner]) || !IS_ENFORCED(pool_confirmed_by_owner)) &&
       (HAS_TRANSITION(voter_plan) || !IS_ENFORCED(pool_confirmed_by_voters)) &&
       (STATE == PENDING || holder != POOL_HOLDER || !IS_ENFORCED(removal_awaits_holder)) ->
      confirmed_state = STATE;
      confirmed_stamp = stamp_of[newest]
    :: holder == NO_HOLDER && OWNER_STATE == UNPOOLED ->
      holder = ORDINARY_HOLDER;
      WHEN(is_exclusive) report_violation(pool_address_leaked) END_WHEN
    :: holder == NO_HOLDER && OWNER_STATE == ACTIVE ->
      holder = POOL_HOLDER;
      WHEN(is_domain_lost) report_event(pool_used_after_loss) END_WHEN
    :: holder = NO_HOLDER
    fi;
    WHEN(holder == POOL_HOLDER && !is_exclusive) report_violation(pool_outlived) END_WHEN;
    host = 0; peer = 0
  }
  od
}
