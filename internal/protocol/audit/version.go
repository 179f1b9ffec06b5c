package audit

import (
	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

// GetClusterVersion asks every host which versions it supports, and calls done once.
func (a *Auditor) GetClusterVersion(done func(api.ClusterVersion, error)) {
	if err := a.admitOperation(); err != nil {
		done(api.ClusterVersion{}, err)
		return
	}
	outdated := []api.Host{}
	a.pollFleet(pollRequest{}, a.listTargets(), func(_ hostid.Node, answer *report) {
		if answer.MaxVersion < replica.MaxVersion {
			outdated = append(outdated, answer.describeHost())
		}
	}, func(unreached targetSet) {
		done(api.ClusterVersion{
			Version: int(a.state.Version()), MaxVersion: int(replica.MaxVersion), Outdated: sortHosts(outdated), Unreached: unreached.listHosts(),
		}, nil)
	})
}
