package claims

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// minRefusalCount is how many of its latest refusals an owner keeps at least.
const minRefusalCount = 4 * maxBatchSize

// claimKey is equal for all copies and repetitions of one claim.
type claimKey struct {
	claimant   hostid.Node
	offset     block.Offset
	enqueuedAt time.Duration
}

// refusal is the answer that a container holds an address.
type refusal struct {
	containerID   string
	requestSentAt time.Duration
}

// refusalTable makes a refusal final. Copies of a claim take different paths, so one can arrive
// after the claim has ended and the address is released. A grant would take it from its host.
type refusalTable struct{ current, previous map[claimKey]refusal }

func (t *refusalTable) addRefusal(key claimKey, added refusal) {
	if key.enqueuedAt == 0 {
		return
	}
	if t.current == nil || len(t.current) == minRefusalCount {
		t.previous, t.current = t.current, map[claimKey]refusal{}
	}
	t.current[key] = added
}

func (t *refusalTable) findRefusal(key claimKey) (earlier refusal, found bool) {
	if earlier, found = t.current[key]; !found {
		earlier, found = t.previous[key]
	}
	return earlier, found
}

// repeatRefusals answers the claims of request that the host has refused before, because that
// reply may be lost. It returns the others.
func (o *owner) repeatRefusals(from hostid.Node, request *claimRequest) *claimRequest {
	remaining, held := *request, map[time.Duration][]addressHolder{}
	remaining.Addresses, remaining.EnqueuedAt = nil, nil
	for index, address := range request.Addresses {
		if earlier, found := o.refusals.findRefusal(request.getKey(index)); found {
			held[earlier.requestSentAt] = append(held[earlier.requestSentAt], addressHolder{Offset: address.Offset, ContainerID: earlier.containerID})
		} else {
			remaining.Addresses, remaining.EnqueuedAt = append(remaining.Addresses, address), append(remaining.EnqueuedAt, request.EnqueuedAt[index])
		}
	}
	for _, sentAt := range slices.Sorted(maps.Keys(held)) {
		o.host.Network.Send(from, messaging.KindClaimReply, claimReply{Held: held[sentAt], RequestSentAt: sentAt})
	}
	return &remaining
}
