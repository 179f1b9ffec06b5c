package ownership

import (
	"fmt"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// WithdrawalLifetime limits a Withdrawal whose correction is lost, or has overtaken it.
const WithdrawalLifetime = 90 * time.Second

// Withdrawal lists those of Holder's unowned addresses in one epoch that its next answer to a poll would omit.
type Withdrawal struct {
	Holder      hostid.ID      `cbor:"1,keyasint"`
	EpochNumber uint32         `cbor:"2,keyasint"`
	Offsets     []block.Offset `cbor:"3,keyasint,omitempty"`
}

// RecordWithdrawal replaces the holder's previous withdrawal.
func (o *Ownership) RecordWithdrawal(withdrawal *Withdrawal) error {
	if count := len(withdrawal.Offsets); count > epoch.MaxUnownedCount {
		return fmt.Errorf("ownership: a withdrawal has %d offsets; the limit is %d", count, epoch.MaxUnownedCount)
	}
	if !o.isStarted {
		return nil
	}
	o.withdrawals[withdrawal.Holder] = withdrawal
	o.applyListedHolders()
	o.environment.AfterFunc(WithdrawalLifetime, func() {
		if o.withdrawals[withdrawal.Holder] == withdrawal {
			delete(o.withdrawals, withdrawal.Holder)
			o.applyListedHolders()
		}
	})
	return nil
}

// applyListedHolders keeps the host from allocating an address that an epoch lists as another
// member's unowned address, unless that member has withdrawn it. It must precede the adoption of that epoch's takeovers.
func (o *Ownership) applyListedHolders() {
	hostNames := map[block.Offset]string{}
	for _, newest := range o.state.Epochs() {
		for _, entry := range newest.ListUnowned() {
			if entry.Holder.Node == o.self.Node {
				continue
			}
			hostName := newest.FindMember(entry.Holder).Name
			var withdrawn block.Set
			if withdrawal := o.withdrawals[entry.Holder]; withdrawal != nil && withdrawal.EpochNumber == newest.Number {
				withdrawn.AddMany(withdrawal.Offsets)
			}
			for _, offset := range entry.Offsets {
				if !withdrawn.Contains(offset) {
					hostNames[offset] = hostName
				}
			}
		}
	}
	o.local.SetListedHolders(hostNames)
}
