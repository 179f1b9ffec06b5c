/*
 * Whether a witness that a rebooted host awaits is one of its keepers: ListKeepers and ListAdjacentNodes of
 * internal/protocol/overlay/topology, and hasNewestCount of internal/protocol/verification. keepers.pml assumes that it is.
 * The host's site has 0 to 3 other members. It may have any other neighbor, and after the boot it dials every peer.
 */

#include "../check.pml"

#define PEER_COUNT 5
#define CYCLE_COUNT 2
#define WITNESS_COUNT 2
/* The peer that the host dials as its site's gateway. */
#define GATEWAY_PEER (PEER_COUNT - 1)

mtype = { old_image_confirmed, stale_detected, state_confirmed };
mtype = { await_successor, await_gateway_peer, keep_count_on_every_neighbor };

/* The peers below site_peer_count are members of the host's site. The other variables are sets of peers. */
byte site_peer_count;
byte successors, neighbors, keepers, awaited, answered;
bool is_image_old;

active proctype host() {
  byte index, peer;
  atomic {
    select(site_peer_count : 0 .. 3);
    for (index : 1 .. CYCLE_COUNT) {
      WHEN(site_peer_count > 0) select(peer : 0 .. site_peer_count - 1); ADD(successors, peer) END_WHEN
    }
    select(peer : 0 .. PEER_COUNT - 1);
    neighbors = successors | BIT(peer) | (site_peer_count == 0 -> BIT(GATEWAY_PEER) : 0);
    keepers = (COUNT(successors) < CYCLE_COUNT && IS_ENFORCED(keep_count_on_every_neighbor) -> neighbors : successors);
    WHEN(IS_ENFORCED(await_successor)) awaited = successors END_WHEN;
    WHEN(site_peer_count == 0 && IS_ENFORCED(await_gateway_peer)) awaited = BIT(GATEWAY_PEER) END_WHEN;
    if
    :: is_image_old = true
    :: skip
    fi
  }
  do
  :: atomic {
    select(peer : 0 .. PEER_COUNT - 1);
    if
    :: is_image_old && CONTAINS(keepers, peer) -> report_event(stale_detected); break
    :: else -> ADD(answered, peer)
    fi
  }
  :: COUNT(answered) >= WITNESS_COUNT && (awaited == 0 || (awaited & answered) != 0) ->
    report_event(state_confirmed);
    WHEN(is_image_old) report_violation(old_image_confirmed) END_WHEN;
    break
  od
}
