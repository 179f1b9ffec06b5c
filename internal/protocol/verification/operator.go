package verification

import "time"

// An operator's confirmation or inventory proves a replica current, as the answers of a majority do. It spreads with the witnesses'
// causal answers. It expires after MaxDowntime, because those hosts may have been cut off since.

// ConfirmByOperator is Confirm for `ringlet confirm-state`.
func (v *Verifier) ConfirmByOperator() {
	v.extendOperatorValidity(MaxDowntime)
	v.Confirm()
}

// RecordCompleteInventory tells that the replica includes those of all machines that the inventory of `ringlet recover` lists.
func (v *Verifier) RecordCompleteInventory() {
	v.extendOperatorValidity(MaxDowntime)
	v.updatePhase()
}

func (v *Verifier) extendOperatorValidity(validity time.Duration) {
	if validity > v.getOperatorValidity() {
		v.operatorValidityEnd = v.environment.Now() + min(validity, MaxDowntime)
	}
}

func (v *Verifier) getOperatorValidity() time.Duration {
	if v.operatorValidityEnd == 0 {
		return 0
	}
	return max(0, v.operatorValidityEnd-v.environment.Now())
}
