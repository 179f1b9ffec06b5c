package command

import (
	"ringlet/internal/api"
	"ringlet/internal/protocol/recovery"
)

// RecoverSites gives new voters to the sites that have lost their quorum with the hosts of destroyed.
func (r *Runner) RecoverSites(destroyed []string, done func(recovery.Result, error)) {
	r.checkDestroyed(destroyed, func(_ []api.UncheckedHost, err error) {
		if err != nil {
			done(recovery.Result{}, err)
			return
		}
		r.node.Recovery.Recover(destroyed, done)
	})
}
