package node

import (
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/replica"
)

// IsSavedNodeAVoter reports whether the node in a log is a voter in a cluster with other members. It needs no configuration.
func IsSavedNodeAVoter(replay func(visit func(kind env.EntryKind, payload []byte) error) error) (bool, error) {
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
	if err != nil || state == nil {
		return false, err
	}
	isVoter, hasOtherMember := false, false
	for _, newest := range state.Epochs() {
		isVoter = isVoter || newest.Voters.Contains(stored.Node)
		hasOtherMember = hasOtherMember || slices.ContainsFunc(newest.Members, func(member *epoch.Member) bool { return member.ID.Node != stored.Node })
	}
	return isVoter && hasOtherMember, nil
}
