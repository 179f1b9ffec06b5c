package block

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/codec"
)

func newPoolChange(step PoolStep, name, cidr string, stamp uint64) Change {
	prefix, _ := netip.ParsePrefix(cidr)
	return Change{Pool: &PoolChange{Step: step, Name: name, Prefix: prefix, Stamp: stamp}}
}

func applyChanges(t *testing.T, plan *Plan, changes ...Change) *Plan {
	for _, change := range changes {
		earlier := codec.Encode(plan)
		next, err := plan.Apply(change)
		require.NoError(t, err)
		require.NoError(t, next.Validate())
		require.Equal(t, earlier, codec.Encode(plan), "a plan is immutable")
		plan = next
	}
	return plan
}

func TestDelayedStepCompletesNoLaterTransition(t *testing.T) {
	const cidr = "10.9.0.64/26"
	plan := applyChanges(t, buildGrownPlan(t), newPoolChange(StepAdd, "red", cidr, 1),
		newPoolChange(StepDrain, "red", "", 2), newPoolChange(StepAdd, "red", cidr, 3))
	_, err := plan.Apply(newPoolChange(StepActivate, "red", cidr, 1))
	require.ErrorContains(t, err, "another command")
	plan = applyChanges(t, plan, newPoolChange(StepActivate, "red", cidr, 3), newPoolChange(StepDrain, "red", "", 4))
	_, err = plan.Apply(newPoolChange(StepDrop, "red", cidr, 2))
	require.ErrorContains(t, err, "another command")
	require.Empty(t, applyChanges(t, plan, newPoolChange(StepDrop, "red", cidr, 4)).Pools)
}

func TestInvalidPoolIsRefused(t *testing.T) {
	plan := applyChanges(t, buildGrownPlan(t), newPoolChange(StepAdd, "red", "10.9.0.64/26", 1))
	forSite := newPoolChange(StepAdd, "red", "10.2.0.0/25", 2)
	forSite.Pool.Site = "a"
	for expected, change := range map[string]Change{
		"lower-case letters":      newPoolChange(StepAdd, "Blue", "10.2.0.0/25", 2),
		"outside all pools":       newPoolChange(StepAdd, "default", "10.2.0.0/25", 2),
		"host bits":               newPoolChange(StepAdd, "blue", "10.2.0.1/25", 2),
		"not inside":              newPoolChange(StepAdd, "blue", "fd00:1::/120", 2),
		`overlaps 10.9.0.64/26 o`: newPoolChange(StepAdd, "blue", "10.9.0.64/26", 2),
		`10.9.0.0/24 overlaps`:    newPoolChange(StepAdd, "red", "10.9.0.0/24", 2),
		"for all sites":           forSite,
		"unknown step":            newPoolChange(9, "red", "10.9.0.64/26", 1),
	} {
		_, err := plan.Apply(change)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzPoolsOfAValidPlanPartitionItsOffsets(f *testing.F) {
	f.Add(codec.Encode([]Pool{{Name: "red", Ranges: []PoolRange{{Prefix: netip.MustParsePrefix("10.9.0.64/26"), State: RangeActive}}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		plan := *buildGrownPlan(t)
		if codec.Decode(encoded, &plan.Pools) != nil || plan.Validate() != nil {
			return
		}
		all, count := plan.CollectPoolOffsets(DefaultPool), plan.CollectPoolOffsets(DefaultPool).Count()
		for _, pool := range plan.Pools {
			all.Or(&plan.CollectPoolOffsets(pool.Name).Bitmap)
			count += plan.CollectPoolOffsets(pool.Name).Count()
			require.NotEmpty(t, pool.Ranges[0].State.String())
		}
		require.Equal(t, []int{int(plan.Size()), int(plan.Size())}, []int{all.Count(), count})
	})
}
