package bootstrap

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/hubs"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

const (
	// maxFirstStateBytes keeps the first state within one message. Waiting hosts
	// that do not fit join by admission.
	maxFirstStateBytes = messaging.MaxPayloadBytes * 7 / 8
	// founderFixedBytes bounds the encoding of a founder's row and range, without its text fields.
	founderFixedBytes = 60
	// siteFixedBytes bounds the encoding of a first epoch, without its site's name, its rows and its ranges.
	siteFixedBytes = 256
)

// firstState is the value that init decides.
type firstState struct {
	Genesis *replica.Genesis `cbor:"1,keyasint"`
	Epochs  []*epoch.Epoch   `cbor:"2,keyasint"`
	// Version is the first cluster version. It is zero in a value that the first release has logged.
	Version replica.Version `cbor:"3,keyasint,omitempty"`
}

// createFirstState founds one domain for each site of peers and divides the block among them.
func (f *Founder) createFirstState(options InitOptions, peers []messaging.Peer) firstState {
	domains := make(map[string]hostid.Domain)
	founders := make(map[string][]*epoch.Member)
	var ids []hostid.ID
	byteCount := 0
	for _, peer := range peers {
		byteCount += founderFixedBytes + len(peer.Name) + len(peer.Endpoint) + len(peer.MachineID)
		if domains[peer.Site] == 0 {
			byteCount += siteFixedBytes + len(peer.Site)
		}
		exceedsDomainLimit := domains[peer.Site] == 0 && len(domains) == replica.MaxSiteCount
		if byteCount > maxFirstStateBytes || exceedsDomainLimit {
			break
		}
		for domains[peer.Site] == 0 {
			if id := hostid.DrawDomain(f.environment.Random); !slices.Contains(slices.Collect(maps.Values(domains)), id) {
				domains[peer.Site] = id
			}
		}
		id := hostid.ID{Domain: domains[peer.Site], Epoch: epoch.FounderEpoch, Node: peer.Node}
		founders[peer.Site], ids = append(founders[peer.Site], describeFounder(peer, id)), append(ids, id)
	}
	state := firstState{Genesis: &replica.Genesis{
		Cluster: replica.ClusterID(1 + f.environment.Random.Uint64N(math.MaxUint64)),
		Block:   f.replica.Block(), NeedsImport: options.NeedsImport,
	}, Version: cmp.Or(f.config.Version, replica.MaxVersion)}
	for _, peer := range peers {
		state.Version = min(state.Version, peer.MaxVersion)
	}
	state.Genesis.IsUnrouted = options.Tolerated == 0
	for _, site := range slices.Sorted(maps.Keys(domains)) {
		state.Epochs = append(state.Epochs, epoch.NewFirst(domains[site], site, founders[site], nil))
	}
	layout := hubs.ComputeLayout(state.Epochs)
	for _, first := range state.Epochs {
		first.Voters = first.Voters.PadToMinimum(layout.ListLenders(first.Site, state.Epochs)).PadToMinimum(ids)
	}
	largest := slices.MaxFunc(state.Epochs, func(left, right *epoch.Epoch) int { return len(left.Members) - len(right.Members) })
	state.Genesis.PlanDomain = largest.Domain
	epoch.DivideBlock(f.replica.Block(), state.Epochs)
	return state
}

func (f *Founder) decodeFirstState(value []byte) (firstState, error) {
	var state firstState
	err := codec.Decode(value, &state)
	err = cmp.Or(err, f.replica.CheckGenesis(state.Genesis))
	if len(state.Epochs) == 0 {
		err = cmp.Or(err, errors.New("the first state has no domain"))
	}
	if state.Version > replica.MaxVersion {
		err = cmp.Or(err, fmt.Errorf("cluster version %d exceeds the supported version %d", state.Version, replica.MaxVersion))
	}
	for _, first := range state.Epochs {
		err = cmp.Or(err, first.Validate(f.replica.Block().Size()))
	}
	return state, err
}

// storeFirstState stores a decided value. It changes nothing if the replica
// already has it, and fails if the host belongs to another cluster.
func (f *Founder) storeFirstState(value []byte) error {
	state, err := f.decodeFirstState(value)
	if err != nil {
		return err
	}
	err = f.replica.StoreGenesis(state.Genesis, replica.Local)
	if err == nil && state.Version > replica.MinPeerVersion {
		err = f.replica.RaiseVersion(state.Version)
	}
	for _, first := range state.Epochs {
		if err == nil {
			err = f.replica.StoreEpoch(first, replica.Local)
		}
	}
	return err
}

func describeFounder(peer messaging.Peer, id hostid.ID) *epoch.Member {
	return &epoch.Member{ID: id, Name: peer.Name, Endpoint: peer.Endpoint, MachineID: peer.MachineID}
}
