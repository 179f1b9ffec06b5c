package savedstate

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"time"

	"ringlet/internal/platform/storage/statedir"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/runtime/cni/spool"
)

const (
	// LastAliveFileName names the file in the data directory that holds the host's endpoint. Its
	// modification time is when the host was last known to be allocating.
	LastAliveFileName = "last-alive"
	lastAliveInterval = 30 * time.Second
	// longDowntimeFileName exists from the moment that the host finds a long or negative downtime
	// until the host allocates, so that no change of the clock makes that downtime a short one.
	longDowntimeFileName = statedir.LongDowntimeFileName
)

func (s *State) getLastAlivePath() string { return filepath.Join(s.dataDirectory, LastAliveFileName) }

func (s *State) getLongDowntimePath() string {
	return filepath.Join(s.dataDirectory, longDowntimeFileName)
}

// readLastEndpoint returns "" if the file is missing, or a power loss has zeroed it.
// The member table has the endpoint too.
func (s *State) readLastEndpoint() string {
	content, _ := os.ReadFile(s.getLastAlivePath())
	if _, _, err := net.SplitHostPort(string(content)); err != nil {
		return ""
	}
	return string(content)
}

// LoadProgress returns the progress of the verification in this boot. The mirror does not show that:
// the store creates it before the verification, and the daemon may be killed in between.
func (s *State) LoadProgress() verification.Progress {
	// A daemon of cluster version 1 saves no phase.
	progress := verification.Progress{Phase: verification.Confirmed, IsRecent: true, Uptime: spool.ReadUptime()}
	_, err := os.Lstat(s.getLongDowntimePath())
	hasLongDowntime := err == nil
	if json.Unmarshal(s.Directories().GetVerification().Progress, &progress) == nil {
		progress.IsRecent = !hasLongDowntime || progress.Phase == verification.Confirmed
		return progress
	}
	var lastAlive time.Time
	if info, err := os.Stat(s.getLastAlivePath()); err == nil {
		lastAlive = info.ModTime()
	}
	progress = verification.BeginBoot(time.Now(), lastAlive, s.readLastEndpoint(), spool.ReadUptime())
	if hasLongDowntime {
		progress.IsRecent = false
	} else if !progress.IsRecent && !lastAlive.IsZero() {
		s.recordLongDowntime()
	}
	return progress
}

func (s *State) recordLongDowntime() {
	if err := s.Directories().WriteFile(s.getLongDowntimePath(), nil); err != nil {
		s.logger.Warn("cannot record the long downtime; the next start measures it again", "error", err)
	}
}

// VerifyRestore repeats the verification of a state that only the mirror had, because the runtime directory
// may be an old copy too. The host has allocated during this boot, so its downtime is a short one.
func (s *State) VerifyRestore(progress verification.Progress, hasPeers bool) verification.Progress {
	if !s.Directories().GetVerification().IsRestored || !progress.Phase.AllowsAllocation() {
		return progress
	}
	if hasPeers && s.Err() == nil {
		progress.Phase = verification.Pending
	}
	s.SaveProgress(progress)
	return progress
}

// SaveProgress keeps progress for the later starts of this boot.
func (s *State) SaveProgress(progress verification.Progress) {
	encoded, err := json.Marshal(progress)
	if err == nil {
		err = s.Directories().SaveVerification(statedir.Verification{Progress: encoded})
	}
	if err != nil {
		s.logger.Warn("cannot record the verification", "phase", progress.Phase, "error", err)
	}
}

// RecordLastAlive runs until ctx ends. It touches the file only while the host may allocate, because the next boot
// would otherwise find a short downtime. An update that is lost only lengthens the downtime. updates delivers
// whether the host may allocate, or else has had a long downtime.
// isFallback means that endpoint is not the host's address, because the machine had none at the start.
func (s *State) RecordLastAlive(ctx context.Context, endpoint string, isFallback bool, updates <-chan bool) {
	// With the fallback in the file, the next boot would take its unchanged address for a new one.
	if previous := s.readLastEndpoint(); isFallback && previous != "" {
		endpoint = previous
	}
	for isWritten, mayAllocate := false, false; ; {
		var refresh <-chan time.Time
		if mayAllocate {
			_ = os.Remove(s.getLongDowntimePath()) // A failure only makes the next downtime a long one.
			if !isWritten || os.Chtimes(s.getLastAlivePath(), time.Time{}, time.Now()) != nil {
				isWritten = os.WriteFile(s.getLastAlivePath(), []byte(endpoint), 0o600) == nil
			}
			refresh = time.After(lastAliveInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-refresh:
		case mayAllocate = <-updates:
			if !mayAllocate {
				s.recordLongDowntime()
			}
		}
	}
}
