package ownership

import "ringlet/internal/core/block"

// applyListedHolders keeps the host from allocating an address that an epoch lists as another
// member's unowned address. It must precede the adoption of that epoch's takeovers.
func (o *Ownership) applyListedHolders() {
	hostNames := map[block.Offset]string{}
	for _, newest := range o.state.Epochs() {
		for _, entry := range newest.ListUnowned() {
			if entry.Holder.Node == o.self.Node {
				continue
			}
			hostName := newest.FindMember(entry.Holder).Name
			for _, offset := range entry.Offsets {
				hostNames[offset] = hostName
			}
		}
	}
	o.local.SetListedHolders(hostNames)
}
