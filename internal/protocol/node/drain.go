package node

import "ringlet/internal/protocol/membership"

// SetDrained starts or cancels a drain on behalf of source, unless a higher source has drained the host.
func (n *Node) SetDrained(isDrained bool, source membership.DrainSource) {
	if source < n.Membership.GetDrainSource() {
		return
	}
	if !isDrained {
		source = membership.NotDrained
	}
	n.Membership.SetDrainSource(source)
	n.applyDrain()
}

func (n *Node) applyDrain() {
	n.Refill.SetRetiring(n.Membership.GetDrainSource() != membership.NotDrained)
}
