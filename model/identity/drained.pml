/*
 * Which majorities confirm an old image beside drained hosts: Epoch.IsNominalMajority in internal/core/epoch/drained.go.
 * Hosts 0 to 6 are the active members of a site. Those from voter_count on are drained, and have no vote. Any host has
 * the image, and reaches any set of hosts, all outdated. docs/safety.md assumes that they are no majority of the seven.
 */

#include "../check.pml"

#define MEMBERS 127

mtype = { stale_host_confirmed, state_confirmed };
mtype = { count_drained_hosts };

byte voter_count, reached;

#define SIZE(set) (COUNT((set) & 31) + COUNT((set) >> 5))
#define HAS_MOST(set, all) (2 * SIZE((set) & (all)) > SIZE(all))
#define VOTERS (BIT(voter_count) - 1)
#define NOMINAL_VOTERS (IS_ENFORCED(count_drained_hosts) -> MEMBERS : VOTERS)

init {
  byte host;
  select(voter_count : 1 .. 7);
end:
  do
  :: atomic { select(host : 0 .. 6); ADD(reached, host); host = 0 }
  :: d_step { SIZE(reached) > 1 && HAS_MOST(reached, VOTERS) && HAS_MOST(reached, NOMINAL_VOTERS) ->
    if
    :: !HAS_MOST(reached, MEMBERS) -> report_violation(stale_host_confirmed)
    :: else -> report_event(state_confirmed)
    fi
  }
  od
}
