package daemon

import (
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"ringlet/internal/api"
	"ringlet/internal/core/replica"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/runtime/cni/spool"
)

const (
	// LastAliveFileName names the file in the data directory that holds the host's endpoint. Its
	// modification time is when the host was last known to be allocating.
	LastAliveFileName = "last-alive"
	lastAliveInterval = 30 * time.Second
	// longDowntimeFileName names an empty file in the data directory. It exists from a start that finds a long or
	// negative downtime until the host allocates, so that no change of the clock makes that downtime a short one.
	longDowntimeFileName = "long-downtime"
)

// getProgressPath names the file that holds this boot's verification.Progress once
// the host allocates. The mirror does not show that: the store creates it before
// the verification, and the daemon may be killed in between.
func (i *instance) getProgressPath() string {
	return filepath.Join(i.config.Storage.RuntimeDirectory, storage.VerificationFilePrefix+i.config.Storage.Machine.BootID)
}

// getRestoreMarkerPath names an empty file that exists from a restore from
// the mirror until verifyMirror, because the start can fail in between.
func (i *instance) getRestoreMarkerPath() string {
	return filepath.Join(i.config.Storage.RuntimeDirectory, storage.RestoreMarkerFileName)
}

func (i *instance) getLastAlivePath() string {
	return filepath.Join(i.config.Storage.DataDirectory, LastAliveFileName)
}

// readLastEndpoint returns "" if the file is missing, or a power loss has zeroed it. The member table has the endpoint too.
func (i *instance) readLastEndpoint() string {
	content, _ := os.ReadFile(i.getLastAlivePath())
	if _, _, err := net.SplitHostPort(string(content)); err != nil {
		return ""
	}
	return string(content)
}

func (i *instance) getLongDowntimePath() string {
	return filepath.Join(i.config.Storage.DataDirectory, longDowntimeFileName)
}

// loadProgress returns the progress from which the node starts.
func (i *instance) loadProgress() verification.Progress {
	if i.recovery.Outcome == storage.RestoredFromMirror {
		if err := os.WriteFile(i.getRestoreMarkerPath(), nil, 0o600); err != nil {
			i.logger.Warn("cannot record the restore from the mirror", "error", err)
		}
	}
	// A daemon of cluster version 1 leaves the file empty.
	progress := verification.Progress{Phase: verification.Confirmed, IsRecent: true, Uptime: spool.ReadUptime()}
	if encoded, err := os.ReadFile(i.getProgressPath()); err == nil && (len(encoded) == 0 || json.Unmarshal(encoded, &progress) == nil) {
		return progress
	}
	var lastAlive time.Time
	if info, err := os.Stat(i.getLastAlivePath()); err == nil {
		lastAlive = info.ModTime()
	}
	progress = verification.BeginBoot(time.Now(), lastAlive, i.readLastEndpoint())
	progress.Uptime = spool.ReadUptime()
	if _, err := os.Lstat(i.getLongDowntimePath()); err == nil {
		progress.IsRecent = false
	} else if !progress.IsRecent && !lastAlive.IsZero() {
		if err := os.WriteFile(i.getLongDowntimePath(), nil, 0o600); err != nil {
			i.logger.Warn("cannot record the long downtime; the next start measures it again", "error", err)
		}
	}
	return progress
}

// verifyMirror repeats the verification of a state that only the mirror had, because the runtime directory
// may be an old copy too. The host has allocated during this boot, so its downtime is a short one.
func (i *instance) verifyMirror(progress verification.Progress) verification.Progress {
	_, markerErr := os.Lstat(i.getRestoreMarkerPath())
	defer os.Remove(i.getRestoreMarkerPath())
	isUnchecked := (i.recovery.Outcome == storage.RestoredFromMirror || markerErr == nil) && i.store.Err() == nil
	if isUnchecked && progress.Phase.AllowsAllocation() && i.node.Replica.Supports(replica.FeatureChangeCounts) && i.node.CountMembers() > 1 {
		progress.Phase = verification.Pending
		i.writeProgress(progress)
	}
	return progress
}

func (i *instance) writeProgress(progress verification.Progress) {
	encoded, err := json.Marshal(progress)
	// An empty file would count as confirmed, so the file appears whole.
	if err = errors.Join(err, renameio.WriteFile(i.getProgressPath(), encoded, 0o600)); err != nil {
		i.logger.Warn("cannot record the verification", "phase", progress.Phase, "error", err)
	}
}

// syncLog implements changecount.SyncLog.
func (i *instance) syncLog(sequence uint64, done func(error)) {
	var err error
	i.runInBackground(func() { err = i.store.Sync(sequence) }, func() { done(err) })
}

// syncOutput implements node.Config.SyncOutput.
func (i *instance) syncOutput(sequence uint64, done func(error)) {
	var err error
	i.runInBackground(func() { err = i.store.SyncPromise(sequence) }, func() { done(err) })
}

// saveProgress runs on the event loop.
func (i *instance) saveProgress(progress verification.Progress) {
	if progress.Phase.AllowsAllocation() {
		i.writeProgress(progress)
		i.startLastAlive.Do(func() { i.goroutines.Go(i.recordLastAlive) })
	}
	if progress.Phase != verification.Confirmed {
		i.logger.Warn("no peer has confirmed the state since the reboot", "phase", progress.Phase)
	}
	if !isClosed(i.verified) {
		close(i.verified)
	}
}

// recordLastAlive never runs on a host that may not allocate, whose next boot would
// otherwise find a short downtime. An update that is lost only lengthens the downtime.
func (i *instance) recordLastAlive() {
	endpoint := i.endpoint
	// With the fallback in the file, the next boot would take its unchanged address for a new one.
	if previous := i.readLastEndpoint(); i.lacksAddress && previous != "" {
		endpoint = previous
	}
	for isWritten := false; ; {
		_ = os.Remove(i.getLongDowntimePath()) // A failure only makes the next downtime a long one.
		if !isWritten || os.Chtimes(i.getLastAlivePath(), time.Time{}, time.Now()) != nil {
			isWritten = os.WriteFile(i.getLastAlivePath(), []byte(endpoint), 0o600) == nil
		}
		select {
		case <-i.lifetime.Done():
			return
		case <-time.After(lastAliveInterval):
		}
	}
}

// awaitVerification delays a query whose answer a stale state would falsify.
func (i *instance) awaitVerification() error {
	_, err := awaitLoop(i, queryTimeout, func(done func(api.Empty, error)) {
		i.node.AwaitVerification(i.loop.Now()+refill.RequestTimeout, func(err error) { done(api.Empty{}, err) })
	})
	if i.node.IsStale() {
		return errInstanceStopped
	}
	return convertRequestError(err)
}

func (i *instance) confirmState(api.Empty) (api.Empty, error) {
	return runOperation(i, func(done func(api.Empty, error)) {
		i.logger.Warn("the operator confirms the state", "phase", i.node.Verifier.Progress().Phase)
		done(api.Empty{}, i.node.ConfirmState())
	})
}
