package schedule

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// rarePaths are the counters that the fixed seeds must reach, besides those of
// every action and every trigger.
var rarePaths = []string{
	"membership.accepted_value_proposed", "membership.admitted_by_epoch", "membership.ballot_rejected", "membership.domain_founded",
	"membership.export_decided", "membership.export_restarted", "membership.fence_hook_evidence", "membership.identity_abandoned",
	"bootstrap.init_preempted", "membership.leave_refused", "membership.readmitted", "membership.reclaim_refused",
	"recovery.candidates_founded", "membership.round_for_closure", "membership.round_for_takeover", "membership.round_for_voters", "membership.round_without_quorum",
	"membership.poll_answered_without_ring", "membership.round_for_hook_answer", "membership.stalled_domain_left", "membership.stalled_domain_polled",
	"membership.stale_state_proved", "membership.takeover_decided",
	"overlay.deltas_without_base", "overlay.endpoints_reassigned", "overlay.links_timed_out", "overlay.pulls_stalled",
	"overlay.pushes_before_genesis", "overlay.redirects", "overlay.site_tables_first",
	"command.refused_no_quorum", "command.refused_plan_unconfirmed", "command.refused_upgrade_unconfirmed",
	"ownership.writes_split_by_generation_cap",
	"refill.rebalancing_orders_sent", "ownership.exports_to_suspended_hosts", "claims.redirected", "refill.drains_failed",
	"schedule.state_migrated", "schedule.version_4_to_4", "schedule.version_4_to_6", "schedule.version_5_to_5", "schedule.version_5_to_6", "schedule.version_6_to_6",
	"refill.fragments_returned", "refill.requests_timed_out", "refill.requests_refused", "refill.queries_flooded",
	"schedule.trapped_poll", "schedule.trapped_answer", "schedule.trapped_proposal", "schedule.trapped_acceptance",
	"schedule.trapped_writeRequest", "schedule.trapped_writeAcknowledgement", "schedule.trapped_result", "schedule.trapped_livenessRequest",
	"schedule.drained_host_terminated", "schedule.reboot_after_drains", "membership.poll_answered_as_proxy", "schedule.slow_host_declared", "membership.poll_extended", "overlay.presence_floods",
	"schedule.disturb_message", "schedule.trigger", "simulator.disk_rolled_back",
	"overlay.contacts_followed", "overlay.superseded", "verification.blocked", "verification.provisional", "verification.messages_held",
}

func TestFixedSeedsPassAndReachRarePaths(t *testing.T) {
	summary := Campaign{FirstSeed: 1, SeedCount: 1500, MaxFailureCount: 5}.Run()
	require.Empty(t, summary.Failures, "replay a seed with: go run ./tools/simulate trace SEED")
	expectedNames := slices.Concat(rarePaths, triggerCounters)
	for _, known := range slices.Concat(allActions, quorumActions, drainActions, identityFaults) {
		expectedNames = append(expectedNames, known.name)
	}
	for _, name := range expectedNames {
		assert.NotZero(t, summary.ScheduleCounts[name], "no schedule reached %s", name)
	}
}

func TestSeedReproducesTheRun(t *testing.T) {
	var previousTrace string
	for seed := range uint64(60) {
		var first, second strings.Builder
		traced := Run(seed, &first)
		Run(seed, &second)
		require.True(t, first.String() == second.String(), "seed %d has two different traces", seed)
		require.Equal(t, traced, Run(seed, nil), "tracing changes seed %d", seed)
		require.NotEqual(t, previousTrace, first.String())
		previousTrace = first.String()
	}
}

func BenchmarkSchedule(b *testing.B) {
	b.ReportAllocs()
	for seed := uint64(0); b.Loop(); seed++ {
		Run(seed, nil)
	}
}
