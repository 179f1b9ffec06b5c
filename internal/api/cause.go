package api

import "fmt"

// Cause says why an operator's command was refused. Package cli has the advice for each.
type Cause string

// The causes.
const (
	CauseNotJoined            Cause = "not_joined"
	CauseNoSeeds              Cause = "no_seeds"
	CauseFoundedWithoutImport Cause = "founded_without_import"
	CauseNoQuorum             Cause = "no_quorum"
	CauseScanIncomplete       Cause = "scan_incomplete"
	CauseAddressConfigured    Cause = "address_configured"
	CauseOverlap              Cause = "overlap"
	CauseRouteOverlap         Cause = "route_overlap"
	CausePlanUnconfirmed      Cause = "plan_unconfirmed"
	CausePlanUndecided        Cause = "plan_undecided"
	CauseInvalidPlanChange    Cause = "invalid_plan_change"
	CauseRecoveryUnfinished   Cause = "recovery_unfinished"
	CauseUnknownHost          Cause = "unknown_host"
	CauseLastHost             Cause = "last_host"
	CauseImportIncomplete     Cause = "import_incomplete"
	CauseRecoveryVersion      Cause = "recovery_version"
	CauseVersionTooLow        Cause = "version_too_low"
	CauseUpgradeUnconfirmed   Cause = "upgrade_unconfirmed"
)

// NewRefusal returns an Error with a cause and a formatted message.
func NewRefusal(code Code, cause Cause, format string, arguments ...any) *Error {
	return &Error{Code: code, Cause: cause, Message: fmt.Sprintf(format, arguments...)}
}
