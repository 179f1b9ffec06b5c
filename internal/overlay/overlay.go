// Package overlay keeps a bounded set of links, gossips the replica over them,
// and routes messages.
package overlay

import (
	"ringlet/internal/env"
	"ringlet/internal/messaging"
	"ringlet/internal/replica"
)

// Overlay implements messaging.Network and env.LinkHandler.
type Overlay struct {
	messaging.Network
	env.LinkHandler
}

// New subscribes to state and returns an overlay that is idle until Start.
func New(environment *env.Environment, transport env.Transport, state *replica.Replica, seeds []string) *Overlay {
	panic("not implemented")
}

// Start begins to dial, as self.
func (o *Overlay) Start(self messaging.Peer) {}
