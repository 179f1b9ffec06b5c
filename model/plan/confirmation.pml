/*
 * The confirmation of a plan change: internal/protocol/audit/confirmation.go. Five hosts are in any of
 * three sites, and each site's voters are any hosts. A host that has answered has the change. After
 * the command has succeeded, the loss of any one site must leave a copy, if it leaves a host.
 */

#include "../check.pml"

mtype = { confirmed_change_lost };
mtype = { change_confirmed };
mtype = {
  confirm_in_two_sites /* A site with borrowed voters needs an answer of its own, or answers from two sites. */
};

#define HOST_COUNT 5
#define SITE_COUNT 3
#define ALL_HOSTS (BIT(HOST_COUNT) - 1)
#define HAS_ANSWERED(site) ((members[site] & answered) != 0)

byte members[SITE_COUNT], answered;

active proctype command() {
  byte index, voters;
  for (index : 0 .. HOST_COUNT - 1) {
    if :: ADD(members[0], index) :: ADD(members[1], index) :: ADD(members[2], index) fi;
    if :: ADD(answered, index) :: skip fi
  }
  /* An execution in which a site has not confirmed the change ends here. */
  for (index : 0 .. SITE_COUNT - 1) {
    WHEN(members[index] != 0)
      select(voters : 1 .. ALL_HOSTS);
      IS_MAJORITY(answered, voters) &&
      (IS_SUBSET(voters, members[index]) || HAS_ANSWERED(index) || HAS_ANSWERED(0) + HAS_ANSWERED(1) + HAS_ANSWERED(2) >= 2 ||
       !IS_ENFORCED(confirm_in_two_sites));
      voters = 0
    END_WHEN
  }
  report_event(change_confirmed);
  for (index : 0 .. SITE_COUNT - 1) {
    WHEN(members[index] != ALL_HOSTS && IS_SUBSET(answered, members[index])) report_violation(confirmed_change_lost) END_WHEN
  }
}
