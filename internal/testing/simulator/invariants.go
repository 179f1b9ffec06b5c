package simulator

import (
	"fmt"

	"ringlet/internal/core/epoch"
)

// checkReplica checks the ring and its checkpoints, if it or the newest of them has changed.
func (h *Host) checkReplica() {
	c, local := h.cluster, h.Node.Replica.Ring()
	checkpoint := h.Node.Replica.History().GetNewestCheckpoint()
	hash := local.Digest() + 2*checkpoint.ID + checkpoint.CoveredEnd()
	if c.Options.IsLarge || h.checkedReplicaHash == hash {
		return
	}
	h.checkedReplicaHash = hash
	if err := local.CheckInvariants(); err != nil {
		c.ReportViolation(Agreement, "%s: %v", h, err)
	}
	if err := c.history.waves.CheckReplica(h.Node.Replica); err != nil {
		c.ReportViolation(Causality, "%s: %v", h, err)
	}
}

// checkSuccession returns an error unless next can follow previous, an earlier epoch of its domain.
func checkSuccession(previous, next *epoch.Epoch) error {
	if next.Number <= previous.Number || next.Generation <= previous.Generation || len(next.Voters) == 0 {
		return fmt.Errorf("the number and the generation must rise from %d and %d, and voters must remain", previous.Number, previous.Generation)
	}
	for _, earlier := range previous.Members {
		later, before := next.FindMember(earlier.ID), previous.GetInterval(earlier)
		switch {
		case later == nil && earlier.State != epoch.Fenced && next.Number == previous.Number+1:
			return fmt.Errorf("%s is retired without having been fenced", earlier.ID)
		case later == nil:
		case earlier.State == epoch.Fenced && later.State != epoch.Fenced:
			return fmt.Errorf("%s is no longer fenced", earlier.ID)
		case next.GetInterval(later).LastAnswered < before.LastAnswered || next.GetInterval(later).LastEligible < before.LastEligible:
			return fmt.Errorf("the interval of %s has moved back", earlier.ID)
		}
	}
	for _, later := range next.Members {
		if previous.IsRetired(later.ID) {
			return fmt.Errorf("%s has returned from retirement", later.ID)
		}
	}
	return nil
}
