/*
 * Definitions that both models share. check.sh defines REMOVED_RULE and
 * SECOND_REMOVED_RULE, each a rule to disable or "none", and TARGET, the event to
 * search for. The target "violation" matches every violated invariant.
 */

mtype = { none, violation };

#define IS_ENFORCED(rule) (REMOVED_RULE != rule && SECOND_REMOVED_RULE != rule)

/* A set of at most 8 small integers is a bit mask. COUNT reads the lowest 5 bits. */
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) >> (index)) & 1)
#define IS_SUBSET(subset, set) (((subset) & ~(set)) == 0)
#define COUNT(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + CONTAINS(set, 4))
#define IS_MAJORITY(set, voter_set) (2 * COUNT((set) & (voter_set)) > COUNT(voter_set))
#define ADD(set, index) set = set | BIT(index)
#define REMOVE(set, index) set = set & ~BIT(index)
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define RAISE(variable, value) variable = MAX(variable, value)

/* A conditional statement that does not block when its condition is false. */
#define WHEN(condition) if :: (condition) ->
#define END_WHEN :: else -> skip fi

hidden byte is_target_reached;

inline report_event(event) {
  is_target_reached = (TARGET == event);
  assert(!is_target_reached)
}

inline report_violation(event) {
  is_target_reached = (TARGET == event || TARGET == violation);
  assert(!is_target_reached)
}
