package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

func TestEachConditionAlonePreventsAFounding(t *testing.T) {
	for name, prepare := range map[string]func(h *mockHost){
		"none":         func(*mockHost) {},
		"not admitted": func(h *mockHost) { h.identity.Phase = phasePending },
		"leaving":      func(h *mockHost) { h.identity.isLeaving = true },
		"stale":        func(h *mockHost) { h.identity.StaleReason = "restored" },
		"suspended": func(h *mockHost) {
			h.storeTable(t, 1, "a", &epoch.Member{ID: localID, State: epoch.Suspended}, &epoch.Member{ID: peerID})
		},
		"new epoch":  func(h *mockHost) { h.storeTable(t, 2, "b", &epoch.Member{ID: foreignID}) },
		"new domain": func(h *mockHost) { h.storeTable(t, 3, "b", &epoch.Member{ID: hostid.ID{Domain: 3, Node: 5}}) },
	} {
		h := newMockHost(t)
		request := &domainRequest{Site: "b", StalledEpochs: []header{createHeader(h.storeTable(t, 2, "b", &epoch.Member{ID: foreignID}))}}
		require.NoError(t, h.founder.handleDomainRequest(9, request))
		require.True(t, h.founder.foundings["b"])
		prepare(h)
		h.founder.finishFounding(request, true)
		require.Empty(t, h.founder.foundings, name)
		require.Equal(t, name == "none", h.environment.Counters["membership.domain_founded"] == 1, name)
	}
}

func TestSiteBeyondTheLimitGetsNoDomainAndAnExplanation(t *testing.T) {
	h := newMockHost(t)
	require.NoError(t, h.replica.RaiseVersion(replica.Version6))
	for domain := hostid.Domain(2); domain <= replica.MaxSiteCount; domain++ {
		h.storeTable(t, domain, domain.String(), &epoch.Member{ID: hostid.ID{Domain: domain, Node: hostid.Node(100 + domain)}})
	}
	request := &domainRequest{Site: "new", IsDirect: true}
	h.founder.finishFounding(request, true)
	require.Empty(t, h.listSiteDomains("new"))

	member := h.identity.identityRecord
	h.identity.identityRecord, h.self.Site = identityRecord{}, "new"
	require.Contains(t, h.ExplainNotReady(), "limit of 1024 sites")
	h.identity.identityRecord, h.self.Site = member, "a"

	h.storeTable(t, 2, hostid.Domain(2).String())
	h.founder.finishFounding(request, true)
	require.Len(t, h.listSiteDomains("new"), 1)
}

func TestJoinerTriesTheLargestDomainFirstAndThenTheOneThatStalledFirst(t *testing.T) {
	h := newMockHost(t)
	h.self.Site = "b"
	small := createHeader(h.storeTable(t, 2, "b", &epoch.Member{ID: foreignID}))
	large := createHeader(h.storeTable(t, 3, "b", &epoch.Member{ID: hostid.ID{Domain: 3, Node: 5}}, &epoch.Member{ID: hostid.ID{Domain: 3, Node: 6}}))
	h.storeTable(t, 4, "b", &epoch.Member{ID: hostid.ID{Domain: 4, Node: 7}, State: epoch.Fenced})
	for _, test := range []struct {
		stalled  []header
		expected header
	}{{nil, large}, {[]header{large}, small}, {[]header{large, small}, large}, {[]header{small, large}, small}} {
		h.identity.stalled = test.stalled
		require.Equal(t, test.expected, createHeader(h.identity.selectDomain()), test.stalled)
	}
}

func TestDomainIsFoundedOnlyIfTheOwnQuorumAnswersAndTheStalledOneDoesNot(t *testing.T) {
	for _, test := range []struct {
		answering []hostid.ID
		isFounded bool
	}{{[]hostid.ID{localID, peerID}, true}, {[]hostid.ID{localID}, false}, {[]hostid.ID{localID, peerID, foreignID}, false}} {
		h := newMockHost(t)
		stalled := h.storeTable(t, 2, "b", &epoch.Member{ID: foreignID})
		h.founder.foundings["b"] = true
		h.founder.pollStalledDomains(&domainRequest{Site: "b", StalledEpochs: []header{createHeader(stalled)}})
		request := h.sent[len(h.sent)-1]
		for _, id := range test.answering {
			require.NoError(t, h.deliverMessage(id, messaging.KindSplitAnswer, request))
		}
		for len(h.founder.foundings) > 0 {
			require.True(t, h.scheduler.RunNext(time.Minute))
		}
		require.Equal(t, test.isFounded, len(h.listSiteDomains("b")) == 2, test.answering)
	}
}

func TestDomainThatIsFoundedAfterAClosureIsOpenAndReleased(t *testing.T) {
	h := newMockHost(t)
	h.closeOtherDomains(t, 1)
	h.founder.pollStalledDomains(&domainRequest{Site: "b"})
	require.Len(t, h.listSiteDomains("b"), 1)
	require.Equal(t, epoch.ClosureProgress{Count: 1, ReleasedCount: 1}, h.listSiteDomains("b")[0].Closure)
}

func TestOnlyATimedOutFirstAdmissionMovesToAnotherDomain(t *testing.T) {
	for _, missing := range []string{"nothing", "timeout", "first admission", "other domain"} {
		h := newMockHost(t)
		if missing != "other domain" {
			h.storeTable(t, 2, "a", &epoch.Member{ID: foreignID})
		}
		if missing != "first admission" {
			h.identity.Phase = phasePending
		}
		if missing != "timeout" {
			h.admission.startStallTimer(h.replica.Epoch(1))
			h.admission.stallAt = h.environment.Now()
		}
		h.admission.abandonStalledAdmission()
		require.Equal(t, missing == "nothing", h.identity.isAbandoned(localID), missing)
	}
}

func TestOnlyTheFirstVotersOfTheirOwnDomainPollAStalledOne(t *testing.T) {
	thirdID := hostid.ID{Domain: 1, Node: 5}
	for index, voters := range []epoch.Voters{{peerID, fencedID, localID}, {peerID, fencedID, thirdID, localID}, {peerID}} {
		h := newMockHost(t)
		stalled := h.storeTable(t, 2, "b", &epoch.Member{ID: foreignID})
		h.replica.Epoch(1).Voters, stalled.Voters = voters, epoch.Voters{localID}
		require.NoError(t, h.founder.handleDomainRequest(9, &domainRequest{Site: "b"}))
		require.Empty(t, h.founder.foundings, "the domain has not stalled")
		require.NoError(t, h.founder.handleDomainRequest(9, &domainRequest{Site: "b", StalledEpochs: []header{createHeader(stalled)}}))
		require.Equal(t, index == 0, h.founder.foundings["b"], voters)
		require.NoError(t, h.founder.handleDomainRequest(9, &domainRequest{Site: "c", IsDirect: true}))
		require.True(t, h.founder.foundings["c"], "any member answers a direct request")
	}
}
