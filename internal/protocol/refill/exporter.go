package refill

import "ringlet/internal/protocol/refill/transfer"

// exporter fills the orders of other sites. It collects the addresses on its own
// host, so that they share quorum writes and no donor has to dial a voter.
type exporter struct {
	host   *transfer.Host
	sender *transfer.Sender
	local  *donor
	match  func(order, func(result)) (rest order, exportCount int)
}

func (e *exporter) fillOrder(received order, reply func(result)) {
	rest := received
	if e.sender.CanGiveTo(received.Recipient) && e.sender.CanTrade() {
		spare := e.local.buildInventory().Spare
		rest = e.fillFromOwnHost(rest, max(spare[rest.MinClass], min(spare[0], rest.RequiredCount)), reply)
		rest.Recipient, _ = e.host.Owner.DescribeSelf()
		if rest.Count > 0 {
			rest, _ = e.match(rest, func(answer result) { e.exportGrant(received, answer, reply) })
		}
		if rest.Recipient = received.Recipient; rest.UrgentCount > 0 {
			rest = e.fillFromOwnHost(rest, min(rest.UrgentCount, e.local.buildInventory().AvailableCount), reply)
		}
	}
	reply(result{SettledCount: rest.Count})
}

// fillFromOwnHost gives up to count addresses, and returns the rest of requested.
func (e *exporter) fillFromOwnHost(requested order, count int, reply func(result)) order {
	part, rest := requested.splitAtCount(count)
	if part.Count > 0 {
		e.local.fillOrder(part, addressFilter{}, reply)
	}
	return rest
}

func (e *exporter) exportGrant(received order, answer result, reply func(result)) {
	if answer.Grant.IsEmpty() || e.sender.AdoptGrant(answer.Grant) != nil {
		reply(result{SettledCount: answer.SettledCount})
		return
	}
	e.local.transferOffsets(answer.Grant.CollectOffsets(), received.Recipient, answer.SettledCount, reply)
}
