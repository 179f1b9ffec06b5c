package replica

import "errors"

// IsPartial reports whether the host has fetched a genesis, and has not
// included a whole replica since. Every record of a partial replica is valid, but the absence of one proves nothing.
func (r *Replica) IsPartial() bool { return r.isPartial && r.Genesis() != nil }

// SetPartial sets the mark that IsPartial reads. Package node logs it.
func (r *Replica) SetPartial(isPartial bool) { r.isPartial = isPartial }

// CheckWhole refuses an operation that needs every member or every owner while the replica is partial.
func (r *Replica) CheckWhole() error {
	if r.IsPartial() {
		return errors.New("the host has just joined, and is still fetching the cluster's state; retry shortly, or use another host")
	}
	return nil
}
