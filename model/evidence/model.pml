/*
 * The guards against evidence that names a live host by mistake:
 * internal/protocol/membership/fencehook.go, poller.go and storagewatch.go.
 * Hosts 0 and 1 have one machine ID, and host 1 joins at any time. The network is connected, and an operator may
 * name any host whose daemon runs. A host that is not destroyed has containers. A join
 * includes the round in which an archiver returns an earlier holder of its machine ID to the history.
 */

#include "../check.pml"

/* The violation, and an event that shows that true evidence still has its effect. */
mtype = { live_host_fenced, dead_host_fenced };

/* Rules. */
mtype = {
  answer_without_log,  /* A host says that it is alive without waiting for its disk. */
  ignore_shared_id,    /* The fence hook is not asked about a machine ID that two members have, */
  remember_shared_id,  /* or that an epoch has recorded as shared, */
  remember_former_id,  /* or that a former member had. */
  archive_former_id    /* The archivers return a forgotten former member to the history. */
};

byte members = BIT(0), joined = BIT(0), former_members, archived_members;
byte running = BIT(0) | BIT(1);
byte destroyed, failed_disks;
bit is_recorded_as_shared;

#define ANSWERS(host) (CONTAINS(running, host) && (!CONTAINS(failed_disks, host) || IS_ENFORCED(answer_without_log)))
#define IS_SHARED (IS_ENFORCED(ignore_shared_id) && (COUNT(members | former_members) > 1 || is_recorded_as_shared))

/* The rounds that fence and retire a host. The first of them records the shared ID. */
inline retire_host(host) {
  if
  :: CONTAINS(destroyed, host) -> report_event(dead_host_fenced)
  :: else -> report_violation(live_host_fenced)
  fi;
  is_recorded_as_shared = is_recorded_as_shared || COUNT(members) > 1 && IS_ENFORCED(remember_shared_id);
  former_members = former_members | (IS_ENFORCED(remember_former_id) -> BIT(host) : 0);
  REMOVE(members, host)
}

active [2] proctype host() {
  do
  :: d_step { !CONTAINS(joined | destroyed, _pid) -> ADD(joined, _pid); ADD(members, _pid); former_members = former_members | archived_members }
  :: d_step { /* A round records the shared ID, and later departures overwrite the former member. */
       COUNT(joined) > 1 && former_members != 0 -> is_recorded_as_shared = IS_ENFORCED(remember_shared_id); former_members = 0
     }
  :: d_step { /* Later departures overwrite the former member before its machine is reinstalled. */
       COUNT(joined) == 1 && former_members != 0 -> archived_members = (IS_ENFORCED(archive_former_id) -> former_members : 0); former_members = 0
     }
  :: d_step { !CONTAINS(destroyed, _pid) -> running = running ^ BIT(_pid) }
  :: d_step { failed_disks = failed_disks ^ BIT(_pid) }
  :: d_step { REMOVE(running, _pid); ADD(destroyed, _pid) }
  :: d_step { /* reclaim --destroyed */
       CONTAINS(members & (running | destroyed), _pid) && !ANSWERS(_pid) -> retire_host(_pid)
     }
  :: d_step { /* The inventory lists the machine ID once either host has joined and is destroyed. */
       CONTAINS(members, _pid) && (destroyed & joined) != 0 && !ANSWERS(_pid) && !IS_SHARED -> retire_host(_pid)
     }
  od
}
