package gossip

import (
	"ringlet/internal/core/block"
	"ringlet/internal/core/compact"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/protocol/overlay/ringdiff"
)

// Summary describes the sender's whole replica. The receiver pulls what it lacks.
type Summary struct {
	Cluster replica.ClusterID `cbor:"1,keyasint,omitempty"`
	Flags   replica.Flags     `cbor:"2,keyasint,omitempty"`
	// Epochs omits those that an earlier summary on the link has named.
	Epochs link.EpochNumbers `cbor:"3,keyasint,omitempty"`
	Digest uint64            `cbor:"4,keyasint,omitempty"`
	// IsLazy means that no pushes follow, and that the tree is expected to deliver the same state.
	IsLazy bool `cbor:"5,keyasint,omitempty"`
	// Head is the sender's newest wave, and End the index of its History. Key 9 is taken by cluster version 4.
	Head replica.WaveID `cbor:"10,keyasint,omitempty"`
	End  uint64         `cbor:"11,keyasint,omitempty"`
	// IsIdle means that the sender has had no wave for its idle timeout. A receiver that has a later wave replies with a summary.
	IsIdle bool `cbor:"20,keyasint,omitempty"`
	// OffersWaves means that the receiver may make the sender its backup parent. In a busy fleet
	// it may not, because the pulls of a whole subtree would add to the load.
	OffersWaves bool `cbor:"21,keyasint,omitempty"`
}

// EpochUpdate is an encoded epoch.Delta or epoch.Epoch. The header lets a
// receiver skip a duplicate without decoding Body.
type EpochUpdate struct {
	Domain  hostid.Domain `cbor:"1,keyasint"`
	Number  uint32        `cbor:"2,keyasint"`
	IsDelta bool          `cbor:"3,keyasint,omitempty"`
	Body    []byte        `cbor:"4,keyasint"`
}

// Push holds changes of the sender since its previous push or summary, or a wave.
type Push struct {
	Epochs []EpochUpdate `cbor:"1,keyasint,omitempty"`
	compact.Update
	// End, unless 0, is the index of the sender's History up to which the link has now described its ring.
	End  uint64      `cbor:"5,keyasint,omitempty"`
	Wave *waveHeader `cbor:"6,keyasint,omitempty"`
	// IsSaturated, with End, means that the sender's machine is saturated.
	IsSaturated bool `cbor:"20,keyasint,omitempty"`
}

// waveHeader has the fields of a replica.Wave beside its records.
type waveHeader struct {
	_          struct{} `cbor:",toarray"`
	Base, ID   replica.WaveID
	CoveredEnd uint64
}

// Query asks for epochs, or is one step of a pull. A link has at most one unanswered query of each sort per direction.
type Query struct {
	// NeedsEpochs asks for the genesis and for every epoch newer than Epochs. With IsCatchUp,
	// Epochs names the member tables to which the answer's Page may refer.
	NeedsEpochs bool                   `cbor:"1,keyasint,omitempty"`
	Epochs      link.EpochNumbers      `cbor:"2,keyasint,omitempty"`
	Ring        []ringdiff.Fingerprint `cbor:"3,keyasint,omitempty"`
	// IsCatchUp replaces Ring. The sender includes the waves Bases, and the receiver's ring at the index IncludedEnd. It asks
	// for the records from offset First on that it may lack. Head is that of the first page's answer.
	IsCatchUp   bool             `cbor:"10,keyasint,omitempty"`
	Bases       []replica.WaveID `cbor:"8,keyasint,omitempty"`
	IncludedEnd uint64           `cbor:"11,keyasint,omitempty"`
	Head        replica.WaveID   `cbor:"9,keyasint,omitempty"`
	First       block.Offset     `cbor:"5,keyasint,omitempty"`
	// Site, with NeedsEpochs, is that of a new host, which accepts an answer with only the tables of that site.
	Site string `cbor:"20,keyasint,omitempty"`
	// Only a daemon at cluster version 4 sends Vector instead of Bases, and IsAudit. Key 6 is also taken by it.
	Vector  *compact.Update `cbor:"4,keyasint,omitempty"`
	IsAudit bool            `cbor:"7,keyasint,omitempty"`
}

// Answer is the reply to a query. It has a Genesis exactly if the query had NeedsEpochs.
type Answer struct {
	Genesis *replica.Genesis `cbor:"1,keyasint,omitempty"`
	Epochs  []EpochUpdate    `cbor:"2,keyasint,omitempty"`
	Ring    ringdiff.Answer  `cbor:"3,keyasint"`
	// SiteFlags is set exactly if Epochs has only the tables of the query's Site. It holds the cluster flags.
	SiteFlags replica.Flags `cbor:"20,keyasint,omitempty"`
	// Page replaces Ring.Records if a catch-up has named Epochs.
	Page compact.Update `cbor:"12,keyasint,omitzero"`
	// Next is the First of the next query, or 0.
	Next block.Offset `cbor:"5,keyasint,omitempty"`
	// LacksBase means that the peer can use neither Bases nor IncludedEnd.
	LacksBase bool `cbor:"9,keyasint,omitempty"`
	// Head, unless 0, is a wave that includes the page's records outside Uncovered. The last page has its Lineage.
	Head      replica.WaveID     `cbor:"8,keyasint,omitempty"`
	Uncovered []block.Span       `cbor:"11,keyasint,omitempty"`
	Lineage   []replica.WaveLink `cbor:"13,keyasint,omitempty"`
	// LacksTable means that the peer cannot decode the query's Vector. IsAudit is that of the query.
	LacksTable bool `cbor:"6,keyasint,omitempty"`
	IsAudit    bool `cbor:"7,keyasint,omitempty"`
}
