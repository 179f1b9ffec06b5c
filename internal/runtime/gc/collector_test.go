package gc

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/request"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/runtime/runtimetest"
)

const (
	criSocketName = "crio/crio.sock"
	// firstOffset is that of a fixture's first allocation.
	firstOffset block.Offset = 2
)

var sandbox = allocator.Namespace{Path: "/run/netns/sandbox", Inode: 7, Cookie: 70}

type collectorFixture struct {
	*Collector
	t    *testing.T
	host *runtimetest.Host
	boot allocator.Boot
}

func newCollectorFixture(t *testing.T, ids ...string) *collectorFixture {
	// The path of t.TempDir can be too long for a socket.
	directory, err := os.MkdirTemp("", "run")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	config := CollectorConfig{RunDirectory: directory, DataDirectory: t.TempDir(), Interval: time.Minute, MinAge: DefaultMinAge}
	f := &collectorFixture{t: t, host: runtimetest.NewHost(t), Collector: &Collector{config: config}}
	f.rebootHost()
	for _, id := range ids {
		f.host.MustAllocate(t, id)
	}
	return f
}

func (f *collectorFixture) restartDaemon() {
	logger := slog.New(slog.DiscardHandler)
	f.Collector = NewCollector(NewLocalStore(f.host, f.boot, logger), f.config, logger)
}

func (f *collectorFixture) rebootHost() {
	f.boot++
	f.host.Allocator().SetBoot(f.boot)
	f.restartDaemon()
}

func (f *collectorFixture) setAttributes(id string, attributes allocator.Attributes) {
	allocation, _ := f.host.Allocator().LookupID(id)
	f.host.Allocator().SetAttributes(allocation, attributes)
}

// configureFirst makes each scan find the first allocation's address in sandbox.
func (f *collectorFixture) configureFirst() {
	f.host.NextScan = gate.Scan{Namespaces: []allocator.Namespace{sandbox}, Configured: map[block.Offset][]allocator.Namespace{firstOffset: {sandbox}}}
}

// replaceSocket serves bodies in turn at the relative path name.
func (f *collectorFixture) replaceSocket(name string, bodies ...string) {
	path := filepath.Join(f.config.RunDirectory, name)
	require.NoError(f.t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.RemoveAll(path)))
	serveBodies(f.t, path, "0", bodies...)
}

// serveDocker answers one listing, with network as the only one.
func (f *collectorFixture) serveDocker(network string) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.config.RunDirectory, "docker.pid"), nil, 0o600))
	f.replaceSocket("docker.sock", `[{"Id":"n"}]`, network)
}

func (f *collectorFixture) serveSandboxes(ids ...string) {
	var message string
	for _, id := range ids {
		message += encodeField(1, encodeField(1, id))
	}
	f.replaceSocket(criSocketName, encodeFrame(message))
}

func (f *collectorFixture) collectAfter(duration time.Duration) error {
	f.host.AdvanceClock(duration)
	_, err := f.CollectIfDue(f.t.Context())
	return err
}

func (f *collectorFixture) countHeldAfter(duration time.Duration) int {
	require.NoError(f.t, f.collectAfter(duration))
	return len(f.host.ListIDs())
}

// countHeldAfterRuns collects once per Interval, until duration after the first of those runs.
func (f *collectorFixture) countHeldAfterRuns(duration time.Duration) int {
	for range duration / f.config.Interval {
		f.countHeldAfter(f.config.Interval)
	}
	return f.countHeldAfter(f.config.Interval)
}

// Over 50 restarts without a DEL, sandboxes get new IDs, while containers of
// Podman and Nomad on the same network keep theirs.
func TestRuntimeFreesOnlyWhatItListed(t *testing.T) {
	kept := []string{formatID(liveID), formatID("0b7e5c1a-nomad"), "manual"}
	f := newCollectorFixture(t, kept...)
	for index := range 50 {
		f.restartDaemon()
		id := fmt.Sprintf("%064x", index)
		f.host.MustAllocate(t, formatID(id))
		f.serveSandboxes(id)
		require.NoError(t, f.collectAfter(DefaultMinAge))
		require.ElementsMatch(t, append(kept, formatID(id)), f.host.ListIDs())
	}
}

func TestNewAllocationIsObservedBeforeTheInterval(t *testing.T) {
	f := newCollectorFixture(t)
	require.NoError(t, f.collectAfter(0))
	f.serveDocker(`{"Containers":{"a":{"IPv4Address":"` + f.host.MustAllocate(t, "docker/a") + `/24"}}}`)
	require.NoError(t, f.collectAfter(ObservationInterval))

	f.serveDocker(`{"Containers":{}}`)
	require.Equal(t, 1, f.countHeldAfter(time.Minute), "the allocation is younger than MinAge")
	f.serveDocker(`{"Containers":{}}`)
	require.Zero(t, f.countHeldAfter(DefaultMinAge))
}

func TestNewAllocationIsObservedAfterIdleRunsAndAfterItsRuntimeHasMissedIt(t *testing.T) {
	f := newCollectorFixture(t)
	for range 3 {
		require.NoError(t, f.collectAfter(ObservationInterval))
	}
	address := f.host.MustAllocate(t, "docker/a")
	for range 4 {
		f.serveDocker(`{"Containers":{}}`)
		require.NoError(t, f.collectAfter(ObservationInterval))
	}
	f.serveDocker(`{"Containers":{"a":{"IPv4Address":"` + address + `/24"}}}`)
	require.NoError(t, f.collectAfter(ObservationInterval))
	require.NotEmpty(t, f.observations.socketByID["docker/a"])
}

// CRI-O lists no sandbox until it has started, and containerd none after it has lost its store.
func TestRuntimeFreesNothingThatTheKernelShows(t *testing.T) {
	for _, isNamed := range []bool{false, true} {
		f := newCollectorFixture(t, formatID(liveID))
		if isNamed {
			f.config.Named = f.sources[runtimeSocket(filepath.Join(f.config.RunDirectory, criSocketName))]
			f.restartDaemon()
		}
		f.setAttributes(formatID(liveID), allocator.Attributes{Namespace: sandbox})
		f.configureFirst()
		f.serveSandboxes(liveID)
		require.Equal(t, 1, f.countHeldAfter(time.Hour))
		f.serveSandboxes()
		require.Equal(t, 1, f.countHeldAfter(2*time.Hour), "the address is configured")

		f.host.NextScan.Configured = nil
		f.serveSandboxes()
		require.Equal(t, 1, f.countHeldAfter(2*time.Hour), "the namespace exists, as with gVisor or a slow setup")

		f.host.NextScan = gate.Scan{Err: os.ErrDeadlineExceeded}
		require.ErrorIs(t, f.collectAfter(2*time.Hour), os.ErrDeadlineExceeded)

		f.host.NextScan = gate.Scan{}
		f.replaceSocket(criSocketName, "malformed")
		require.ErrorContains(t, f.collectAfter(DefaultMinAge), criSocketName)
		require.Len(t, f.host.ListIDs(), 1)

		f.serveSandboxes()
		require.Zero(t, f.countHeldAfter(time.Minute))
	}
}

func TestCollectionWithoutARuntime(t *testing.T) {
	reusedInode := allocator.Namespace{Path: "/run/netns/other", Inode: sandbox.Inode, Cookie: sandbox.Cookie + 1}
	located, imported := allocator.Attributes{Namespace: sandbox}, allocator.Attributes{Kind: container.KindImported}
	for name, test := range map[string]struct {
		id                               string
		attributes                       allocator.Attributes
		scan                             gate.Scan
		wasConfigured, reboots, isLeaked bool
	}{
		"namespace gone":           {id: formatID("a"), attributes: located, isLeaked: true},
		"inode reused":             {id: formatID("a"), attributes: located, scan: gate.Scan{Namespaces: []allocator.Namespace{reusedInode}}, isLeaked: true},
		"namespace exists":         {id: formatID("a"), attributes: located, scan: gate.Scan{Namespaces: []allocator.Namespace{sandbox}}},
		"same cookie in next boot": {id: formatID("a"), attributes: located, scan: gate.Scan{Namespaces: []allocator.Namespace{sandbox}}, reboots: true, isLeaked: true},
		"restricted scan":          {id: formatID("a"), attributes: located, scan: gate.Scan{Restriction: "no capability"}, reboots: true},
		"namespace unknown":        {id: formatID("a")},
		"unknown and rebooted":     {id: formatID("a"), reboots: true, isLeaked: true},
		"plain API":                {id: "vm", attributes: located, wasConfigured: true, reboots: true},
		"Docker container":         {id: "docker/a", wasConfigured: true, isLeaked: true},
		"Docker auxiliary address": {id: "docker/a", reboots: true},
		"imported container":       {id: "web", attributes: imported, wasConfigured: true, isLeaked: true},
		"imported router":          {id: "router", attributes: imported, reboots: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCollectorFixture(t, test.id)
			f.setAttributes(test.id, test.attributes)
			if test.wasConfigured {
				f.configureFirst()
				require.Equal(t, 1, f.countHeldAfter(0))
			}
			if f.host.NextScan = test.scan; test.reboots {
				f.rebootHost()
			}
			require.Equal(t, 1, f.countHeldAfterRuns(59*time.Minute))
			if test.isLeaked {
				require.Equal(t, 1, f.CountSuspectedLeaks())
			}
			require.Equal(t, test.isLeaked, f.countHeldAfter(time.Minute) == 0)
		})
	}
}

func TestReturningContainerRestartsTheAbsence(t *testing.T) {
	f := newCollectorFixture(t, formatID("a"))
	f.rebootHost()
	f.configureFirst()
	require.Equal(t, 1, f.countHeldAfter(59*time.Minute))
	require.Zero(t, f.CountSuspectedLeaks())
	f.host.NextScan = gate.Scan{}
	require.Equal(t, 1, f.countHeldAfterRuns(59*time.Minute))
	require.Zero(t, f.countHeldAfter(time.Minute))
}

func TestPauseOfTheDaemonIsNoAbsence(t *testing.T) {
	for _, endsBeforePause := range []bool{false, true} {
		f := newCollectorFixture(t, formatID("a"))
		f.configureFirst()
		require.Equal(t, 1, f.countHeldAfter(0))
		if f.host.NextScan = (gate.Scan{}); endsBeforePause {
			require.Equal(t, 1, f.countHeldAfter(time.Minute))
		}
		require.Equal(t, 1, f.countHeldAfter(2*time.Hour))
		require.Equal(t, 1, f.countHeldAfterRuns(55*time.Minute))
		require.Zero(t, f.countHeldAfterRuns(3*time.Minute))
	}
}

func TestTimeInWhichTheHostRefusesAReturningContainerIsNoAbsence(t *testing.T) {
	f, refusal := newCollectorFixture(t, formatID("a")), allocator.ErrNotReady
	f.config.CheckAllocationsUsable = func() error { return refusal }
	f.rebootHost()
	require.Equal(t, 1, f.countHeldAfterRuns(2*time.Hour))
	refusal = nil
	require.Equal(t, 1, f.countHeldAfterRuns(59*time.Minute))
	require.Zero(t, f.countHeldAfter(time.Minute))
}

type refusingHost struct {
	*runtimetest.Host
	lookupErr error
}

func (h *refusingHost) Lookup(request.Selector) ([]allocator.Allocation, error) {
	return nil, h.lookupErr
}

func TestPendingVerificationPostponesOnlyPeriodicCollectionWithoutAnError(t *testing.T) {
	f := newCollectorFixture(t, formatID("a"))
	host := &refusingHost{f.host, fmt.Errorf("%w: %w", allocator.ErrNotReady, verification.ErrPending)}
	f.store.host = host
	_, err := f.CollectIfDue(t.Context())
	require.NoError(t, err)
	require.Zero(t, f.nextRunAt, "the collection is still due")
	_, err = f.CollectNow(t.Context(), f.store, Options{})
	require.ErrorIs(t, err, verification.ErrPending)

	host.lookupErr = allocator.ErrNotReady
	_, err = f.CollectIfDue(t.Context())
	require.ErrorIs(t, err, allocator.ErrNotReady)
}

func TestUnobservedDockerAllocationNeedsDockerAndAnHour(t *testing.T) {
	f := newCollectorFixture(t, "docker/a")
	for range 60 {
		f.serveDocker(`{"Containers":{}}`)
		require.Equal(t, 1, f.countHeldAfter(time.Minute))
	}

	f.serveDocker(`{"Containers":{}}`)
	pidPath := filepath.Join(f.config.RunDirectory, "docker.pid")
	require.NoError(t, os.Rename(pidPath, pidPath+".stopped"))
	require.Equal(t, 1, f.countHeldAfter(time.Hour), "a connection to the socket would start dockerd")
	require.NoError(t, os.Rename(pidPath+".stopped", pidPath))
	require.Zero(t, f.countHeldAfter(time.Minute), "the socket's only listing is still unread")
}

func TestStaticAddressIsTakenOnlyFromAContainerThatIsGone(t *testing.T) {
	f := newCollectorFixture(t, formatID("a"), "docker/router", "vm")
	f.setAttributes(formatID("a"), allocator.Attributes{Namespace: sandbox})
	require.False(t, f.ReleaseIfGone(t.Context(), firstOffset, container.KindCNI), "the holder may be starting")
	f.host.AdvanceClock(minReplacedAge)
	for _, f.host.NextScan = range []gate.Scan{{Namespaces: []allocator.Namespace{sandbox}}, {Err: os.ErrClosed}, {Restriction: "no capability"}} {
		require.False(t, f.ReleaseIfGone(t.Context(), firstOffset, container.KindCNI))
	}
	f.host.NextScan = gate.Scan{}
	require.True(t, f.ReleaseIfGone(t.Context(), firstOffset, container.KindCNI))

	f.serveDocker(`{"Containers":{}}`)
	require.False(t, f.ReleaseIfGone(t.Context(), firstOffset+1, container.KindCNI), "Docker lists no endpoint that is starting")
	f.rebootHost()
	f.serveDocker(`{"IPAM":{"Config":[{"AuxiliaryAddresses":{"router":"10.32.0.3"}}]},"Containers":{}}`)
	require.False(t, f.ReleaseIfGone(t.Context(), firstOffset+1, container.KindCNI))
	f.serveDocker(`{"Containers":{}}`)
	require.True(t, f.ReleaseIfGone(t.Context(), firstOffset+1, container.KindCNI))
	require.False(t, f.ReleaseIfGone(t.Context(), firstOffset+2, container.KindCNI))
}

func TestCorruptedObservationsAreIgnored(t *testing.T) {
	f := newCollectorFixture(t, formatID(liveID))
	require.NoError(t, os.WriteFile(f.observations.path, []byte(`{"`+formatID(liveID)), 0o600))
	f.restartDaemon()
	f.serveSandboxes()
	require.Equal(t, 1, f.countHeldAfter(time.Hour))
}

func TestDockerClaimReplacesAnUnlistedHolderOfItsOnlyNetwork(t *testing.T) {
	const network = `{"IPAM":{"Config":[{"Subnet":"10.32.0.0/24"}]},"Containers":{}}`
	f := newCollectorFixture(t, "docker/a")
	f.serveDocker(strings.Replace(network, "{}", `{"ep-1":{"IPv4Address":"10.32.0.2/24"}}`, 1))
	require.False(t, f.ReleaseIfGone(t.Context(), firstOffset, container.KindDocker), "the holder's endpoint exists")
	f.replaceSocket("docker.sock", `[{"Id":"first"},{"Id":"second"}]`, network, network)
	require.False(t, f.ReleaseIfGone(t.Context(), firstOffset, container.KindDocker), "the holder may be starting on the other network")
	f.serveDocker(network)
	require.False(t, f.ReleaseIfGone(t.Context(), firstOffset, container.KindCNI), "the claimant does not hold the network's lock")
	f.serveDocker(network)
	require.True(t, f.ReleaseIfGone(t.Context(), firstOffset, container.KindDocker))
}

func TestImmediateCollectionNeedsTheSameEvidence(t *testing.T) {
	f := newCollectorFixture(t, formatID("gone"), formatID("unknown"), "vm")
	f.setAttributes(formatID("gone"), allocator.Attributes{Namespace: sandbox})
	f.host.AdvanceClock(DefaultMinAge)
	report, err := f.CollectNow(t.Context(), f.store, defaultOptions)
	require.NoError(t, err)
	require.Equal(t, Report{Released: report.Released[:1], SuspectedCount: 1, OtherCount: 1}, report)
	require.Equal(t, []string{formatID("unknown"), "vm"}, f.host.ListIDs())
}
