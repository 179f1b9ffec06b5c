package refill

import (
	"cmp"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill/transfer"
)

// callLifetime is how long a reply can be matched with its request. Gossip
// delivers the records of a later one.
const callLifetime = 6 * time.Second

// callTable matches replies with requests. A request can have several replies.
type callTable struct {
	host *transfer.Host
	// calls have consecutive IDs, from firstID.
	calls   []call
	firstID uint32
}

type call struct {
	node      hostid.Node
	expiresAt time.Duration
	handle    func(result) error
}

func newCallTable(host *transfer.Host) *callTable {
	return &callTable{host: host, firstID: host.Random.Uint32()}
}

// registerCall returns the ID of a new request to node, or with node 0 to any host.
func (t *callTable) registerCall(node hostid.Node, handle func(result) error) uint32 {
	now := t.host.Now()
	for len(t.calls) > 0 && t.calls[0].expiresAt <= now {
		t.calls[0], t.calls, t.firstID = call{}, t.calls[1:], t.firstID+1
	}
	t.calls = append(t.calls, call{node, now + callLifetime, handle})
	return t.firstID + uint32(len(t.calls)) - 1
}

// sendOrder floods sent if node is 0.
func (t *callTable) sendOrder(node hostid.Node, sent order, handle func(result) error) {
	sent.ID = t.registerCall(node, handle)
	kind, body := encodeOrder(t.host, sent)
	if node == 0 {
		t.host.Network.Broadcast(messaging.Fleet, kind, body)
	} else {
		t.host.Network.Send(node, kind, body)
	}
}

func (t *callTable) handleResult(from hostid.Node, received result) error {
	if index := received.ID - t.firstID; index < uint32(len(t.calls)) && cmp.Or(t.calls[index].node, from) == from {
		return t.calls[index].handle(received)
	}
	return nil
}
