package recovery

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// Node 4 is a silent survivor. Node 9 has its name, and leaves before the inventory is read.
func TestBaselineGivesNoNameToAHostThatHasLeft(t *testing.T) {
	h := newSettledHost(t)
	h.addMember(9)
	for range 2 {
		*h.finishPoll(1, 2, 3, 9).answers[9] = recoveryAnswer{Name: "h4", HasLeft: true}
		h.requireAwaited(listNames(1, 2, 3, 4), "h4")
	}
}

// Node 9 has replaced the voter h4, and cannot finish its leave until site b is closed.
func TestLineOfAHostThatHasLeftPreventsNoClosure(t *testing.T) {
	h := newMockHost(t)
	*h.finishPoll(1, 2, 5, 9).answers[9] = recoveryAnswer{Name: "h4", HasLeft: true}
	h.requireClosure(listNames(1, 2, 4, 5), "b")
}

func TestBaselineGivesNoNameToAnAnswerBeforeTheReading(t *testing.T) {
	h := newSettledHost(t)
	h.addMember(9)
	h.departed = []hostid.Node{9}
	h.finishPoll(1, 2, 3, 9).answers[9].Name = "h4"
	h.requireAwaited(listNames(1, 2, 3, 4), "h4")
}

// The silent h9 may have given its addresses to a later machine, and may then have been reinstalled.
func TestBaselineGivesNoNameToANodeThatWasUnknownAtTheReading(t *testing.T) {
	h := newSettledHost(t)
	h.finishPoll(1, 2, 3).answers[9] = &recoveryAnswer{Name: "h9"}
	h.requireAwaited(listNames(1, 2, 3, 9), "h9")
	h.addMember(9)
	h.finishPoll(1, 2, 9)
	h.requireAwaited(listNames(1, 2, 3, 9), "h3")
}

func TestSilentNameIsShownWithoutAnIdentity(t *testing.T) {
	h := newSettledHost(t)
	h.finishPoll(1, 2)
	result, err := h.runStep(listNames(1, 2, 3)...)
	require.NoError(t, err)
	require.Equal(t, []api.RecoverWait{{Reason: api.WaitSilentMachine, Host: api.Host{Name: "h3", Site: "a"}}}, result.Awaited)
}

func TestBaselineRemembersAnAddedMachine(t *testing.T) {
	h := newWaitingHost(t)
	h.addMember(9)
	h.finishPoll(1, 2, 9)
	h.requireAwaited(listNames(1, 2, 3, 9), "h3")
	h.finishPoll(1, 2, 3)
	h.requireAwaited(listNames(1, 2, 3, 9))
}

// newHostWithSurvivorDomain returns a host that waits for h3, and has seen the settled domain 3 of the nodes 7 and 8.
func newHostWithSurvivorDomain(t *testing.T) *mockHost {
	h, founded := newSettledHost(t), createEpoch(7, 8)
	founded.Closure = epoch.ClosureProgress{Count: 1, ReleasedCount: 1}
	require.NoError(t, h.replica.StoreClosures(h.replica.Closures().AddOpenDomain(3), 1))
	require.NoError(t, h.replica.StoreEpoch(founded, 1))
	h.updateEpoch(3, func(*epoch.Epoch) {})
	h.finishPoll(1, 2, 7, 8)
	h.requireAwaited(listNames(1, 2, 3, 7, 8), "h3")
	return h
}

func TestSettledDomainNeedNotAnswerAgain(t *testing.T) {
	h := newHostWithSurvivorDomain(t)
	h.finishPoll(1, 2, 3)
	h.requireAwaited(listNames(1, 2, 3, 7, 8))
	h.updateEpoch(1, func(next *epoch.Epoch) { next.Closure.ReleasedCount = 1 })
	h.finishPoll(1, 2, 3)
	h.requireWaits(listNames(1, 2, 3, 7, 8))
}

// The checkpoint that the command has collected precedes the report of node 9.
func TestBaselineNeedsTheCheckpointAfterASilentIdentity(t *testing.T) {
	h := newHostWithSurvivorDomain(t)
	h.updateEpoch(3, func(next *epoch.Epoch) { next.Members = append(next.Members, &epoch.Member{ID: createID(9)}) })
	h.finishPoll(1, 2)
	h.requireNoRelease(append(listNames(1, 2, 7, 8), createID(9).String())...)
}

// Node 4 is a survivor that never joins an open domain. All hosts draw their names from one small set.
func TestBaselineOfAnyTrueInventoryAwaitsASurvivor(t *testing.T) {
	for seed := range uint64(500) {
		h, random := newSettledHost(t), rand.New(rand.NewPCG(seed, 0))
		existing, left, names := []hostid.Node{4, 3}, []hostid.Node{}, map[hostid.Node]string{3: "h3", 4: "h4"}
		for added := hostid.Node(10); added < 22; added++ {
			switch index := random.IntN(len(existing) + 1); {
			case index == len(existing):
				h.addMember(added)
				existing = append(existing, added)
			case index > 0 && random.IntN(2) == 0:
				left, existing = append(left, existing[index]), slices.Delete(existing, index, index+1)
			}
			inventory, answered := listNames(1, 2), []hostid.Node{1, 2}
			h.departed = left[:random.IntN(len(left)+1)]
			for _, node := range slices.Concat(existing, left) {
				if names[node] == "" || random.IntN(4) == 0 {
					names[node] = formatName(hostid.Node(3 + random.IntN(2)))
				}
				if slices.Contains(existing, node) || random.IntN(8) == 0 {
					inventory = append(inventory, []string{names[node], names[node], createID(node).String()}[random.IntN(3)])
				}
				if random.IntN(3) > 0 && (node != 4 || seed%2 == 0) {
					answered = append(answered, node)
				}
			}
			answers := h.finishPoll(answered...).answers
			for _, node := range answered[2:] {
				answers[node].Name, answers[node].HasLeft = names[node], slices.Contains(left, node)
			}
			_, err := h.runStep(inventory...)
			require.NoError(t, err)
			require.Zero(t, h.releaseCount, "seed %d", seed)
		}
	}
}
