/*
 * Which majorities confirm an old image: internal/protocol/verification/quorum.go. Hosts 0 to 4 are the voters of a domain
 * of site a. Hosts 5 to 7, or the first one or two, form a second domain, of site a or of site b. It borrows hosts 0 and 1 up to
 * three voters. Any host of site a has the image, and reaches any set of hosts. All of those are outdated. docs/safety.md
 * assumes that they are no majority of the voters of the largest domain of site a, and no majority of site b.
 */

#include "../check.pml"

#define FIRST_DOMAIN 31

mtype = { stale_host_confirmed, state_confirmed, confirmed_by_other_site };
mtype = { weigh_domains, skip_borrowed_voters };

byte second_members, second_voters, restored, reached;
bool has_second_site;

#define SIZE(set) (COUNT(set) + COUNT((set) >> 5))
#define HAS_MOST(set, all) (2 * SIZE((set) & (all)) > SIZE(all))

#define REACHED_MEMBERS ((HAS_MOST(reached, FIRST_DOMAIN) -> FIRST_DOMAIN : 0) | (!has_second_site && HAS_MOST(reached, second_voters) -> second_members : 0))
#define SITE_MEMBERS (FIRST_DOMAIN | (has_second_site -> 0 : second_members))
#define HAS_OWN_SITE (IS_ENFORCED(weigh_domains) -> HAS_MOST(REACHED_MEMBERS, SITE_MEMBERS) : REACHED_MEMBERS != 0)
#define HAS_OTHER_SITE (has_second_site && HAS_MOST(reached & (IS_ENFORCED(skip_borrowed_voters) -> second_members : 255), second_voters))
#define BREAKS_ASSUMPTION (HAS_MOST(reached, FIRST_DOMAIN) || (has_second_site && HAS_MOST(reached, second_members)))

init {
  byte host;
  if
  :: second_members = 32; second_voters = 35
  :: second_members = 96; second_voters = 97
  :: second_members = 224; second_voters = 224
  fi;
  if
  :: has_second_site = true
  :: skip
  fi;
  select(restored : 0 .. 7);
end_without_host:
  CONTAINS(SITE_MEMBERS, restored);
  ADD(reached, restored);
end:
  do
  :: atomic { select(host : 0 .. 7); reached = reached | (BIT(host) & (FIRST_DOMAIN | second_members)); host = 0 }
  :: d_step { HAS_OWN_SITE || HAS_OTHER_SITE ->
    if
    :: !BREAKS_ASSUMPTION -> report_violation(stale_host_confirmed)
    :: BREAKS_ASSUMPTION && HAS_OWN_SITE -> report_event(state_confirmed)
    :: else -> report_event(confirmed_by_other_site)
    fi
  }
  od
}
