package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

func TestUnfinishedRecoveryFailsAndNamesEachAwaitedHostOnce(t *testing.T) {
	for reason, expected := range map[api.WaitReason]string{
		api.WaitUnlistedHost: "inventory lacks", api.WaitForce: "--force", api.WaitQuorum: "reconnect", api.WaitSilentMachine: "list its identity",
		api.WaitUnsettledMember: "--destroyed", api.WaitJoiningHost: "joining", api.WaitScan: "scan", api.WaitRound: "no action",
	} {
		var output strings.Builder
		run := &recoverCommand{app: &application{output: &output}}
		err := run.reportResult(api.RecoverResult{ClosedSites: []string{"b"}, LockedCount: 7, Awaited: []api.RecoverWait{{Reason: reason, Host: api.Host{Name: "b-1"}}}})
		require.ErrorAs(t, err, &missingAnswersError{})
		require.Regexp(t, `(?s)Site b .* closed.*Locked addresses: 7.*`+expected+`.*b-1`, output.String())
		require.Equal(t, 1, strings.Count(output.String(), "b-1"))
	}
}

func TestProgressNamesTheFirstWaitAndCountsTheOthers(t *testing.T) {
	for expected, awaited := range map[string][]api.RecoverWait{
		`for "b-1" \(.*\)$`:               {{Host: api.Host{Name: "b-1", ID: "id", Site: "b"}}},
		`for "site b" \(.*\) and 1 more$`: {{Host: api.Host{Site: "b"}}, {}},
	} {
		require.Regexp(t, expected, describeProgress(api.RecoverResult{Awaited: awaited}))
	}
}

func TestCheckListsAScanningHostApartFromTheSilentOnes(t *testing.T) {
	var output strings.Builder
	hosts := []api.Host{{Name: "a-1"}, {Name: "a-2"}}
	result := api.CheckResult{IsPlanBlocked: true, HasUnfinishedRecovery: true, Scanning: hosts[:1], Unreached: hosts}
	require.NoError(t, (&application{output: &output}).printResult(result, func(text *printer) { printCheckResult(text, result) }))
	require.Regexp(t, `(?s)decides the address plan.*space is locked.*scan did not end.*a-1.*did not answer.*a-2`, output.String())
	require.Equal(t, 1, strings.Count(output.String(), "a-1"))
}
