/*
 * The disconnection of a duplicate: internal/protocol/duplicates. Two hosts have had one container each
 * with the same address. Version v of its record names host v % 2. Containers start, end and leak at any
 * time. A host must disconnect its container only after both were connected at once, and never both.
 */

#include "../check.pml"

mtype = { both_disconnected, disconnected_without_duplicate };
mtype = { container_disconnected };
mtype = {
  prove_as_owner,      /* Only the host that its own ring names sends a proof. */
  prove_connected,     /* A proof needs a connected interface, and not only an allocation. */
  match_proof_version, /* A proof counts only while the local ring has its version. */
  match_proof_request  /* A proof counts only for the allocation whose claim it answers. */
};

#define MAX_VERSION 3
#define NO_PROOF 255
#define IS_OWNER(host) (version[host] % 2 == host)

byte version[2];
/* allocation numbers the successive containers of a host, and is 0 without one. */
byte allocation[2], allocation_count[2];
bool is_connected[2], was_disconnected[2], has_overlapped[2];
/* These are in transit from the host of the index. */
byte claim[2], proof_claim[2], proof_version[2] = NO_PROOF;

active [2] proctype host() {
  byte self = _pid, other = 1 - _pid;
  do
  :: d_step { version[self] < MAX_VERSION -> version[self]++ }
  :: d_step {
       allocation[self] == 0 && allocation_count[self] < 2 ->
       allocation_count[self]++; allocation[self] = allocation_count[self]; is_connected[self] = true;
       has_overlapped[self] = is_connected[other];
       has_overlapped[other] = has_overlapped[other] || is_connected[other]
     }
  /* The container ends, and its allocation leaks until the release. */
  :: d_step { is_connected[self] -> is_connected[self] = false }
  :: d_step { allocation[self] != 0 && !is_connected[self] -> allocation[self] = 0; was_disconnected[self] = false }
  :: d_step { allocation[self] != 0 && !IS_OWNER(self) -> claim[self] = allocation[self] }
  :: d_step {
       claim[other] != 0 && allocation[self] != 0 &&
       (IS_OWNER(self) || !IS_ENFORCED(prove_as_owner)) && (is_connected[self] || !IS_ENFORCED(prove_connected)) ->
       proof_claim[self] = claim[other]; proof_version[self] = version[self]; claim[other] = 0
     }
  :: d_step {
       proof_version[other] != NO_PROOF && is_connected[self] &&
       (IS_ENFORCED(prove_as_owner) -> !IS_OWNER(self) : true) &&
       (proof_version[other] == version[self] || !IS_ENFORCED(match_proof_version)) &&
       (proof_claim[other] == allocation[self] || !IS_ENFORCED(match_proof_request)) ->
       is_connected[self] = false; was_disconnected[self] = true; proof_version[other] = NO_PROOF;
       report_event(container_disconnected);
       WHEN(!has_overlapped[self]) report_violation(disconnected_without_duplicate) END_WHEN;
       WHEN(was_disconnected[other] && allocation_count[other] == 1 && allocation_count[self] == 1)
         report_violation(both_disconnected)
       END_WHEN
     }
  od
}
