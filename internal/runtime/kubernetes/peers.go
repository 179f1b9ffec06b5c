package kubernetes

import (
	"cmp"
	"context"
	"hash/maphash"
	"net"
	"net/netip"
	"slices"
	"sync"

	"ringlet/internal/runtime/kubernetes/supervisor"
)

const (
	// sampleSize is the number of peers that suffices for selecting seeds and a founder.
	sampleSize   = 32
	maxSeedCount = 8
	// dialAttemptCount bridges the restart of a peer's daemon.
	dialAttemptCount = 3
)

// peer is a node that has a Ringlet pod. It may be the agent's own node.
type peer struct {
	address netip.Addr
	isReady bool
}

// listPeers returns a sample of the peers, sorted by address. All agents get the same sample.
func (a *agent) listPeers(ctx context.Context) ([]peer, error) {
	// During an upgrade a node has two pods, and with dual stack two addresses.
	isReady := map[netip.Addr]bool{}
	for token := ""; len(isReady) < sampleSize; {
		endpoints, nextToken, err := a.server.ListEndpoints(ctx, token)
		if err != nil {
			return nil, err
		}
		for _, pod := range endpoints {
			for _, text := range pod.Addresses {
				address, err := netip.ParseAddr(text)
				if err == nil && address.Is4() == a.options.hostIP.Is4() {
					isReady[address] = isReady[address] || (pod.Conditions.Ready != nil && *pod.Conditions.Ready)
				}
			}
		}
		if token = nextToken; token == "" {
			break
		}
	}
	var peers []peer
	for address := range isReady {
		peers = append(peers, peer{address, isReady[address]})
	}
	slices.SortFunc(peers, func(left, right peer) int { return left.address.Compare(right.address) })
	return peers, nil
}

// seedOrder differs between agents, which spreads them over the seeds.
var seedOrder = maphash.MakeSeed()

// selectSeeds returns the endpoints of some ready peers. Before any is ready, all agents select the first peers.
func (a *agent) selectSeeds(peers []peer) []string {
	candidates := slices.DeleteFunc(slices.Clone(peers), func(candidate peer) bool {
		return !candidate.isReady || candidate.address == a.options.hostIP
	})
	slices.SortFunc(candidates, func(left, right peer) int {
		return cmp.Compare(maphash.Comparable(seedOrder, left.address), maphash.Comparable(seedOrder, right.address))
	})
	if len(candidates) == 0 {
		candidates = peers
	}
	seeds := slices.Clone(a.options.extraSeeds)
	for _, candidate := range candidates[:min(len(candidates), maxSeedCount)] {
		seeds = append(seeds, a.options.formatPeerEndpoint(candidate.address))
	}
	return seeds
}

func (o *options) formatPeerEndpoint(address netip.Addr) string {
	return net.JoinHostPort(address.String(), o.peerPort)
}

// filterReachable returns the peers whose daemons accept a connection. Kubernetes cannot
// tell: the pod of a dead node stays Running, and no pod is ready before the founding.
func (a *agent) filterReachable(ctx context.Context, peers []peer) []peer {
	reachable := make([]peer, len(peers))
	var group sync.WaitGroup
	for index, candidate := range peers {
		group.Go(func() {
			if acceptsConnection(ctx, a.options.formatPeerEndpoint(candidate.address)) {
				reachable[index] = candidate
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(reachable, func(candidate peer) bool { return !candidate.address.IsValid() })
}

func acceptsConnection(ctx context.Context, endpoint string) bool {
	ctx, cancel := context.WithTimeout(ctx, supervisor.CheckInterval)
	defer cancel()
	for range dialAttemptCount {
		if connection, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint); err == nil {
			_ = connection.Close()
			return true
		}
		supervisor.SleepFor(ctx, supervisor.TickInterval)
	}
	return false
}
