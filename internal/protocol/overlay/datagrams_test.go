package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/protocol/overlay/router"
	"ringlet/internal/testing/simulator/network"
)

// datagramFleet has an origin without a link to its targets, one of which is in another site.
type datagramFleet struct {
	*fleet
	origin        *host
	local, remote []*host
}

func startDatagramFleet(t *testing.T, version replica.Version) *datagramFleet {
	t.Parallel()
	f := &datagramFleet{fleet: startClusterAt(t, version, 1, smallCIDR, 20, 10)}
	f.origin = f.hosts[5]
	for _, target := range f.hosts {
		if target != f.origin && !isLinked(f.origin, target) && target.peer.Site == "a" {
			f.local = append(f.local, target)
		} else if target != f.origin && !isLinked(f.origin, target) {
			f.remote = append(f.remote, target)
		}
	}
	return f
}

// sendMessage returns the delay of each delivery of one message, and the traffic that it has caused.
func (f *datagramFleet) sendMessage(target *host, kind messaging.Kind) (delays []time.Duration, traffic network.Traffic) {
	sentAt := f.scheduler.Now()
	messaging.Register(target, kind, func(hostid.Node, *int) error {
		delays = append(delays, f.scheduler.Now()-sentAt)
		return nil
	})
	traffic = f.measureTraffic(func() {
		f.origin.Send(target.peer.Node, kind, 1)
		f.runFor(time.Second)
	})
	return delays, traffic
}

func TestDatagramReplacesTheDial(t *testing.T) {
	f := startDatagramFleet(t, replica.MaxVersion)
	delays, traffic := f.sendMessage(f.local[0], messaging.KindClaimRequest)
	require.Len(t, delays, 1)
	require.Less(t, delays[0], 2*siteDelay)
	require.Zero(t, traffic.Dials)

	delays, traffic = f.sendMessage(f.remote[0], messaging.KindClaimRequest)
	require.Len(t, delays, 1)
	require.Less(t, delays[0], 2*interSiteDelay)
	require.Zero(t, traffic.Handshakes)
	require.Empty(t, f.origin.ListUnreachable())
}

func TestClosedDatagramPortDelaysOnlyTheFirstDial(t *testing.T) {
	f := startDatagramFleet(t, replica.MaxVersion)
	f.network.DatagramLossShare = 1
	first, _ := f.sendMessage(f.local[0], messaging.KindClaimRequest)
	second, _ := f.sendMessage(f.local[1], messaging.KindClaimRequest)
	require.InDelta(t, router.DatagramDialDelay+5*siteDelay, first[0], float64(siteDelay))
	require.InDelta(t, 5*siteDelay, second[0], float64(siteDelay))

	f.network.DatagramLossShare = 0
	f.sendMessage(f.local[2], messaging.KindClaimRequest)
	_, traffic := f.sendMessage(f.local[3], messaging.KindClaimRequest)
	require.Zero(t, traffic.Dials)
}

func TestMessageOnBothPathsIsDeliveredOnce(t *testing.T) {
	f := startDatagramFleet(t, replica.MaxVersion)
	target := f.local[0]
	f.pauseHosts(target)
	f.origin.loop.AfterFunc(100*time.Millisecond, f.healFaults)
	delays, traffic := f.sendMessage(target, messaging.KindWriteAcknowledgement)
	require.Len(t, delays, 1)
	require.Equal(t, uint64(1), traffic.Handshakes)
}

func TestReplayedDatagramIsDeliveredOnce(t *testing.T) {
	f := startDatagramFleet(t, replica.MaxVersion)
	f.network.DatagramReplayShare = 1
	deliveryCount := 0
	messaging.Register(f.local[0], messaging.KindGrant, func(hostid.Node, *int) error {
		deliveryCount++
		return nil
	})
	for range 100 {
		f.origin.Send(f.local[0].peer.Node, messaging.KindGrant, 1)
	}
	f.runFor(time.Minute)
	require.Equal(t, 100, deliveryCount)
}

// Each case changes one field of a datagram that the target accepts.
func TestDatagramIsBoundToItsClusterAndBothHosts(t *testing.T) {
	f := startDatagramFleet(t, replica.MaxVersion)
	target, fenced := f.local[0], f.local[1]
	next := buildEpoch(target.State.Epoch(target.getID().Domain), fenced)
	next.FindMember(fenced.getID()).State = epoch.Fenced
	f.storeEpoch(target, next)
	var valid link.Datagram
	target.listener.Handler = datagramRecorder{target.Overlay, &valid}
	f.sendMessage(target, messaging.KindGrant)
	for name, change := range map[string]func(*link.Datagram){
		"cluster or version": func(d *link.Datagram) { d.PreambleHash++ },
		"recipient":          func(d *link.Datagram) { d.Message.Targets = []hostid.Node{fenced.peer.Node} },
		"unlisted sender":    func(d *link.Datagram) { d.Message.Origin++ },
		"clone":              func(d *link.Datagram) { d.Endpoint = "clone:7946" },
		"fenced sender":      func(d *link.Datagram) { d.Message.Origin, d.Endpoint = fenced.peer.Node, fenced.peer.Endpoint },
		"causal kind":        func(d *link.Datagram) { d.Message.Kind = causalKind },
		"omitted epochs":     func(d *link.Datagram) { d.Message.Kind = messaging.KindWriteRequest },
		"flood":              func(d *link.Datagram) { d.Message.Scope = messaging.Fleet },
		"no target":          func(d *link.Datagram) { d.Message.Targets = nil },
	} {
		changed, rejectedCount := valid, f.counters["overlay.datagrams_rejected"]
		changed.Message = new(*valid.Message)
		change(&changed)
		target.HandleDatagram(codec.Encode(changed))
		require.Equal(t, rejectedCount+1, f.counters["overlay.datagrams_rejected"], name)
	}
	rejectedCount := f.counters["overlay.datagrams_rejected"]
	target.HandleDatagram(codec.Encode(valid))
	require.Equal(t, rejectedCount, f.counters["overlay.datagrams_rejected"])
}

type datagramRecorder struct {
	*Overlay
	last *link.Datagram
}

func (r datagramRecorder) HandleDatagram(frame []byte) {
	_ = codec.Decode(frame, r.last)
	r.Overlay.HandleDatagram(frame)
}

func TestDatagramWaitsForTheBarrier(t *testing.T) {
	f := startDatagramFleet(t, replica.MaxVersion)
	f.origin.disk.SyncLatency = 5 * time.Millisecond
	f.writeRecords(f.origin, 1)
	delays, _ := f.sendMessage(f.local[0], messaging.KindGrant)
	require.InDelta(t, f.origin.disk.SyncLatency+siteDelay, delays[0], float64(siteDelay/2))
}

func TestDatagramNeedsItsSendersEpochs(t *testing.T) {
	f := startDatagramFleet(t, replica.MaxVersion)
	f.admitHosts(f.origin, f.origin)
	target, domain := f.remote[0], f.origin.getID().Domain
	f.network.SetFilter(func(from, to *network.Machine) bool { return to == target.machine && from != f.origin.machine })
	var number uint32
	messaging.Register(target, messaging.KindWriteRequest, func(hostid.Node, *int) error {
		number = target.State.Epoch(domain).Number
		return nil
	})
	f.origin.Send(target.peer.Node, messaging.KindWriteRequest, 1)
	f.runFor(time.Second)
	require.Equal(t, f.origin.State.Epoch(domain).Number, number)
}

func TestDatagramNeedsItsSendersPreamble(t *testing.T) {
	f := startDatagramFleet(t, replica.MaxVersion)
	target, plan := f.remote[0], *f.origin.State.Plan()
	plan.Revision++
	require.NoError(t, f.origin.State.StorePlan(&plan, replica.Local))
	f.network.SetFilter(func(from, to *network.Machine) bool { return to == target.machine && from != f.origin.machine })
	hasPlan := false
	messaging.Register(target, messaging.KindGrant, func(hostid.Node, *int) error {
		hasPlan = target.State.Plan().Revision == plan.Revision
		return nil
	})
	f.origin.Send(target.peer.Node, messaging.KindGrant, 1)
	f.runFor(time.Second)
	require.True(t, hasPlan)
}

func TestNoDatagramPrecedesItsClusterVersion(t *testing.T) {
	f := startDatagramFleet(t, replica.Version5)
	delays, _ := f.sendMessage(f.local[0], messaging.KindClaimRequest)
	require.InDelta(t, 5*siteDelay, delays[0], float64(siteDelay))
	require.Zero(t, f.counters["overlay.datagrams_sent"])
}

func TestBusyMachineAwaitsALateAcknowledgementInsteadOfDialing(t *testing.T) {
	f := startDatagramFleet(t, replica.MaxVersion)
	f.origin.SetLoadChecks(LoadChecks{IsMachineBusy: func() bool { return true }})
	f.pauseHosts(f.local[0])
	f.origin.loop.AfterFunc(100*time.Millisecond, f.healFaults)
	delays, traffic := f.sendMessage(f.local[0], messaging.KindClaimRequest)
	require.Len(t, delays, 1)
	require.Zero(t, traffic.Dials)

	f.network.DatagramLossShare = 1
	delays, _ = f.sendMessage(f.local[1], messaging.KindClaimRequest)
	require.Len(t, delays, 1)
}

// natTransport models a peer behind NAT: no datagram or SYN reaches its endpoint.
type natTransport struct{ *network.Transport }

func (natTransport) SendDatagram(string, []byte, uint64) bool { return true }

func (t natTransport) Dial(_ string, timeout time.Duration) env.LinkID {
	return t.Transport.Dial("unreachable:7946", timeout)
}

// N631: the grant was queued on a dial that never completed.
func TestReplyToADatagramTakesTheLinkOfASenderBehindNAT(t *testing.T) {
	f := startDatagramFleet(t, replica.MaxVersion)
	owner, sentAt := f.remote[0], f.scheduler.Now()
	owner.links.Transport = natTransport{owner.listener}
	messaging.Register(owner, messaging.KindClaimRequest, func(claimant hostid.Node, _ *int) error {
		owner.Send(claimant, messaging.KindGrant, 1)
		return nil
	})
	var delays []time.Duration
	messaging.Register(f.origin, messaging.KindGrant, func(hostid.Node, *int) error {
		delays = append(delays, f.scheduler.Now()-sentAt)
		return nil
	})
	f.origin.Send(owner.peer.Node, messaging.KindClaimRequest, 1)
	f.runFor(time.Second)
	require.Len(t, delays, 1)
	require.Less(t, delays[0], router.DatagramDialDelay+7*interSiteDelay)
}
