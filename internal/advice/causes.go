package advice

// Cause identifies a situation in which the operator has a next step.
type Cause string

// Causes for which an operator's command is refused. The API returns the value in the
// field "cause", and package cli prints the next step on a line of its own.
const (
	CauseNotJoined            Cause = "not_joined"
	CauseNoFoundingToken      Cause = "no_founding_token"
	CauseNoSeeds              Cause = "no_seeds"
	CauseFoundedWithoutImport Cause = "founded_without_import"
	CauseNoQuorum             Cause = "no_quorum"
	CauseScanIncomplete       Cause = "scan_incomplete"
	CauseAddressConfigured    Cause = "address_configured"
	CauseSuccessorSilent      Cause = "successor_silent"
	CauseJoinerSilent         Cause = "joiner_silent"
	CauseHostsSilent          Cause = "hosts_silent"
	CauseDeclaredHostRefused  Cause = "declared_host_refused"
	CauseOverlap              Cause = "overlap"
	CauseRouteOverlap         Cause = "route_overlap"
	CausePlanUnconfirmed      Cause = "plan_unconfirmed"
	CausePlanChanged          Cause = "plan_changed"
	CausePlanUndecided        Cause = "plan_undecided"
	CauseInvalidPlanChange    Cause = "invalid_plan_change"
	CauseUnknownSandboxes     Cause = "unknown_sandboxes"
	CauseRecoveryUnfinished   Cause = "recovery_unfinished"
	CauseUnknownHost          Cause = "unknown_host"
	CauseLastHost             Cause = "last_host"
	CauseImportIncomplete     Cause = "import_incomplete"
	CauseRestrictedScans      Cause = "restricted_scans"
	CauseUpgradeUnconfirmed   Cause = "upgrade_unconfirmed"
)

// Causes of a failed allocation or start, and of a status explanation. Their readers, such as
// a container runtime or a log, get only text, so the next step ends the message.
const (
	CauseAddressOnInterface  Cause = "address_on_interface"
	CausePortMapping         Cause = "port_mapping"
	CauseOwnerSilent         Cause = "owner_silent"
	CauseSuspended           Cause = "suspended"
	CauseUnknownPool         Cause = "unknown_pool"
	CausePoolUnfinished      Cause = "pool_unfinished"
	CausePoolInUse           Cause = "pool_in_use"
	CauseUnknownSite         Cause = "unknown_site"
	CausePoolExhausted       Cause = "pool_exhausted"
	CauseGrantPending        Cause = "grant_pending"
	CauseNoDonor             Cause = "no_donor"
	CauseNoCluster           Cause = "no_cluster"
	CauseJoinOverlap         Cause = "join_overlap"
	CauseJoinRouteOverlap    Cause = "join_route_overlap"
	CauseImporting           Cause = "importing"
	CauseLeft                Cause = "left"
	CauseVotersUnreached     Cause = "voters_unreached"
	CauseLeaveUnconfirmed    Cause = "leave_unconfirmed"
	CauseStateUnconfirmed    Cause = "state_unconfirmed"
	CauseVerificationPending Cause = "verification_pending"
	CausePossibleClone       Cause = "possible_clone"
	CauseSiteChanged         Cause = "site_changed"
	CauseClusterChanged      Cause = "cluster_changed"
	CausePeerOfOtherCluster  Cause = "peer_of_other_cluster"
	CauseOverlappingCluster  Cause = "overlapping_cluster"
	CauseConflictingRecords  Cause = "conflicting_records"
	CauseVersionNotRaised    Cause = "version_not_raised"
	CauseHostAlive           Cause = "host_alive"
	CauseVotersSilent        Cause = "voters_silent"
	CauseDomainFrozen        Cause = "domain_frozen"
	CauseDomainClosed        Cause = "domain_closed"
	CauseVoterRebooted       Cause = "voter_rebooted"
	CauseAbsentAtRecovery    Cause = "absent_at_recovery"
)
