package checker

import (
	"cmp"
	"fmt"
	"slices"

	"ringlet/internal/testing/testbed/history"
)

// checkUniqueness finds holdings of one address that overlap in time.
func (r *run) checkUniqueness(holdings []holding) *Verdict {
	verdict := newVerdict(Uniqueness)
	slices.SortFunc(holdings, func(first, second holding) int {
		return cmp.Or(first.address.Compare(second.address), cmp.Compare(first.From, second.From))
	})
	var active []holding
	for _, next := range holdings {
		active = slices.DeleteFunc(active, func(earlier holding) bool {
			return earlier.address != next.address || earlier.Until <= next.From
		})
		for _, earlier := range active {
			var allowance history.Microseconds
			if earlier.host.shard != next.host.shard {
				allowance = r.skew
			}
			if next.From+allowance < earlier.Until && next.From <= next.Until && earlier.From+allowance <= next.Until {
				verdict.addViolation("duplicate: %s went to container %q on %q at %v, while container %q on %q had held it since %v",
					next.address, next.container, next.host.Name, next.From, earlier.container, earlier.host.Name, earlier.From)
				break
			}
		}
		active = append(active, next)
	}
	verdict.Summary = fmt.Sprintf("%d duplicates among %d addresses handed out", verdict.ViolationCount, len(holdings))
	return verdict
}
