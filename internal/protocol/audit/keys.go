package audit

import (
	"maps"
	"slices"
	"strings"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
)

// SurveyKeys asks every host for the fingerprints of its keys, and calls done once.
func (a *Auditor) SurveyKeys(done func(api.KeyStatus, error)) {
	if err := a.CheckReady(); err != nil {
		done(api.KeyStatus{}, err)
		return
	}
	hostsByKeys := map[string]hostSet{}
	a.startFleetPoll(poll{request: pollRequest{NeedsKeys: true}, receive: func(from hostid.Node, answer *report) {
		// Only the first key, which the host presents, has a position that matters.
		fingerprints := slices.Clone(answer.KeyFingerprints)
		slices.Sort(fingerprints[min(1, len(fingerprints)):])
		keys := strings.Join(fingerprints, " ")
		if hostsByKeys[keys] == nil {
			hostsByKeys[keys] = hostSet{}
		}
		hostsByKeys[keys][from] = answer.describeHost()
	}, done: func(unreached hostSet) {
		status := api.KeyStatus{Groups: []api.KeyGroup{}, Unreached: unreached.listHosts()}
		for _, keys := range slices.Sorted(maps.Keys(hostsByKeys)) {
			status.Groups = append(status.Groups, api.KeyGroup{Fingerprints: strings.Fields(keys), Hosts: hostsByKeys[keys].listHosts()})
		}
		done(status, nil)
	}})
}
