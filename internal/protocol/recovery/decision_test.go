package recovery

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/query"
	"ringlet/internal/testing/simulator/clock"
)

// mockHost is the network, the log and the membership of node 1. Site a is domain 1
// with the nodes 1 to 3, site b is domain 2 with 4 to 6, and node N has the name "hN".
type mockHost struct {
	messaging.Network
	*Recovery
	t         *testing.T
	scheduler clock.Scheduler
	sent      []any

	hasLeft      bool
	staleReason  string
	failedNode   hostid.Node
	departed     []hostid.Node
	releaseCount int
	pollCount    int
	checkRelease func() ([]api.RecoverWait, error)
}

func (h *mockHost) SetHandler(messaging.Kind, messaging.Handler)               {}
func (h *mockHost) Broadcast(_ messaging.Scope, kind messaging.Kind, body any) { h.Send(0, kind, body) }
func (h *mockHost) Multicast(_ messaging.Scope, _ []hostid.Node, kind messaging.Kind, body any) {
	h.Send(0, kind, body)
}
func (h *mockHost) Update(messaging.PresenceRequest) map[hostid.Node]messaging.Presence {
	return nil
}
func (h *mockHost) StartPresenceCheck() messaging.PresenceCheck    { return h }
func (h *mockHost) Send(_ hostid.Node, _ messaging.Kind, body any) { h.sent = append(h.sent, body) }
func (h *mockHost) Append(env.EntryKind, []byte) uint64            { return 1 }
func (h *mockHost) IsConfirmed() bool                              { return true }
func (h *mockHost) RecordCompleteInventory()                       {}
func (h *mockHost) HasLeft() bool                                  { return h.hasLeft }
func (h *mockHost) StaleReason() string                            { return h.staleReason }
func (h *mockHost) HasFailedStorage(node hostid.Node) bool         { return node == h.failedNode }
func (h *mockHost) ListFrozenDomains() []hostid.Domain             { return []hostid.Domain{7} }
func (h *mockHost) ListDroppedExportRecipients() []hostid.ID       { return []hostid.ID{createID(4)} }
func (h *mockHost) ReleaseTakeoverDomain()                         { h.releaseCount++ }

func createID(node hostid.Node) hostid.ID {
	return hostid.ID{Domain: hostid.Domain((node + 2) / 3), Node: node}
}
func formatName(node hostid.Node) string     { return fmt.Sprintf("h%d", uint64(node)) }
func formatSite(domain hostid.Domain) string { return string(rune('a' + domain - 1)) }

func createEpoch(nodes ...hostid.Node) *epoch.Epoch {
	var members []*epoch.Member
	for _, node := range nodes {
		members = append(members, &epoch.Member{ID: createID(node), Name: formatName(node)})
	}
	return epoch.NewFirst(members[0].ID.Domain, formatSite(members[0].ID.Domain), members, nil)
}

func newMockHost(t *testing.T) *mockHost {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	h := &mockHost{t: t, checkRelease: func() ([]api.RecoverWait, error) { return nil, nil }}
	environment := &env.Environment{
		Loop: clock.NewLoop(&h.scheduler, 1, func() {}), Random: rand.New(rand.NewPCG(1, 1)), Log: env.NewLog(h),
		Logger: slog.New(slog.DiscardHandler), Counters: env.Counters{},
	}
	h.Recovery = New(environment, h, h, replica.New(addresses, environment.Log), h, h, func() bool { return true })
	h.Start(messaging.Peer{Node: 1, Name: "h1", Site: "a"})
	require.NoError(t, h.replica.StoreGenesis(&replica.Genesis{Cluster: 1, Block: addresses}, 1))
	require.NoError(t, errors.Join(h.replica.StoreEpoch(createEpoch(1, 2, 3), 1), h.replica.StoreEpoch(createEpoch(4, 5, 6), 1)))
	return h
}

// newSettledHost returns a host whose next step releases site a, after the closure of site b.
func newSettledHost(t *testing.T) *mockHost {
	h := newMockHost(t)
	h.addClosure(1)
	h.updateEpoch(1, func(next *epoch.Epoch) { next.Closure = epoch.ClosureProgress{Count: 1, Since: 1} })
	return h
}

// addClosure proposes the first of open as the takeover domain.
func (h *mockHost) addClosure(open ...hostid.Domain) {
	closure := epoch.Closure{ID: uint64(h.replica.Closures().Count()), Open: open, Candidate: open[0]}
	require.NoError(h.t, h.replica.StoreClosures(&epoch.Closures{Elements: []epoch.Closure{closure}}, 1))
}

func (h *mockHost) updateEpoch(domain hostid.Domain, update func(next *epoch.Epoch)) {
	newest := h.replica.Epoch(domain)
	next := &epoch.Epoch{Domain: domain, Site: newest.Site, Number: newest.Number + 1, Generation: newest.Generation + 1, Voters: newest.Voters, Closure: newest.Closure}
	for _, member := range newest.Members {
		next.Members = append(next.Members, new(*member))
	}
	update(next)
	require.NoError(h.t, h.replica.StoreEpoch(next, 1))
}

func (h *mockHost) setState(node hostid.Node, state epoch.State) {
	h.updateEpoch(createID(node).Domain, func(next *epoch.Epoch) { next.FindMember(createID(node)).State = state })
}

func (h *mockHost) finishPoll(answered ...hostid.Node) *fleetPoll {
	h.pollCount++
	poll := &fleetPoll{id: strconv.Itoa(h.pollCount), closures: h.replica.Closures(), epochs: h.replica.Epochs(), answers: map[hostid.Node]*recoveryAnswer{}, answered: paxos.NodeSet{}}
	for _, node := range answered {
		poll.answered[node], poll.answers[node] = true, &recoveryAnswer{Name: formatName(node), Site: formatSite(createID(node).Domain)}
	}
	h.finishedPolls = nil
	h.storeFinishedPoll(poll, poll.answered)
	return poll
}

func (h *mockHost) runStep(inventory ...string) (result api.RecoverResult, err error) {
	request := Request{api.RecoverRequest{PollID: strconv.Itoa(h.pollCount), PreviousPollID: strconv.Itoa(h.pollCount - 1), Inventory: inventory}, func(_ map[hostid.Node]api.Host, done func([]api.RecoverWait, error)) { done(h.checkRelease()) }}
	answers := h.finishedPolls[0].answers
	h.sent = nil
	h.TakeStep(request, func(value api.RecoverResult, failure error) { result, err = value, failure })
	// The query ends with its last target, so a node outside the first poll answers first.
	for _, node := range slices.Backward(slices.Sorted(maps.Keys(answers))) {
		if !slices.Contains(h.departed, node) {
			require.NoError(h.t, h.queries.HandleAnswer(h.sent[0].(recoveryPoll).ID, node, answers[node]))
		}
	}
	h.runFor(2 * pollTimeout)
	return result, err
}

func (h *mockHost) runFor(duration time.Duration) {
	h.environment.AfterFunc(duration, func() {})
	for deadline := h.scheduler.Now() + duration; h.scheduler.RunNext(deadline); {
		continue
	}
}

// requireWaits runs a step that must close nothing.
func (h *mockHost) requireWaits(inventory []string, expected ...api.WaitReason) {
	h.t.Helper()
	result, err := h.runStep(inventory...)
	require.NoError(h.t, err)
	var reasons []api.WaitReason
	for _, wait := range result.Awaited {
		reasons = append(reasons, wait.Reason)
	}
	require.Equal(h.t, expected, reasons)
	require.Equal(h.t, len(expected) == 0, result.IsComplete)
	require.Zero(h.t, h.environment.Counters["recovery.closures_added"])
}

// requireClosure runs a step that must add one closure.
func (h *mockHost) requireClosure(inventory []string, expectedSites ...string) {
	h.t.Helper()
	count := h.replica.Closures().Count()
	result, err := h.runStep(inventory...)
	require.NoError(h.t, err)
	require.ElementsMatch(h.t, expectedSites, result.ClosedSites)
	require.False(h.t, result.IsComplete)
	require.Equal(h.t, count+1, h.replica.Closures().Count())
	require.Zero(h.t, h.releaseCount)
}

func listNames(nodes ...hostid.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, formatName(node))
	}
	return names
}

func TestEachConditionAlonePreventsTheRelease(t *testing.T) {
	for name, run := range map[string]func(h *mockHost){
		"silent name": func(h *mockHost) {
			h.finishPoll(1, 2)
			h.requireWaits(listNames(1, 2, 3), api.WaitSilentMachine)
		},
		"silent identity without a row": func(h *mockHost) {
			h.finishPoll(1, 2)
			h.requireWaits(append(listNames(1, 2), createID(4).String()), api.WaitJoiningHost)
		},
		"survivor without a row": func(h *mockHost) {
			h.finishPoll(1, 2, 4)
			h.requireWaits(listNames(1, 2, 4), api.WaitJoiningHost)
		},
		"silent quorum": func(h *mockHost) {
			h.finishPoll(1)
			h.requireWaits([]string{"h1", createID(2).String()}, api.WaitQuorum)
		},
		"unlisted host": func(h *mockHost) {
			h.finishPoll(1, 2, 3)
			h.requireWaits(listNames(1, 2), api.WaitUnlistedHost)
		},
		"unlisted survivor with a failed disk": func(h *mockHost) {
			h.failedNode = 4
			h.finishPoll(1, 2)
			h.requireWaits(listNames(1, 2), api.WaitUnlistedHost)
		},
		"closure during the poll": func(h *mockHost) {
			h.finishPoll(1)
			h.addClosure(1)
			h.requireWaits(listNames(1), api.WaitRound)
		},
		"closure that no epoch records": func(h *mockHost) {
			h.addClosure(1)
			h.finishPoll(1, 2)
			h.requireWaits(listNames(1, 2), api.WaitRound)
		},
		"settlement during the poll": func(h *mockHost) {
			h.updateEpoch(1, func(next *epoch.Epoch) { next.Closure.Since = next.Number })
			h.finishPoll(1, 2)
			h.setState(1, epoch.Active)
			h.requireWaits(listNames(1, 2), api.WaitRound)
		},
		"unsettled member": func(h *mockHost) {
			h.setState(3, epoch.Suspended)
			h.finishPoll(1, 2)
			h.requireWaits(listNames(1, 2), api.WaitUnsettledMember)
		},
		"first epoch during the poll": func(h *mockHost) {
			require.NoError(h.t, h.replica.StoreClosures(h.replica.Closures().AddOpenDomain(3), 1))
			h.finishPoll(1, 2)
			require.NoError(h.t, h.replica.StoreEpoch(createEpoch(7), 1))
			h.requireWaits(listNames(1, 2), api.WaitRound)
		},
		"closure during the guard": func(h *mockHost) {
			h.checkRelease = func() ([]api.RecoverWait, error) { h.addClosure(1); return nil, nil }
			h.finishPoll(1, 2)
			h.requireWaits(listNames(1, 2), api.WaitRound)
		},
		"guard waits": func(h *mockHost) {
			h.checkRelease = func() ([]api.RecoverWait, error) { return []api.RecoverWait{{Reason: api.WaitScan}}, nil }
			h.finishPoll(1, 2)
			h.requireWaits(listNames(1, 2), api.WaitScan, api.WaitRound)
		},
		"guard refuses": func(h *mockHost) {
			h.checkRelease = func() ([]api.RecoverWait, error) { return nil, errors.ErrUnsupported }
			h.finishPoll(1, 2)
			_, err := h.runStep("h1", "h2")
			require.ErrorIs(h.t, err, errors.ErrUnsupported)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newSettledHost(t)
			run(h)
			require.Zero(t, h.releaseCount)
		})
	}
}

func TestReleaseAwaitsNeitherADepartedHostNorAConfirmedOrFencedIdentity(t *testing.T) {
	for _, failedNode := range []hostid.Node{3, 5} {
		h := newSettledHost(t)
		h.failedNode = failedNode
		h.setState(5, epoch.Fenced)
		h.finishPoll(1, 2, 4).answers[4].HasLeft = true
		h.requireWaits(append(listNames(1, 2), createID(4).String(), createID(3).String(), " "), api.WaitRound)
		require.Equal(t, 1, h.releaseCount)
	}
}

func TestReleaseIsRepeatedUntilNothingDependsOnAClosedDomain(t *testing.T) {
	for name, addDependency := range map[string]func(h *mockHost) error{
		"locked range": func(h *mockHost) error {
			register := ring.Register{Version: ring.Version{Generation: 1, Counter: 1}, Author: createID(4), Owner: createID(1)}
			return h.replica.MergeRecords(ring.Records{{Span: block.NewSpan(8, 9), Register: register}}, 1)
		},
		"plan": func(h *mockHost) error {
			plan := *h.replica.Plan()
			plan.Revision, plan.Domain = 1, 2
			return h.replica.StorePlan(&plan, 1)
		},
		"unreleased domain": func(h *mockHost) error {
			return errors.Join(h.replica.StoreClosures(h.replica.Closures().AddOpenDomain(3), 1), h.replica.StoreEpoch(createEpoch(7), 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newSettledHost(t)
			h.updateEpoch(1, func(next *epoch.Epoch) { next.Closure.ReleasedCount = 1 })
			h.finishPoll(1, 2)
			h.requireWaits(listNames(1, 2))
			require.NoError(t, addDependency(h))
			h.finishPoll(1, 2, 7)
			h.requireWaits(listNames(1, 2, 7), api.WaitRound)
			require.Equal(t, 1, h.releaseCount)
		})
	}
}

func TestEachCauseAloneMakesADomainLost(t *testing.T) {
	inventory := listNames(1, 2, 4, 5)
	for name, prepare := range map[string]func(h *mockHost){
		"frozen": func(h *mockHost) { h.finishPoll(1, 2, 4, 5).answers[5].Frozen = []hostid.Domain{2} },
		"absent hosts": func(h *mockHost) {
			h.updateEpoch(2, func(next *epoch.Epoch) { next.Absence.Nodes = []hostid.Node{6} })
			h.finishPoll(1, 2, 4, 5)
		},
		"silent name of a fenced voter": func(h *mockHost) {
			h.setState(5, epoch.Fenced)
			h.finishPoll(1, 2, 4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newMockHost(t)
			prepare(h)
			h.requireClosure(inventory, "b")
			require.Equal(t, []hostid.Domain{1}, h.replica.Closures().ListOpenDomains())
		})
	}
}

func TestQuorumBeforeOrAfterThePollKeepsADomainOpen(t *testing.T) {
	for voter, answered := range map[hostid.Node][]hostid.Node{4: {1, 2, 4}, 6: {1, 2, 4, 5}} {
		h := newMockHost(t)
		h.finishPoll(answered...)
		h.updateEpoch(2, func(next *epoch.Epoch) { next.Voters = epoch.Voters{createID(voter)} })
		_, err := h.runStep(listNames(answered...)...)
		require.NoError(t, err)
		require.Nil(t, h.replica.Closures())
	}
}

func TestOpenDomainWithoutAnEpochIsClosed(t *testing.T) {
	h := newMockHost(t)
	h.addClosure(1, 3)
	h.finishPoll(1, 2)
	h.requireClosure(listNames(1, 2))
	require.Equal(t, []hostid.Domain{1}, h.replica.Closures().ListOpenDomains())
}

func TestClosedCandidateIsReplacedByTheDomainWithMostExistingMembers(t *testing.T) {
	for _, test := range []struct {
		answered, fenced []hostid.Node
		expected         hostid.Domain
	}{
		{[]hostid.Node{1, 2, 3, 4, 5}, nil, 1},
		{[]hostid.Node{1, 2, 4, 5, 6}, nil, 2},
		{[]hostid.Node{1, 2, 3, 4, 5, 6}, []hostid.Node{3}, 2},
	} {
		h := newMockHost(t)
		h.addClosure(3, 1, 2)
		h.addClosure(4, 1, 2)
		for _, node := range test.fenced {
			h.setState(node, epoch.Fenced)
		}
		h.finishPoll(test.answered...)
		h.requireClosure(listNames(test.answered...))
		require.Equal(t, test.expected, h.replica.Closures().FindTakeoverDomain())
	}
}

func TestOnlyAHostThatHasNotLeftFoundsTheCandidate(t *testing.T) {
	h := newMockHost(t)
	h.hasLeft = true
	h.finishPoll(1, 2)
	h.requireClosure(listNames(1, 2, 3), "b")
	h.finishPoll(1)
	_, err := h.runStep("h1")
	require.ErrorContains(t, err, "has left the cluster")

	h.hasLeft = false
	h.finishPoll(1)
	h.requireClosure(listNames(1), "a")
	founded := h.replica.Epoch(h.replica.Closures().FindTakeoverDomain())
	require.Equal(t, epoch.ClosureProgress{Count: 2}, founded.Closure)
	require.Equal(t, epoch.Voters{{Domain: founded.Domain, Epoch: founded.Number, Node: 1}}, founded.Voters)
}

func TestClosureCountIsLimited(t *testing.T) {
	h := newMockHost(t)
	for range epoch.MaxClosureCount - 1 {
		h.addClosure(1, 2)
	}
	h.finishPoll(1, 2)
	h.requireClosure(listNames(1, 2), "b")
	h.finishPoll(1)
	_, err := h.runStep("h1")
	require.ErrorContains(t, err, "limit of 255 closures")
}

func TestRunningAndFinishedPollsAreLimited(t *testing.T) {
	h, refusedCount := newMockHost(t), 0
	var ids []string
	for _, pollCount := range []int{1, maxPollCount + 1} {
		for range pollCount {
			h.PollFleet(func(poll api.RecoverPoll, err error) {
				if errors.Is(err, ErrTooManyPolls) {
					refusedCount++
				} else {
					ids = append(ids, poll.PollID)
				}
			})
		}
		h.runFor(2 * pollTimeout)
	}
	require.Equal(t, 1, refusedCount)
	require.Len(t, ids, maxPollCount+1)
	for index, id := range ids {
		_, err := h.takePoll(id)
		require.Equal(t, index == 0, errors.Is(err, ErrUnknownPoll), index)
	}
}

func TestPollAwaitsRecentVotersAndUnfencedMembersOfClosedDomains(t *testing.T) {
	h := newMockHost(t)
	h.self.Node = 9
	h.updateEpoch(2, func(next *epoch.Epoch) {
		next.Voters, next.PreviousVoters, next.Members[2].State = epoch.Voters{createID(7)}, epoch.Voters{createID(8)}, epoch.Fenced
	})
	h.addClosure(1)
	require.Subset(t, h.listKnownNodes(), []hostid.Node{1, 2, 3, 4, 5, 7, 8, 9})
	require.NotContains(t, h.listKnownNodes(), hostid.Node(6))
}

func TestHostAnswersWithinMaxSpreadUnlessItIsStale(t *testing.T) {
	for staleReason, expected := range map[string][]any{"": {recoveryAnswer{5, "h1", "a", true, []hostid.Domain{7}, []hostid.ID{createID(4)}, true, 0}}, "restored": nil} {
		h := newMockHost(t)
		require.NoError(t, h.handlePoll(2, &recoveryPoll{ID: 5, Spread: time.Hour}))
		h.hasLeft, h.staleReason = true, staleReason
		require.True(t, h.scheduler.RunNext(query.MaxSpread))
		require.Equal(t, expected, h.sent)
	}
}
