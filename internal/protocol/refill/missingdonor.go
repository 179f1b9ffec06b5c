package refill

import (
	"ringlet/internal/advice"
	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/protocol/refill/transfer"
)

// explainMissingDonor says that no host has granted an address, and names any rule that may have kept one from it.
func explainMissingDonor(host *transfer.Host, pool string) string {
	const fact = "no reachable host has granted one"
	if host.State.HasUnreleasedClosure() {
		return advice.CauseDomainClosed.Explainf("%s: a lost site has been closed", fact)
	}
	for _, peer := range host.Network.Neighbors() {
		for _, newest := range host.State.Epochs() {
			for _, member := range newest.ListNodeMembers(peer.Node) {
				if member.State == epoch.Suspended && host.State.Ring().CountOwned(member.ID) > 0 {
					return advice.CauseSuspended.Explainf("%s: its peer %q is suspended, and gives none until a majority of its site's voters has admitted it again", fact, peer.Name)
				}
			}
		}
	}
	if pool != block.DefaultPool {
		return advice.CausePoolExhausted.Explainf(fact)
	}
	return advice.CauseNoDonor.Explainf(fact)
}
