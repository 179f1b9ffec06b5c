/*
 * Grants, adoption, coalescing, exports, admission and rounds of one domain.
 * docs/internals/safety.md lists the abstractions. A file in ../configurations sets the
 * parameters below and includes this file.
 *
 * Each option of a process's loop is one event of a daemon, with its log write.
 */

#ifndef MEMBER_COUNT
#define MEMBER_COUNT 2 /* At most 3. */
#endif
#ifndef FOREIGN_COUNT
#define FOREIGN_COUNT 1 /* Hosts of other domains. At most 2. */
#endif
#ifndef ADDRESS_COUNT
#define ADDRESS_COUNT 1 /* At most 2. They are adjacent. */
#endif
#ifndef VOTER_COUNT
#define VOTER_COUNT 1 /* At most 4. */
#endif
#ifndef VOTERS
#define VOTERS(number) (BIT(VOTER_COUNT) - 1) /* The voter set of an epoch. */
#endif
#ifndef STORING_VOTERS
#define STORING_VOTERS 15 /* The voters that writes and proposals can reach. It includes a majority. */
#endif
#ifndef POLLED_VOTERS
#define POLLED_VOTERS 15 /* The voters that polls can reach. */
#endif
#ifndef INITIAL_OWNER
#define INITIAL_OWNER(address) 0
#endif
#ifndef SEAL_EPOCH
#define SEAL_EPOCH 0 /* The epoch that seals address 0 if a fenced member owns it, or 0. */
#endif
#ifndef MAY_RETIRE
#define MAY_RETIRE true /* Without it, omitted members keep every other from retiring. */
#endif
#ifndef FOREIGN_GENERATION
#define FOREIGN_GENERATION 1 /* The generation of the other domain. At most 8. */
#endif

/*
 * These parameters have no default:
 *   ROUND_LIMIT  decided rounds in one run, at most 6
 *   WRITE_LIMIT  grants, exports in both directions and coalescing writes in one run, at most 6
 *   FEATURES     the union of the enabled flags below
 */
#define GRANTS 1
#define EXPORTS 2
#define INBOUND_EXPORTS 4 /* The other domain exports to this one. */
#define READMISSION 8
#define JOINER 16 /* The last member is not a founder. */
#define LOCAL_EXPORTS 32 /* A member exports to another member, which need not be eligible. */
#define RESTORE 64 /* Voter 0 boots once from an old disk. */
#define WITHHOLDING 128 /* Cluster version 6: a round publishes only the exports of fenced authors. */
#define FORGETTING 256 /* An author boots from a disk that lacks its pending export, and is confirmed. */
#define IS_ENABLED(feature) (((FEATURES) & (feature)) != 0)

#include "../check.pml"
#include "names.pml"
#include "state.pml"
#include "reduction.pml"
#include "member.pml"
#include "foreign.pml"
#include "voter.pml"
#include "round.pml"

proctype monitor(byte monitored) {
  do
  :: d_step { COUNT(holders[monitored]) > 1 -> report_violation(duplicate) }
  :: d_step {
       !IS_SUBSET(holders[monitored], BIT(OWNER(published[monitored].records[0]))) ->
       report_violation(superseded_holder)
     }
  od
}

inline initialize_state() {
  newest = 1;
  epochs[1].generation = 1;
  for (host_index : 0 .. MEMBER_COUNT - 1 - IS_ENABLED(JOINER)) {
    hosts[host_index].phase = ADMITTED;
    hosts[host_index].epoch = 1;
    hosts[host_index].eligible_epoch = 1;
    rows[host_index].last_eligible = 1;
    ADD(epochs[1].members, host_index);
    ADD(epochs[1].active_members, host_index)
  }
  for (address : 0 .. ADDRESS_COUNT - 1) {
    written = RECORD(FIRST_VERSION(1), INITIAL_OWNER(address), NO_GRANTOR, 0);
    published[address].records[0] = written;
    epochs[1].records[address] = written;
    hosts[INITIAL_OWNER(address)].ring[address] = written;
    holders[address] = BIT(INITIAL_OWNER(address));
    for (host_index : 0 .. VOTER_COUNT - 1) {
      voters[host_index].epoch = 1;
      voters[host_index].ring[address] = written
    }
  }
  skip
}

init {
  byte started;
  atomic {
    d_step { initialize_state() };
    run coordinator();
    for (started : FOREIGN .. LAST_HOST) { run foreign_host(started) }
    for (started : 0 .. VOTER_COUNT - 1) { run voter(started) }
    for (started : 0 .. MEMBER_COUNT - 1) { run member(started) }
    for (started : 0 .. ADDRESS_COUNT - 1) { run monitor(started) }
  }
}
