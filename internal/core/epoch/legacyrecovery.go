package epoch

import (
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

// Before cluster version 3, `ringlet recover` gave a lost domain new voters. Stored
// epochs may hold these two fields of that protocol, which every later epoch inherits.

// Recovery identifies the epoch that gave the domain new voters.
type Recovery struct {
	Number uint32       `cbor:"1,keyasint"`
	Ballot paxos.Ballot `cbor:"2,keyasint"`
}

// Absence lists the hosts that did not answer a Recovery. One of them may hold the
// only copy of a destroyed host's transfer, so that host's space waits for a closure.
type Absence struct {
	Since uint32        `cbor:"1,keyasint"`
	Nodes []hostid.Node `cbor:"2,keyasint"`
}

// AwaitsAbsentHosts reports whether a recovery of the domain still lacks the ring of some host.
func (e *Epoch) AwaitsAbsentHosts() bool { return len(e.Absence.Nodes) > 0 }

// IsTakeoverDeferred reports whether the ranges of owner wait for absent hosts. An
// identity that joined after the recovery has made every transfer under the new voters.
func (e *Epoch) IsTakeoverDeferred(owner hostid.ID) bool {
	return e.AwaitsAbsentHosts() && (owner.IsPool() || owner.Epoch < e.Recovery.Number)
}
