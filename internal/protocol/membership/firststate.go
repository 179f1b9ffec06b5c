package membership

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

const (
	// maxFirstStateBytes keeps the first state within one message. Waiting hosts
	// that do not fit join by admission.
	maxFirstStateBytes = messaging.MaxPayloadBytes * 2 / 3
	// founderFixedBytes bounds the encoding of a founder's row and range, without its text fields.
	founderFixedBytes = 80
)

// firstState is the value that init decides.
type firstState struct {
	Genesis *replica.Genesis `cbor:"1,keyasint"`
	Epochs  []*epoch.Epoch   `cbor:"2,keyasint"`
}

// createFirstState founds one domain for each site of peers and divides the block among them.
func (m *Membership) createFirstState(options InitOptions, peers []messaging.Peer) firstState {
	domains := make(map[string]hostid.Domain)
	founders := make(map[string][]*epoch.Member)
	var ids []hostid.ID
	byteCount := 0
	for _, peer := range peers {
		byteCount += founderFixedBytes + len(peer.Name) + len(peer.Endpoint) + len(peer.MachineID) + len(peer.Site)
		if byteCount > maxFirstStateBytes || domains[peer.Site] == 0 && len(domains) == replica.MaxDomainCount {
			break
		}
		for domains[peer.Site] == 0 {
			if id := m.drawDomainID(); !slices.Contains(slices.Collect(maps.Values(domains)), id) {
				domains[peer.Site] = id
			}
		}
		id := hostid.ID{Domain: domains[peer.Site], Epoch: epoch.FounderEpoch, Node: peer.Node}
		founders[peer.Site], ids = append(founders[peer.Site], describePeer(peer, id)), append(ids, id)
	}
	state := firstState{Genesis: &replica.Genesis{
		Cluster: replica.ClusterID(1 + m.environment.Random.Uint64N(math.MaxUint64)),
		Block:   m.replica.Block(), NeedsImport: options.NeedsImport,
	}}
	for _, site := range slices.Sorted(maps.Keys(domains)) {
		state.Epochs = append(state.Epochs, epoch.NewFirst(domains[site], site, founders[site], ids))
	}
	epoch.DivideBlock(m.replica.Block(), state.Epochs)
	return state
}

func (m *Membership) decodeFirstState(value []byte) (firstState, error) {
	var state firstState
	err := codec.Decode(value, &state)
	err = cmp.Or(err, m.replica.CheckGenesis(state.Genesis))
	if len(state.Epochs) == 0 {
		err = cmp.Or(err, errors.New("the first state has no domain"))
	}
	for _, first := range state.Epochs {
		err = cmp.Or(err, first.Validate(m.replica.Block().Size()))
	}
	return state, err
}

// storeFirstState stores a decided value. It changes nothing if the replica
// already has it, and fails if the host belongs to another cluster.
func (m *Membership) storeFirstState(value []byte) error {
	state, err := m.decodeFirstState(value)
	if err != nil {
		return err
	}
	err = m.replica.StoreGenesis(state.Genesis, replica.Local)
	for _, first := range state.Epochs {
		err = cmp.Or(err, m.storeDecidedEpoch(first))
	}
	return err
}
