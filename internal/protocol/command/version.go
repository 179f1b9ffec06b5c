package command

import (
	"cmp"
	"maps"
	"slices"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/audit"
)

// ServeClusterVersion reports which hosts support the local daemon's version, and raises the cluster's if
// request.ShouldRaise. A large fleet always has a silent host, so it proceeds and names those hosts, if
// most hosts of every site have answered. An older daemon among them is refused when it returns.
func (r *Runner) ServeClusterVersion(request api.ClusterVersionRequest, done func(api.ClusterVersion, error)) {
	if err := r.Auditor.CheckReady(); err != nil {
		done(api.ClusterVersion{}, err)
		return
	}
	r.Auditor.SurveyFleet(func(survey *audit.Survey) {
		result := api.ClusterVersion{
			MaxVersion: int(replica.MaxVersion), Unreached: survey.ListUnreached(),
			Outdated: survey.SelectHosts(func(answer audit.SurveyAnswer) bool { return answer.MaxVersion < replica.MaxVersion }),
		}
		err := request.CheckCanceled()
		if err == nil && request.ShouldRaise && !request.IsForced && r.node.Replica.Version() < replica.MaxVersion {
			err = cmp.Or(r.checkRecoveryFinished(), r.checkUpgraded(&result, survey.ListReachable()))
		}
		if request.ShouldRaise && err == nil {
			err = r.node.Replica.RaiseVersion(replica.MaxVersion)
		}
		result.Version = int(r.node.Replica.Version())
		done(result, err)
	})
}

func (r *Runner) checkUpgraded(result *api.ClusterVersion, reachable []api.Host) error {
	if len(result.Outdated) > 0 {
		return r.refuseCommand(advice.CauseUpgradeUnconfirmed, "these hosts run a daemon that does not support cluster version %d: %s; upgrade them first",
			result.MaxVersion, formatList("%q", result.Outdated))
	}
	// marginBySite is the number of reachable hosts minus that of unreached ones.
	marginBySite := map[string]int{}
	for _, host := range reachable {
		marginBySite[host.Site]++
	}
	for _, host := range result.Unreached {
		marginBySite[host.Site]--
	}
	maps.DeleteFunc(marginBySite, func(_ string, margin int) bool { return margin > 0 })
	if len(marginBySite) == 0 {
		return nil
	}
	return r.refuseCommand(advice.CauseUpgradeUnconfirmed, "these sites may run an older daemon, because at most half of their hosts have answered: %s; retry once they are reachable",
		formatList("%q", slices.Sorted(maps.Keys(marginBySite))))
}
