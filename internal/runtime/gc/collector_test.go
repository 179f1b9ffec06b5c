package gc

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/runtimetest"
)

const criSocketName = "crio/crio.sock"

type detectorFixture struct {
	*Detector
	t    *testing.T
	host *runtimetest.Host
}

func newDetectorFixture(t *testing.T, ids ...string) *detectorFixture {
	// The path of t.TempDir can be too long for a socket.
	directory, err := os.MkdirTemp("", "run")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	host, store := newStore(t, ids...)
	return &detectorFixture{t: t, host: host, Detector: NewDetector(store, DetectorConfig{
		RunDirectory: directory, DataDirectory: t.TempDir(), Interval: time.Minute, MinAge: DefaultMinAge,
		ListConfiguredAddresses: func() (map[netip.Addr]bool, error) { return map[netip.Addr]bool{}, nil },
	}, slog.New(slog.DiscardHandler))}
}

func (f *detectorFixture) restartDaemon() {
	f.Detector = NewDetector(f.store, f.config, slog.New(slog.DiscardHandler))
}

// replaceSocket serves bodies in turn at the relative path name.
func (f *detectorFixture) replaceSocket(name string, bodies ...string) {
	path := filepath.Join(f.config.RunDirectory, name)
	require.NoError(f.t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.RemoveAll(path)))
	serveBodies(f.t, path, "0", bodies...)
}

func (f *detectorFixture) serveSandboxes(ids ...string) {
	var message string
	for _, id := range ids {
		message += encodeField(1, encodeField(1, id))
	}
	f.replaceSocket(criSocketName, encodeFrame(message))
}

func (f *detectorFixture) collectAfter(duration time.Duration) error {
	f.host.AdvanceClock(duration)
	_, err := f.CollectIfDue(f.t.Context(), time.Time{}.Add(f.host.Now()))
	return err
}

// S14 and S15: over 50 reboots without a DEL, sandboxes get new IDs, while
// containers of Podman and Nomad on the same network keep theirs.
func TestDetectorReleasesOnlyWhatTheSameRuntimeListed(t *testing.T) {
	kept := []string{formatID(liveID), formatID("0b7e5c1a-nomad"), "manual"}
	f := newDetectorFixture(t, kept...)
	for bootIndex := range 50 {
		f.restartDaemon()
		id := fmt.Sprintf("%064x", bootIndex)
		f.host.MustAllocate(t, formatID(id))
		f.serveSandboxes(id)
		require.NoError(t, f.collectAfter(DefaultMinAge))
		require.ElementsMatch(t, append(kept, formatID(id)), f.host.ListIDs())
	}
}

func TestDetectorObservesANewAllocationBeforeTheInterval(t *testing.T) {
	f := newDetectorFixture(t)
	require.NoError(t, f.collectAfter(0))
	address := f.host.MustAllocate(t, "docker/a")
	f.replaceSocket("docker.sock", `[{"Id":"n"}]`, `{"Containers":{"a":{"IPv4Address":"`+address+`/24"}}}`)
	require.NoError(t, f.collectAfter(ObservationInterval))

	f.replaceSocket("docker.sock", `[{"Id":"n"}]`, `{"Containers":{}}`, `[{"Id":"n"}]`, `{"Containers":{}}`)
	require.NoError(t, f.collectAfter(time.Minute))
	require.Len(t, f.host.ListIDs(), 1, "the allocation is younger than MinAge")
	require.NoError(t, f.collectAfter(DefaultMinAge))
	require.Empty(t, f.host.ListIDs())
}

// S16: the list is malformed, or omits a container that still runs.
func TestDetectorKeepsAnAddressThatMayBeInUse(t *testing.T) {
	f := newDetectorFixture(t, formatID(liveID))
	f.serveSandboxes(liveID)
	require.NoError(t, f.collectAfter(time.Hour))

	f.replaceSocket(criSocketName, "malformed")
	f.replaceSocket("podman/podman.sock", `[]`)
	require.ErrorContains(t, f.collectAfter(time.Hour), criSocketName)

	f.config.ListConfiguredAddresses = func() (map[netip.Addr]bool, error) { return nil, os.ErrPermission }
	f.serveSandboxes()
	require.ErrorIs(t, f.collectAfter(time.Hour), os.ErrPermission)

	f.config.ListConfiguredAddresses = func() (map[netip.Addr]bool, error) {
		return map[netip.Addr]bool{netip.MustParseAddr("10.32.0.2"): true}, nil
	}
	f.serveSandboxes()
	require.NoError(t, f.collectAfter(time.Hour))
	require.Len(t, f.host.ListIDs(), 1)
}

func TestDetectorIgnoresCorruptedObservations(t *testing.T) {
	f := newDetectorFixture(t, formatID(liveID))
	require.NoError(t, os.WriteFile(f.getObservationsPath(), []byte(`{"`+formatID(liveID)), 0o600))
	f.restartDaemon()
	f.serveSandboxes()
	require.NoError(t, f.collectAfter(time.Hour))
	require.Len(t, f.host.ListIDs(), 1)
}
