package cli

import "ringlet/internal/api"

// adviceByCause holds the commands that follow the message of a refusal.
var adviceByCause = map[api.Cause]string{
	api.CauseNotJoined:            "`ringlet status` says what the host waits for.",
	api.CauseNoSeeds:              "If this is the block's only cluster, run `ringlet init --standalone`.",
	api.CauseFoundedWithoutImport: "`ringlet import PATH` still works, and reports the addresses that are taken.",
	api.CauseNoQuorum:             "`ringlet check` names the hosts that do not answer, and the next step.",
	api.CauseScanIncomplete:       "`ringlet status` on each of those hosts describes its scan.",
	api.CauseAddressConfigured:    "`ringlet status` on each of those hosts names the namespace, if the address is in one of the cluster's blocks. For a new block, --exclude omits an address.",
	api.CauseOverlap:              "For init, change --cidr or --exclude of every daemon. For a new block, run `ringlet block add CIDR --exclude CIDR`.",
	api.CauseRouteOverlap:         "If no other machine uses these addresses, repeat the command with --allow-routed.",
	api.CausePlanUnconfirmed:      "`ringlet check` names the hosts that do not answer, and the next step.",
	api.CausePlanUndecided:        "The first row of `ringlet ranges` names that owner.",
	api.CauseInvalidPlanChange:    "`ringlet block list` and `ringlet reservations` show the current plan.",
	api.CauseRecoveryUnfinished:   "Run `ringlet recover --inventory-command PROGRAM` until it succeeds.",
	api.CauseUnknownHost:          "`ringlet members` lists the names and identities.",
	api.CauseLastHost:             "To end the cluster, stop the daemon and run `ringlet reset`.",
	api.CauseImportIncomplete: "Run `ringlet import PATH` there, or `ringlet import --empty` on a host without containers. " +
		"`ringlet import --finish --force` skips this check, and lets their containers' addresses be handed out again.",
	api.CauseRecoveryVersion: "Upgrade every remaining host, then run `ringlet cluster-version raise --force`.",
	api.CauseVersionTooLow:   "Once every host is upgraded, run `ringlet cluster-version raise`.",
	api.CauseUpgradeUnconfirmed: "`ringlet cluster-version raise --force` skips this check. " +
		"A host with an older daemon then loses its links, and serves only from its own space until it is upgraded.",
}
