package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// addMember gives node a confirmed row in site a.
func (h *mockHost) addMember(node hostid.Node) {
	h.updateEpoch(1, func(next *epoch.Epoch) {
		next.Members = append(next.Members, &epoch.Member{ID: hostid.ID{Domain: 1, Node: node}, Name: formatName(node)})
	})
}

// requireAwaited runs a step that waits for the hosts with expectedNames, or that releases if there is none.
func (h *mockHost) requireAwaited(inventory []string, expectedNames ...string) {
	h.t.Helper()
	result, err := h.runStep(inventory...)
	require.NoError(h.t, err)
	var names []string
	for _, wait := range result.Awaited {
		if wait.Name != "" {
			names = append(names, wait.Name)
		}
	}
	require.Equal(h.t, expectedNames, names)
	require.Equal(h.t, len(expectedNames) == 0, h.releaseCount > 0)
}

// newWaitingHost returns a host whose baseline lists h1 to h3, and waits for h3.
func newWaitingHost(t *testing.T) *mockHost {
	h := newSettledHost(t)
	h.finishPoll(1, 2)
	h.requireAwaited(listNames(1, 2, 3), "h3")
	return h
}

func TestBaselineCollectsAnswersOfDifferentPolls(t *testing.T) {
	h := newWaitingHost(t)
	h.runFor(time.Hour)
	h.finishPoll(1, 3)
	h.requireAwaited(listNames(1, 2, 3))
}

func TestBaselineCountsOnlyTheLatestAnswerOfANode(t *testing.T) {
	h := newSettledHost(t)
	h.addMember(9)
	h.finishPoll(1, 2, 9)
	h.requireAwaited(listNames(1, 2, 3, 9), "h3")
	h.updateEpoch(1, func(next *epoch.Epoch) { next.Members = next.Members[:len(next.Members)-1] })
	h.finishPoll(1, 2, 3, 9)
	h.requireAwaited(listNames(1, 2, 3, 9), "h9")
}

func TestBaselineEndsAtEachCauseAlone(t *testing.T) {
	for name, endBaseline := range map[string]func(h *mockHost){
		"new epoch of a closed domain": func(h *mockHost) { h.setState(4, epoch.Active) },
		"new closed domain":            func(h *mockHost) { require.NoError(h.t, h.replica.StoreEpoch(createEpoch(7), 1)) },
		"new owner in a closed domain": func(h *mockHost) {
			register := ring.Register{Version: ring.Version{Generation: 1, Counter: 1}, Author: createID(4), Owner: hostid.ID{Domain: 2, Epoch: 1, Node: 9}}
			require.NoError(h.t, h.replica.MergeRecords(ring.Records{{Span: block.NewSpan(8, 9), Register: register}}, 1))
		},
		"new closure": func(h *mockHost) {
			h.addClosure(1)
			h.updateEpoch(1, func(next *epoch.Epoch) { next.Closure.Count = 2 })
		},
		"another command": func(h *mockHost) { h.pollCount++ },
		"false inventory": func(h *mockHost) {
			h.finishPoll(1, 2)
			h.requireAwaited(listNames(1, 3), "h2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newWaitingHost(t)
			endBaseline(h)
			h.finishPoll(1, 3)
			h.requireAwaited(listNames(1, 2, 3), "h2")
		})
	}
}

func TestBaselineEndsAtANewRecipientOfADroppedExport(t *testing.T) {
	h := newWaitingHost(t)
	h.finishPoll(1, 3).answers[3].Recipients = []hostid.ID{{Domain: 2, Epoch: 1, Node: 9}}
	h.requireNoRelease(listNames(1, 2, 3)...)
	h.finishPoll(1, 3)
	h.requireAwaited(listNames(1, 2, 3), "h2")
}

func TestBaselineEndsIfAMachineReportsOnlyToItsDomain(t *testing.T) {
	h := newMockHost(t)
	h.addClosure(1)
	h.addMember(9)
	inventory := append(listNames(1, 2, 9), createID(3).String())
	h.finishPoll(1, 2, 9)
	h.requireWaits(inventory, api.WaitRound)
	h.updateEpoch(1, func(next *epoch.Epoch) { next.Closure = epoch.ClosureProgress{Count: 1, Since: 1} })
	h.finishPoll(1, 2)
	h.requireAwaited(inventory, "h9")
}

func TestBaselineEndsIfAMachineDepartsUnreported(t *testing.T) {
	h := newSettledHost(t)
	h.finishPoll(1, 2, 3)
	h.requireAwaited(listNames(1, 2, 3, 9), "h9")
	h.finishPoll(1, 2)
	h.requireAwaited(listNames(1, 2, 3), "h3")
}

func TestBaselineExcusesNoDepartureByAnAnswerBeforeTheReading(t *testing.T) {
	h := newSettledHost(t)
	h.finishPoll(1, 2, 3, 9)
	h.requireAwaited(listNames(1, 2, 3, 9), "h9")
	h.setState(4, epoch.Active)
	h.finishPoll(1, 2, 3)
	h.requireAwaited(listNames(1, 2, 3, 9), "h9")
	h.finishPoll(1, 2)
	h.requireAwaited(listNames(1, 2, 3), "h3")
}

func TestAnswerOfALaterNodeCompletesNoBaseline(t *testing.T) {
	for name, test := range map[string]struct {
		line      string
		delay     time.Duration
		lineCount int
	}{
		"late answer":             {"h9", MaxPollAge + time.Second, 1},
		"name of a closed member": {"h4", 0, 1},
		"second machine":          {"h9", 0, 2},
	} {
		t.Run(name, func(t *testing.T) {
			h := newSettledHost(t)
			h.finishPoll(1, 2, 3)
			inventory := append(listNames(1, 2, 3), test.line)
			h.requireAwaited(inventory, test.line)
			h.runFor(test.delay)
			h.addMember(9)
			if test.lineCount == 2 {
				h.finishPoll(1, 2, 9)
				h.requireAwaited(append(slices.Clone(inventory), test.line), test.line)
			}
			h.finishPoll(1, 2, 9).answers[9].Name = test.line
			h.requireAwaited(inventory, "h3")
		})
	}
}

func TestBaselineNeedsASettledRowOfASilentIdentity(t *testing.T) {
	h := newMockHost(t)
	h.addClosure(1)
	h.addMember(9)
	h.finishPoll(1, 2, 9)
	h.requireWaits(append(listNames(1, 2, 9), createID(3).String()), api.WaitRound)
	h.updateEpoch(1, func(next *epoch.Epoch) {
		next.Closure, next.Members = epoch.ClosureProgress{Count: 1, Since: 1}, slices.Delete(next.Members, 2, 3)
	})
	h.finishPoll(1, 2)
	h.requireAwaited(listNames(1, 2, 9), "h9")
}

func TestBaselineAwaitsTheLinesAddedUntilItsCompletion(t *testing.T) {
	h := newWaitingHost(t)
	h.finishPoll(1, 2, 3)
	h.requireAwaited(listNames(1, 2, 3, 7, 8), "h7", "h8")
	h.finishPoll(1, 2, 3, 7)
	h.requireAwaited(listNames(1, 2, 3, 7, 9), "h7")
	h.addMember(7)
	h.finishPoll(1, 2, 3, 7)
	h.requireAwaited(listNames(1, 2, 3, 7, 9))
}

func TestBaselineAwaitsASurvivorWhoseLineChanges(t *testing.T) {
	oldIdentity, newIdentity := createID(4).String(), hostid.ID{Domain: 1, Node: 4}.String()
	for name, test := range map[string]struct {
		// lines holds the line of node 4 in each step. It answers the first answerCount polls.
		lines       []string
		answerCount int
	}{
		"name again":             {[]string{"h4", oldIdentity, "h4"}, 1},
		"name after two answers": {[]string{"h4", oldIdentity, "h4"}, 2},
		"another identity":       {[]string{"h4", oldIdentity, newIdentity}, 1},
		"identity again":         {[]string{oldIdentity, newIdentity, oldIdentity}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			h := newSettledHost(t)
			var inventory []string
			for index, line := range test.lines {
				answered, expected := []hostid.Node{1, 2, 3}, api.WaitJoiningHost
				if index < test.answerCount {
					answered = append(answered, 4)
				} else if line == "h4" {
					expected = api.WaitSilentMachine
				}
				inventory = append(listNames(1, 2, 3), line)
				h.finishPoll(answered...)
				h.requireWaits(inventory, expected)
				require.Zero(t, h.releaseCount)
			}
			h.addMember(4)
			h.finishPoll(1, 2, 3, 4)
			h.requireAwaited(inventory)
		})
	}
}

func TestHostThatDepartsBeforeTheInventoryVoidsNoStep(t *testing.T) {
	h := newMockHost(t)
	h.departed = []hostid.Node{3}
	h.finishPoll(1, 2, 3)
	h.requireClosure(listNames(1, 2), "b")

	// The line goes to the departed one of two hosts with one name.
	h = newSettledHost(t)
	h.departed = []hostid.Node{2}
	h.finishPoll(1, 2, 3).answers[2].Name = "h3"
	h.requireAwaited(listNames(1, 3))
}

func TestBaselineEndsIfAnIdentityChangesToASharedName(t *testing.T) {
	member, survivor := createID(3).String(), createID(4).String()
	// Nodes 3 and 4 both have the name h3. Node 4 has no row, and answers only the first poll.
	startRecovery := func(t *testing.T, identity string) *mockHost {
		h := newSettledHost(t)
		h.finishPoll(1, 2, 3, 4).answers[4].Name = "h3"
		h.requireWaits(append(listNames(1, 2, 3), identity), api.WaitJoiningHost)
		return h
	}
	t.Run("survivor takes an acknowledged line", func(t *testing.T) {
		h := startRecovery(t, survivor)
		// Node 3 is destroyed.
		h.finishPoll(1, 2)
		h.requireAwaited(listNames(1, 2, 3), "h3")
	})
	t.Run("member takes the pending line", func(t *testing.T) {
		h := startRecovery(t, member)
		h.finishPoll(1, 2, 3)
		h.requireWaits(append(listNames(1, 2, 3), survivor), api.WaitJoiningHost)
		h.finishPoll(1, 2, 3)
		h.requireAwaited(append(listNames(1, 2, 3), member), "h3")
	})
	t.Run("survivor is unknown at the reading", func(t *testing.T) {
		h := newSettledHost(t)
		inventory := append(listNames(1, 2, 3), createID(9).String())
		h.finishPoll(1, 2, 3)
		h.requireWaits(inventory, api.WaitJoiningHost)
		h.finishPoll(1, 2, 3, 9).answers[9].Name = "h3"
		h.requireWaits(inventory, api.WaitJoiningHost)
		h.finishPoll(1, 2)
		h.requireAwaited(listNames(1, 2, 3), "h3")
	})
}

func TestBaselineEndsIfASurvivorLosesItsLine(t *testing.T) {
	for name, answerPoll := range map[string]func(h *mockHost) hostid.Node{
		"member of a closed domain": func(h *mockHost) hostid.Node {
			h.finishPoll(1, 2, 3, 4)
			return 4
		},
		"owner without a row": func(h *mockHost) hostid.Node {
			register := ring.Register{Version: ring.Version{Generation: 1, Counter: 1}, Author: createID(4), Owner: hostid.ID{Domain: 2, Epoch: 1, Node: 9}}
			require.NoError(h.t, h.replica.MergeRecords(ring.Records{{Span: block.NewSpan(8, 9), Register: register}}, 1))
			h.finishPoll(1, 2, 3, 9)
			return 9
		},
		"host that needs an inspection": func(h *mockHost) hostid.Node {
			h.finishPoll(1, 2, 3, 9).answers[9].NeedsInspection = true
			return 9
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newSettledHost(t)
			survivor := answerPoll(h)
			h.requireAwaited(listNames(1, 2, 3, survivor), formatName(survivor))
			// A new epoch replaces the baseline while the survivor is silent.
			h.setState(4, epoch.Active)
			h.finishPoll(1, 2, 3)
			h.requireAwaited(listNames(1, 2, 3, survivor), formatName(survivor))
			// Node 3 is destroyed, and the survivor is renamed to h3.
			h.finishPoll(1, 2)
			h.requireAwaited(listNames(1, 2, 3), "h3")
		})
	}
}

func (h *mockHost) requireNoRelease(inventory ...string) {
	h.t.Helper()
	_, err := h.runStep(inventory...)
	require.NoError(h.t, err)
	require.Zero(h.t, h.releaseCount)
}

// Node 4 is a survivor that never answers. It has the name h3 from the start, or gets it once node 3 is destroyed.
func TestBaselineExcusesNoSurvivorByAnotherHostsAnswer(t *testing.T) {
	identity := createID(4).String()
	for memberName, firstLine := range map[string]string{"h3": identity, "h4": "h4"} {
		t.Run(memberName, func(t *testing.T) {
			h := newSettledHost(t)
			h.updateEpoch(2, func(next *epoch.Epoch) { next.Members[0].Name = memberName })
			h.finishPoll(1, 2, 3)
			h.requireNoRelease("h1", "h2", "h3", firstLine)
			for _, line := range []string{"h3", identity, "h3"} {
				h.finishPoll(1, 2)
				h.requireNoRelease("h1", "h2", line)
			}
		})
	}
}

// Node 9 is destroyed, and node 4 is renamed to h9. The inventory keeps h4 for one more step.
func TestBaselineEndsIfASurvivorAnswersForAnotherLine(t *testing.T) {
	h := newSettledHost(t)
	h.addMember(9)
	register := ring.Register{Version: ring.Version{Generation: 1, Counter: 1}, Author: createID(4), Owner: createID(4)}
	require.NoError(t, h.replica.MergeRecords(ring.Records{{Span: block.NewSpan(8, 9), Register: register}}, 1))
	h.finishPoll(1, 2, 3, 4, 9)
	h.requireNoRelease(listNames(1, 2, 3, 4, 9)...)
	h.finishPoll(1, 2, 3, 4).answers[4].Name = "h9"
	h.requireNoRelease(listNames(1, 2, 3, 4, 9)...)
	h.finishPoll(1, 2, 3)
	h.requireNoRelease(listNames(1, 2, 3, 9)...)
}

// Node 4 is a survivor with the name h9. A new machine takes that name after an unrelated line has ended the baseline.
func TestBaselinePassesOnTheSurvivorsWhoseLinesRemain(t *testing.T) {
	h := newSettledHost(t)
	register := ring.Register{Version: ring.Version{Generation: 1, Counter: 1}, Author: createID(4), Owner: createID(4)}
	require.NoError(t, h.replica.MergeRecords(ring.Records{{Span: block.NewSpan(8, 9), Register: register}}, 1))
	h.finishPoll(1, 2, 3, 4).answers[4].Name = "h9"
	h.requireNoRelease("h1", "h2", "h3", createID(3).String(), "h9")
	h.finishPoll(1, 2, 3)
	h.requireNoRelease("h1", "h2", "h3", "h9")
	h.addMember(9)
	for _, line := range []string{createID(4).String(), "h9"} {
		h.finishPoll(1, 2, 3, 9)
		h.requireNoRelease("h1", "h2", "h3", "h9", line)
	}
}
