package replica

import (
	"errors"
	"fmt"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
)

// ClusterID is random and never zero.
type ClusterID uint64

// String returns the ID as 16 hexadecimal digits.
func (id ClusterID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Genesis is the immutable part of the first state that init decides.
type Genesis struct {
	Cluster ClusterID   `cbor:"1,keyasint"`
	Block   block.Block `cbor:"2,keyasint"`
	// NeedsImport restricts all hosts to claims until ImportComplete is set.
	NeedsImport bool `cbor:"3,keyasint,omitempty"`
	// PlanDomain decides the address plan. It is 0 in a cluster that was founded at Version1.
	PlanDomain hostid.Domain `cbor:"4,keyasint,omitempty"`
	// IsUnrouted is the block.Entry.IsUnrouted of Block.
	IsUnrouted bool `cbor:"5,keyasint,omitempty"`
	// Extensions holds the fields of later releases.
	Extensions codec.Extensions `cbor:"-"`
}

// plainGenesis has the default encoding.
type plainGenesis Genesis

// MarshalCBOR implements cbor.Marshaler.
func (g *Genesis) MarshalCBOR() ([]byte, error) {
	return codec.EncodeExtensible((*plainGenesis)(g), g.Extensions)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (g *Genesis) UnmarshalCBOR(data []byte) (err error) {
	g.Extensions, err = codec.DecodeExtensible(data, (*plainGenesis)(g))
	return err
}

// CheckGenesis returns an error if the host cannot belong to the cluster of genesis.
func (r *Replica) CheckGenesis(genesis *Genesis) error {
	switch {
	case genesis == nil || genesis.Cluster == 0:
		return errors.New("the genesis has no cluster ID")
	case r.genesis != nil && r.genesis.Cluster != genesis.Cluster:
		return fmt.Errorf("this host belongs to cluster %s, not to cluster %s", r.genesis.Cluster, genesis.Cluster)
	case !r.Block().Equal(genesis.Block):
		return fmt.Errorf("this host is configured with [%s], but cluster %s has [%s]; correct --cidr, --gateway and --exclude",
			r.Block(), genesis.Cluster, genesis.Block)
	}
	return nil
}

// StoreGenesis makes the host a part of the cluster, durably. It raises the version to MinPeerVersion,
// because a peer that runs commit 4c224661 may have a lower one.
func (r *Replica) StoreGenesis(genesis *Genesis, source env.LinkID) error {
	if err := r.CheckGenesis(genesis); err != nil || r.genesis != nil {
		return err
	}
	r.setGenesis(genesis)
	r.log.AppendDurable(entryGenesis, codec.Encode(genesis))
	r.flags = MinPeerVersion.Flags()
	r.log.AppendDurable(entryFlags, codec.Encode(r.flags))
	r.notifyObservers(Change{Source: source, Genesis: genesis})
	return nil
}

func (r *Replica) setGenesis(genesis *Genesis) {
	r.genesis, r.plan = genesis, block.NewPlan(r.Block())
	r.plan.Domain, r.plan.Entries[0].IsUnrouted = genesis.PlanDomain, genesis.IsUnrouted
}
