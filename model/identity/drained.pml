/*
 * Which majorities confirm an old image beside drained hosts: Epoch.IsNominalMajority in internal/core/epoch/drained.go.
 * Hosts 0 to 6 are the active members of a site. Those from voter_count on are drained, and have no vote. Any host has
 * the image, and reaches any set of hosts, all outdated. docs/safety.md assumes that they are no majority of the seven.
 * Below cluster version 6 the image may have the daemon of commit 6a547762, which counts only the voters.
 */

#include "../check.pml"

#define MEMBERS 127

mtype = { stale_host_confirmed, state_confirmed };
mtype = { count_drained_hosts, keep_votes_until_raise };

byte voter_count, reached;
bit has_old_daemon;

#define SIZE(set) (COUNT((set) & 31) + COUNT((set) >> 5))
#define HAS_MOST(set, all) (2 * SIZE((set) & (all)) > SIZE(all))
#define VOTERS (BIT(voter_count) - 1)
#define NOMINAL_VOTERS (IS_ENFORCED(count_drained_hosts) && !has_old_daemon -> MEMBERS : VOTERS)

init {
  byte host;
  select(voter_count : 1 .. 7);
  if
  :: voter_count == 7 || !IS_ENFORCED(keep_votes_until_raise) -> has_old_daemon = 1
  :: skip
  fi;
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
