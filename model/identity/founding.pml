/*
 * A reinstalled seed and `ringlet init`: internal/protocol/bootstrap and
 * internal/protocol/overlay/topology/seedwatch.go. Cluster 1 exists, on one seed and one
 * other member. A file in ../configurations sets these parameters:
 *
 *   HAS_CLUSTER_ID  1: the reinstalled seed is configured with --cluster-id.
 *   MAY_SPLIT       1: the member may be cut off from the seed while init listens.
 *   NEEDS_TOKEN     0: init has --without-token, or provisioning restores the token.
 */

#include "../check.pml"

mtype = { second_cluster };
mtype = { seed_rejoined };
mtype = { redial_members, watch_seeds, join_on_contact, listen_before_founding, never_found_with_cluster_id };
mtype = { require_token, delete_token };

byte seed_cluster = 1;
/* The member's table lists the seed's endpoint until its old identity is fenced. */
bool is_seed_listed = true;
bool is_split, is_listening, has_been_contacted, has_heard_cluster;

#define MEMBER_DIALS (!is_split && (is_seed_listed -> IS_ENFORCED(redial_members) : IS_ENFORCED(watch_seeds)))
/* The founding of cluster 1 has deleted the only token. */
#define LACKS_TOKEN (NEEDS_TOKEN && IS_ENFORCED(delete_token))

active proctype environment() {
  do
  :: d_step { /* The seed is reinstalled, or its empty daemon restarts. */
    seed_cluster = 0; is_listening = false; has_been_contacted = false; has_heard_cluster = false
  }
  :: d_step { seed_cluster == 0 -> is_seed_listed = false }
  :: d_step { MAY_SPLIT -> is_split = !is_split }
  :: d_step { seed_cluster == 0 && MEMBER_DIALS ->
    has_been_contacted = true;
    has_heard_cluster = IS_ENFORCED(join_on_contact)
  }
  :: d_step { seed_cluster == 0 && has_heard_cluster && !is_split ->
    seed_cluster = 1; is_seed_listed = true; is_listening = false;
    report_event(seed_rejoined)
  }
  :: d_step { seed_cluster == 0 && !(HAS_CLUSTER_ID && IS_ENFORCED(never_found_with_cluster_id)) -> is_listening = true }
  /* The only assumption about time: a member that dials does so within the listening period. */
  :: d_step { is_listening && !(LACKS_TOKEN && IS_ENFORCED(require_token)) && !has_heard_cluster &&
      (has_been_contacted || !MEMBER_DIALS || !IS_ENFORCED(listen_before_founding)) ->
    seed_cluster = 2; is_listening = false;
    report_violation(second_cluster)
  }
  od
}
