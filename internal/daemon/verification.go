package daemon

import (
	"os"
	"path/filepath"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/refill"
)

const verificationPollInterval = 5 * time.Millisecond

// getVerifiedMarkerPath names an empty file that exists once the state has been
// compared with a peer's during this boot. The mirror does not prove that: the
// store creates it before the comparison, and the daemon may be killed in between.
func (i *instance) getVerifiedMarkerPath() string {
	return filepath.Join(i.config.Storage.RuntimeDirectory, "verified-"+i.config.Storage.Machine.BootID)
}

// beginVerification reports whether the node must ask its peers before it serves.
func (i *instance) beginVerification() (needsVerification bool, err error) {
	if i.recovery.Outcome == storage.IntactWithoutMirror {
		return true, os.RemoveAll(i.getVerifiedMarkerPath())
	}
	_, err = os.Stat(i.getVerifiedMarkerPath())
	return err != nil, nil
}

// pollVerification runs on the event loop, for at most the node's verification timeout.
func (i *instance) pollVerification() {
	switch i.node.State() {
	case node.Verifying:
		i.loop.AfterFunc(verificationPollInterval, i.pollVerification)
	case node.Stale:
	default:
		if err := os.WriteFile(i.getVerifiedMarkerPath(), nil, 0o600); err != nil {
			i.logger.Warn("cannot record the verification; the next start repeats it", "error", err)
		}
		close(i.verified)
	}
}

// awaitVerification delays requests after a reboot. The allocator answers a
// repeated request in every mode, but a stale state may hold an address that has
// since gone to another container.
func (i *instance) awaitVerification() error {
	if !isClosed(i.verified) {
		select {
		case <-i.verified:
		case <-i.stale:
		case <-time.After(refill.RequestTimeout):
			return api.NewError(api.NotReady, "the host has rebooted and is comparing its state with its peers; retry shortly")
		}
	}
	if isClosed(i.stale) {
		return errInstanceStopped
	}
	return nil
}
