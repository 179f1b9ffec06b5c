package clock

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEventsRunInOrderOfDueTimeThenOfCreation(t *testing.T) {
	type entry struct {
		due   time.Duration
		index int
	}
	const eventCount = 100 * eventBatchSize
	var scheduler Scheduler
	var expected, actual []entry
	random := rand.New(rand.NewPCG(1, 2))
	var addEvents func()
	addEvents = func() {
		for range min(3, eventCount-len(expected)) {
			delay := time.Duration(random.IntN(5) - 1)
			added := entry{scheduler.Now() + max(delay, 0), len(expected)}
			event := scheduler.AfterFunc(delay, func() {
				actual = append(actual, entry{scheduler.Now(), added.index})
				addEvents()
			})
			if len(expected) > 10 && random.IntN(3) == 0 {
				event.Stop()
			} else {
				expected = append(expected, added)
			}
		}
	}
	addEvents()
	for deadline := range time.Duration(eventCount) {
		for scheduler.RunNext(deadline) {
			require.LessOrEqual(t, scheduler.Now(), deadline)
		}
	}
	slices.SortStableFunc(expected, func(first, second entry) int { return cmp.Compare(first.due, second.due) })
	require.Len(t, actual, eventCount)
	require.Equal(t, expected, actual)
}
