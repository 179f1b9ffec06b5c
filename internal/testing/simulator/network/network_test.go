package network_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/testing/simulator/clock"
	"ringlet/internal/testing/simulator/disk"
	"ringlet/internal/testing/simulator/network"
)

// process records the events of one transport.
type process struct {
	*network.Transport
	machine    *network.Machine
	loop       *clock.Loop
	disk       *disk.Disk
	link       env.LinkID
	frames     []string
	cause      error
	isAccepted bool
}

func (p *process) HandleLocalPause(time.Duration)           {}
func (p *process) HandleDialAccepted(env.LinkID)            { p.isAccepted = true }
func (p *process) HandleLinkUp(link env.LinkID, _ bool)     { p.link = link }
func (p *process) HandleFrame(_ env.LinkID, frame []byte)   { p.frames = append(p.frames, string(frame)) }
func (p *process) HandleLinkDown(_ env.LinkID, cause error) { p.cause = cause }

func (p *process) sendText(text string, barrier uint64) { p.Send(p.link, []byte(text), barrier) }

type fixture struct {
	clock.Scheduler
	*network.Network
	client, server *process
}

func (f *fixture) runFor(duration time.Duration) {
	for deadline := f.Now() + duration; f.RunNext(deadline); {
	}
}

func (f *fixture) startProcess(t *testing.T, endpoint, site string) *process {
	p := &process{machine: f.AddMachine(endpoint, site), loop: clock.NewLoop(&f.Scheduler, 1, func() {}), disk: &disk.Disk{SyncLatency: time.Second}}
	require.NoError(t, p.disk.Open(disk.Process{Loop: p.loop}, nil))
	p.Transport = f.Listen(p.machine, p.loop, p.disk)
	p.Handler = p
	return p
}

func newConnectedPair(t *testing.T) *fixture {
	f := &fixture{}
	f.Network = network.New(&f.Scheduler, rand.New(rand.NewPCG(1, 1)), time.Millisecond, time.Millisecond)
	f.client, f.server = f.startProcess(t, "client", "a"), f.startProcess(t, "server", "a")
	link := f.client.Dial("server", env.DialTimeout)
	f.runFor(time.Second)
	require.Equal(t, link, f.client.link)
	require.True(t, f.client.isAccepted)
	require.NotZero(t, f.server.link)
	return f
}

func TestFramesWaitForTheirBarrierInOrder(t *testing.T) {
	f := newConnectedPair(t)
	f.client.sendText("first", f.client.disk.Append(env.NodeEntries, nil))
	f.client.sendText("second", 0)
	f.client.Close(f.client.link)
	f.runFor(900 * time.Millisecond)
	require.Empty(t, f.server.frames)
	f.runFor(time.Second)
	require.Equal(t, []string{"first", "second"}, f.server.frames)
	require.ErrorIs(t, f.server.cause, network.ErrReset)
	require.NoError(t, f.client.cause)
}

func TestFailedSyncFailsTheLink(t *testing.T) {
	f := newConnectedPair(t)
	f.client.disk.SetBroken(true)
	f.client.sendText("first", f.client.disk.Append(env.NodeEntries, nil))
	f.client.sendText("second", 0)
	f.runFor(2 * time.Second)
	require.Empty(t, f.server.frames)
	require.ErrorIs(t, f.client.cause, disk.ErrFailed)
}

func TestShortCutOnlyDelaysFrames(t *testing.T) {
	f := newConnectedPair(t)
	f.SetFilter(func(_, _ *network.Machine) bool { return true })
	f.client.sendText("stalled", 0)
	f.runFor(time.Second)
	require.Empty(t, f.server.frames)
	f.SetFilter(nil)
	f.runFor(time.Minute)
	require.Equal(t, []string{"stalled"}, f.server.frames)
	require.NoError(t, f.client.cause)
}

func TestOneWayCutDeliversInTheOtherDirectionUntilTheTimeout(t *testing.T) {
	f := newConnectedPair(t)
	f.SetFilter(func(from, _ *network.Machine) bool { return from == f.server.machine })
	f.client.sendText("request", 0)
	f.server.sendText("reply", 0)
	f.runFor(env.AcknowledgementTimeout)
	require.ErrorIs(t, f.client.cause, network.ErrTimeout)
	require.ErrorIs(t, f.server.cause, network.ErrTimeout)
	require.Equal(t, []string{"request"}, f.server.frames)
	require.Empty(t, f.client.frames)
}

func TestPausedPeerCausesTheIdleTimeout(t *testing.T) {
	f := newConnectedPair(t)
	f.server.loop.Pause()
	f.UpdateLinks()
	f.client.sendText("buffered", 0)
	f.runFor(env.IdleTimeout - env.HeartbeatInterval - time.Millisecond)
	require.NoError(t, f.client.cause)
	f.runFor(env.HeartbeatInterval + time.Millisecond)
	require.ErrorIs(t, f.client.cause, network.ErrTimeout)
	require.Empty(t, f.server.frames)
	f.server.loop.Resume()
	f.runFor(time.Second)
	require.Equal(t, []string{"buffered"}, f.server.frames)
	require.ErrorIs(t, f.server.cause, network.ErrReset)
}

func TestCrashResetsLinksButPowerLossIsSilent(t *testing.T) {
	for isPowered, expectedCauses := range map[bool][2]error{
		true: {network.ErrReset, network.ErrRefused}, false: {network.ErrTimeout, network.ErrTimeout},
	} {
		f := newConnectedPair(t)
		f.SetPower(f.server.machine, isPowered)
		f.server.Shutdown()
		f.runFor(env.HeartbeatInterval + env.AcknowledgementTimeout)
		require.ErrorIs(t, f.client.cause, expectedCauses[0])
		f.client.cause = nil
		f.client.Dial("server", env.DialTimeout)
		f.runFor(env.DialTimeout)
		require.ErrorIs(t, f.client.cause, expectedCauses[1])
	}
}

// Each first flight of TLS occupies the link for 27 ms.
func TestDialTimesOutBehindTheQueueOfADepot(t *testing.T) {
	const timeout = 100 * time.Millisecond
	f := newConnectedPair(t)
	f.AddDepot("depot", 512)
	dialer := f.startProcess(t, "dialer", "depot")
	for range 100 {
		dialer.Dial("server", timeout)
	}
	f.runFor(2 * timeout)
	require.ErrorIs(t, dialer.cause, network.ErrTimeout)
	link := dialer.Dial("server", timeout)
	f.runFor(3 * timeout)
	require.Equal(t, link, dialer.link)
}
