// Package advice maps each Cause to the operator's next step. The packages below core and
// protocol state facts and a Cause, so they do not depend on the command line's syntax.
package advice

import "fmt"

// NextStep returns what the operator should do about c. It is empty for an unknown cause.
func (c Cause) NextStep() string { return nextSteps[c] }

// Explainf returns the formatted facts, followed by the next step for c.
func (c Cause) Explainf(format string, arguments ...any) string {
	return fmt.Sprintf(format, arguments...) + "; " + c.NextStep()
}

// Errorf is fmt.Errorf, with the next step for c at the end of the message.
func (c Cause) Errorf(format string, arguments ...any) error {
	return fmt.Errorf("%w; %s", fmt.Errorf(format, arguments...), c.NextStep())
}

// FormatDeclaration returns the command that declares identity destroyed, ready to paste.
func FormatDeclaration(identity fmt.Stringer) string {
	return fmt.Sprintf("ringlet reclaim %s --destroyed", identity)
}

// SuggestDeclaration returns the next step for an unreachable identity without evidence.
func SuggestDeclaration(identity fmt.Stringer) string {
	return fmt.Sprintf("if its machine and containers are gone for good, run `ringlet reclaim %s --destroyed`", identity)
}

// SuggestSharedReservation returns the next step for an address that the interfaces of two hosts have.
func SuggestSharedReservation(address fmt.Stringer) string {
	return fmt.Sprintf("if hosts share it, run `ringlet reserve --shared %s`", address)
}

var nextSteps = map[Cause]string{
	CauseNotJoined: "`ringlet status` says what the host waits for.",
	CauseNoFoundingToken: "If the block has a cluster, this host joins it once it reaches a member. For the block's first cluster, move the token beside one host's key file. " +
		"If every host of an earlier cluster is reset or gone for good, and its containers have ended or `init --import` will import them, run `ringlet init --without-token` once, by hand.",
	CauseNoSeeds:              "If this is the block's only cluster, run `ringlet init --standalone`.",
	CauseFoundedWithoutImport: "`ringlet import PATH` still works, and reports the addresses that are taken.",
	CauseNoQuorum:             "`ringlet check` names the hosts that do not answer, and the next step.",
	CauseScanIncomplete:       "`ringlet status` on each of those hosts describes its scan.",
	CauseAddressConfigured:    "`ringlet status` on each of those hosts names the namespace, if the address is in one of the cluster's blocks. For a new block, --exclude omits an address.",
	CauseSuccessorSilent:      "Retry once that host answers. If its machine is gone for good too, declare both identities in one command.",
	CauseJoinerSilent:         "Retry once that host answers. If the containers on its machine are gone for good, repeat the command with --skip-silent.",
	CauseHostsSilent:          "Retry once they answer or are reclaimed. If you know that none of them uses these addresses, repeat the command with --skip-silent.",
	CauseDeclaredHostRefused:  "Correct that daemon's version, key or settings. Or stop it and its containers, and repeat the command a minute later.",
	CauseOverlap:              "For init, change --cidr or --exclude of every daemon. For a new block, run `ringlet block add CIDR --exclude CIDR`.",
	CauseRouteOverlap:         "If no other machine uses these addresses, repeat the command with --allow-routed.",
	CausePlanUnconfirmed:      "`ringlet check` names the hosts that do not answer, and the next step.",
	CausePlanChanged:          "Read the status again, and repeat the request if it still applies.",
	CausePlanUndecided:        "The first row of `ringlet ranges` names that owner.",
	CauseInvalidPlanChange:    "`ringlet block list`, `ringlet reservations` and `ringlet pool list` show the current plan.",
	CauseUnknownSandboxes:     "Recreate those containers. If they have no address of the cluster, repeat the command with --ignore-sandboxes.",
	CauseRecoveryUnfinished:   "Run `ringlet recover --inventory-command PROGRAM` until it succeeds.",
	CauseUnknownHost:          "`ringlet members` lists the names and identities.",
	CauseLastHost:             "To end the cluster, stop the daemon and run `ringlet reset`.",
	CauseImportIncomplete: "Run `ringlet import PATH` there, or `ringlet import --empty` on a host without containers. " +
		"`ringlet import --finish --force` skips this check, and lets their containers' addresses be handed out again.",
	CauseRestrictedScans: "Run those daemons with `--scan all` and the packaged privileges, and repeat their imports. " +
		"If their inputs list every running container, repeat this command with --ignore-sandboxes.",
	CauseUpgradeUnconfirmed: "`ringlet cluster-version raise --force` skips this check. " +
		"A host with an older daemon then loses its links, and serves only from its own space until it is upgraded.",

	CauseAddressOnInterface:  "see `ringlet check`",
	CausePortMapping:         "retry, or see `ringlet status` on that address's host",
	CauseOwnerSilent:         "retry once that host is reachable; `ringlet status` says whether it or its site is cut off",
	CauseSuspended:           "see `ringlet status`",
	CauseUnknownPool:         "`ringlet pool list` lists the pools",
	CausePoolUnfinished:      "repeat `ringlet pool add NAME CIDR` or `ringlet pool remove NAME`",
	CausePoolInUse:           "repeat the command once they are released, or restore the pool with `ringlet pool add NAME CIDR`",
	CauseUnknownSite:         "`ringlet status` lists the sites",
	CausePoolExhausted:       "release addresses, add a CIDR with `ringlet pool add NAME CIDR`, or see `ringlet pool list` for space on unreachable hosts",
	CauseNoDonor:             "release addresses, run `ringlet block add CIDR` if the block is full, or see `ringlet status` for space on unreachable hosts",
	CauseNoCluster:           "check that a --join seed of the cluster is reachable, or run `ringlet init` once to found a new cluster",
	CauseJoinOverlap:         "change the host's network, or run `ringlet reserve CIDR` for it on a member",
	CauseJoinRouteOverlap:    "change the host's network or, if no other machine uses the block's addresses, run `ringlet init --allow-routed` on this host",
	CauseImporting:           "run `ringlet import --finish` once every host has imported",
	CauseLeft:                "run `ringlet reset` to join again under a new identity",
	CauseVotersUnreached:     "start more hosts of the site or restore their links or, if you are certain that no disk is an old copy, run `ringlet confirm-state` on one host",
	CauseLeaveUnconfirmed:    "Keep the daemon running: it completes the leave by itself, and then exits.",
	CauseStateUnconfirmed:    "restore its connection to any member or, if you are certain that this disk is no old copy and no clone, run `ringlet confirm-state`",
	CauseVerificationPending: "retry shortly",
	CauseGrantPending:        "retry at once",
	CausePossibleClone:       "resume or stop that process, or run `ringlet confirm-state` if it is no copy of this host",
	CauseSiteChanged:         "to move the host, run `ringlet leave` in its old site first",
	CauseClusterChanged:      "correct it, or stop this host's containers and run `ringlet reset`",
	CausePeerOfOtherCluster:  "correct --join or --cluster-id, or run `ringlet reset` on the host that is in the wrong cluster",
	CauseOverlappingCluster:  "stop the containers of the newer cluster, and run `ringlet reset` on its hosts",
	CauseConflictingRecords:  "run `ringlet check`, stop any duplicate, then run `ringlet clear-conflicts` on this host",
	CauseVersionNotRaised:    "once every host is upgraded, run `ringlet cluster-version raise`",
	CauseHostAlive:           "to remove it, run `ringlet leave` on it",
	CauseVotersSilent:        "retry if they are overloaded, restore connectivity to that site, see `ringlet status` on a voter that has rebooted, or run `ringlet recover --inventory-command PROGRAM` if those voters are gone for good",
	CauseDomainFrozen:        "run `ringlet recover --inventory-command PROGRAM`",
	CauseDomainClosed:        "its space is locked until `ringlet recover --inventory-command PROGRAM` has succeeded",
	CauseVoterRebooted:       "start one of them, or run `ringlet recover --inventory-command PROGRAM` if all are gone for good",
	CauseAbsentAtRecovery:    "its stranded space returns with `ringlet recover --inventory-command PROGRAM`",
}
