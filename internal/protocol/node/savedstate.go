package node

import (
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

// replayFunc calls visit for each entry of a log.
type replayFunc = func(visit func(kind env.EntryKind, payload []byte) error) error

// readSavedReplica returns a nil replica after an error, and for a log without a cluster.
func readSavedReplica(replay replayFunc) (hostid.Node, *replica.Replica, error) {
	var stored storedNode
	var state *replica.Replica
	err := replay(func(kind env.EntryKind, payload []byte) error {
		if kind == entryNode {
			return codec.Decode(payload, &stored)
		}
		if kind&env.ComponentMask != env.ReplicaEntries {
			return nil
		}
		if state == nil {
			var genesis replica.Genesis // It is the replica's first entry.
			if err := codec.Decode(payload, &genesis); err != nil {
				return err
			}
			state = replica.New(genesis.Block, nil)
		}
		return state.Restore(kind, payload)
	})
	if err != nil {
		return stored.Node, nil, err
	}
	return stored.Node, state, nil
}

// HasSavedCluster reports whether a log has a genesis.
func HasSavedCluster(replay replayFunc) bool {
	_, state, _ := readSavedReplica(replay)
	return state != nil
}

// HasSavedIdentityEnded reports whether the log later shows that the cluster has ended the identity in the log earlier.
// An unreadable log shows nothing.
func HasSavedIdentityEnded(earlier, later replayFunc) bool {
	self, earlierState, _ := readSavedReplica(earlier)
	_, state, _ := readSavedReplica(later)
	if earlierState == nil || state == nil || earlierState.Genesis().Cluster != state.Genesis().Cluster {
		return false
	}
	hasEnded := false
	for _, listing := range slices.Concat(earlierState.AllEpochs(), state.AllEpochs()) {
		newest, isRecovered := state.Epoch(listing.Domain), state.IsClosed(listing.Domain) && !state.HasUnreleasedClosure()
		for _, member := range listing.ListNodeMembers(self) {
			if hasEnded = isRecovered || (newest != nil && newest.IsFencedOrRetired(member.ID) && newest.Number >= listing.Number); !hasEnded {
				return false
			}
		}
	}
	return hasEnded
}

// IsSavedNodeAVoter reports whether the node in a log is a voter in a cluster with other members.
func IsSavedNodeAVoter(replay replayFunc) (bool, error) {
	self, state, err := readSavedReplica(replay)
	if state == nil {
		return false, err
	}
	isVoter, hasOtherMember := false, false
	for _, newest := range state.Epochs() {
		isVoter = isVoter || newest.Voters.Contains(self)
		for _, member := range newest.Members {
			hasOtherMember = hasOtherMember || member.ID.Node != self
		}
	}
	return isVoter && hasOtherMember, nil
}
