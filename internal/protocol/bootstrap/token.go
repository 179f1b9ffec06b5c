package bootstrap

import (
	"ringlet/internal/advice"
	"ringlet/internal/api"
)

// Token is a host's copy of the one-time permission to found a cluster. A reinstalled host has the key and
// the settings of a first installation, but no token. The methods run on the event loop.
type Token interface {
	IsPresent() bool
	// IsValid is false for a token that RecordUse has invalidated, which is present until Delete.
	IsValid() bool
	// Delete removes the token once the log is durable up to its barrier.
	Delete()
	// RecordUse invalidates the tokens of the current keys that the host cannot find now.
	RecordUse()
}

// SetToken gives the host a token. It must precede Start.
func (f *Founder) SetToken(token Token) { f.token = token }

func (f *Founder) hasToken() bool { return f.token != nil && f.token.IsValid() }

// DeleteUsedToken runs on every host that has a cluster, whichever host has founded it.
// A new key may have a token too, so the daemon calls it after each reload of the keys.
func (f *Founder) DeleteUsedToken() {
	if f.replica.Genesis() == nil || f.token == nil {
		return
	}
	if f.token.IsPresent() {
		f.environment.Log.RaiseBarrier()
		f.token.Delete()
	}
	f.token.RecordUse()
}

func newMissingTokenError() error {
	return api.NewRefusal(api.OperationFailed, advice.CauseNoFoundingToken,
		"nothing was founded, because no waiting host has the founding token KEY_FILE.token, "+
			"which keygen writes and the first founding deletes; so a cluster may exist")
}
