package gc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"
)

const (
	// ObservationInterval is the time between calls of Detector.CollectIfDue. A
	// container that exists for less time may never be observed.
	ObservationInterval = 5 * time.Second
	observationsName    = "gc-observations.json"
)

// DetectorConfig configures a Detector.
type DetectorConfig struct {
	// RunDirectory contains the runtimes' sockets at their standard relative paths.
	RunDirectory, DataDirectory string
	Interval, MinAge            time.Duration
	// ListConfiguredAddresses returns the addresses that running processes can use.
	ListConfiguredAddresses func() (map[netip.Addr]bool, error)
}

// Detector collects garbage without a configured runtime. It releases an
// allocation only if the socket that omits its container has listed that
// container before, so the list of one runtime never affects another's
// containers. It is not safe for concurrent use.
type Detector struct {
	config  DetectorConfig
	store   Store
	sources map[runtimeSocket]Source
	// socketByID holds the socket that first listed each allocation, and
	// savedSocketByID its copy in the data directory.
	socketByID, savedSocketByID map[string]runtimeSocket
	nextRunTime                 time.Time
}

// NewDetector returns a detector with the observations saved in config.DataDirectory.
func NewDetector(store Store, config DetectorConfig, logger *slog.Logger) *Detector {
	detector := &Detector{config: config, store: store, sources: listStandardSources(config.RunDirectory)}
	encoded, err := os.ReadFile(detector.getObservationsPath())
	if err == nil {
		err = json.Unmarshal(encoded, &detector.savedSocketByID)
	}
	if err == nil {
		detector.socketByID = detector.savedSocketByID
	} else if !errors.Is(err, fs.ErrNotExist) {
		logger.Error("cannot read the observed containers; `ringlet gc` recovers earlier leaks", "path", detector.getObservationsPath(), "error", err)
	}
	return detector
}

func listStandardSources(runDirectory string) map[runtimeSocket]Source {
	locateSocket := func(path string) runtimeSocket { return runtimeSocket(filepath.Join(runDirectory, path)) }
	dockerSocket, podmanSocket := locateSocket("docker.sock"), locateSocket("podman/podman.sock")
	sources := map[runtimeSocket]Source{
		dockerSocket: dockerSource{socket: dockerSocket},
		podmanSocket: containerSource{socket: podmanSocket, listIDs: listPodmanIDs},
	}
	for _, path := range []string{"containerd/containerd.sock", "crio/crio.sock", "cri-dockerd.sock", "k3s/containerd/containerd.sock"} {
		sources[locateSocket(path)] = containerSource{socket: locateSocket(path), listIDs: listSandboxIDs}
	}
	return sources
}

// CollectIfDue records which runtime lists each allocation, and returns the
// leaks that it has released. It runs once per Interval, and at every call
// while an allocation younger than Interval is unobserved.
func (d *Detector) CollectIfDue(ctx context.Context, now time.Time) (released []Candidate, err error) {
	batch, err := d.store.ListCandidates(ctx)
	if err != nil {
		return nil, err
	}
	if now.Before(d.nextRunTime) && !slices.ContainsFunc(batch.Candidates, d.needsObservation) {
		return nil, nil
	}
	d.nextRunTime = now.Add(d.config.Interval)
	d.pruneObservations(batch.Candidates)
	for _, socket := range slices.Sorted(maps.Keys(d.sources)) {
		leaks, socketErr := d.findLeaks(ctx, socket, batch.Candidates)
		if len(leaks) > 0 {
			leaks, socketErr = d.releaseUnconfigured(ctx, Batch{Instance: batch.Instance, Candidates: leaks})
		}
		released, err = append(released, leaks...), errors.Join(err, socketErr)
	}
	return released, errors.Join(err, d.saveObservations())
}

func (d *Detector) needsObservation(candidate Candidate) bool {
	if candidate.Age >= d.config.Interval || d.socketByID[candidate.ID] != "" {
		return false
	}
	for _, source := range d.sources {
		if source.Covers(candidate.ID) {
			return true
		}
	}
	return false
}

// pruneObservations replaces socketByID with a new map of only candidates.
func (d *Detector) pruneObservations(candidates []Candidate) {
	retained := make(map[string]runtimeSocket)
	for _, candidate := range candidates {
		if socket := d.socketByID[candidate.ID]; socket != "" {
			retained[candidate.ID] = socket
		}
	}
	d.socketByID = retained
}

// findLeaks records the candidates that socket lists, and returns those that it
// has stopped listing. It connects only if the socket could list a candidate.
func (d *Detector) findLeaks(ctx context.Context, socket runtimeSocket, candidates []Candidate) (leaks []Candidate, err error) {
	source := d.sources[socket]
	isObserved := func(candidate Candidate) bool { return d.socketByID[candidate.ID] == socket }
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(candidate Candidate) bool {
		return !source.Covers(candidate.ID) || d.socketByID[candidate.ID] != "" && !isObserved(candidate)
	})
	if len(candidates) == 0 {
		return nil, nil
	}
	live, err := source.ReadLiveSet(ctx)
	if err != nil {
		// Most standard sockets are absent, and Docker's containerd does not serve CRI.
		if !slices.ContainsFunc(candidates, isObserved) {
			err = nil
		}
		return nil, err
	}
	for _, candidate := range candidates {
		if live.Contains(candidate) {
			d.socketByID[candidate.ID] = socket
		} else if isObserved(candidate) && candidate.Age >= d.config.MinAge {
			leaks = append(leaks, candidate)
		}
	}
	return leaks, nil
}

// releaseUnconfigured keeps configured addresses, because a runtime that has
// lost its state omits containers that still run.
func (d *Detector) releaseUnconfigured(ctx context.Context, leaks Batch) ([]Candidate, error) {
	isConfigured, err := d.config.ListConfiguredAddresses()
	if err != nil {
		return nil, fmt.Errorf("%d unlisted allocations were not released: %w", len(leaks.Candidates), err)
	}
	leaks.Candidates = slices.DeleteFunc(leaks.Candidates, func(candidate Candidate) bool { return isConfigured[candidate.Address] })
	released, err := d.store.ReleaseUnchanged(ctx, leaks)
	return released.Candidates, err
}

func (d *Detector) getObservationsPath() string {
	return filepath.Join(d.config.DataDirectory, observationsName)
}

func (d *Detector) saveObservations() error {
	if maps.Equal(d.socketByID, d.savedSocketByID) {
		return nil
	}
	encoded, err := json.Marshal(d.socketByID)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(d.getObservationsPath(), encoded, 0o600, renameio.WithTempDir(d.config.DataDirectory)); err != nil {
		return fmt.Errorf("save the observed containers: %w", err)
	}
	d.savedSocketByID = d.socketByID
	return nil
}
