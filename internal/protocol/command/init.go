package command

import (
	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/overlap"
	"ringlet/internal/protocol/bootstrap"
)

// InitRequest is the parameter of InitCluster.
type InitRequest struct {
	api.InitRequest
	// LacksSeeds means that other machines can reach the daemon, and that it has neither seeds nor a cluster ID.
	LacksSeeds bool
}

// InitCluster founds a cluster, unless the host has one. It refuses if any seed does not answer.
// Another silent host is no founder, and runs the overlap check when it joins.
// On such a host, request.AllowsRouted accepts a network around a block.
func (r *Runner) InitCluster(request InitRequest, done func(bootstrap.InitResult, error)) {
	// The same configuration on the next host would found another cluster.
	if request.LacksSeeds && !request.IsStandalone && r.node.Replica.Genesis() == nil {
		done(bootstrap.InitResult{}, api.NewRefusal(api.InvalidRequest, advice.CauseNoSeeds, "the daemon has no --join seeds, so init would found a cluster of this host alone, "+
			"beside any other on %s; set `join` and restart the daemon", r.node.Replica.Block().Prefix))
		return
	}
	if request.AllowsRouted {
		r.node.AllowSurroundingNetworks()
	}
	options := bootstrap.InitOptions{NeedsImport: request.NeedsImport, NeedsToken: !request.WithoutToken}
	if request.NeedsImport {
		// The allocator that the import replaces has bridges and routes in the block.
		options.Tolerated = overlap.InterfaceNetwork
	} else if request.AllowsRouted {
		options.Tolerated = overlap.Route
	}
	r.node.Founder.Init(options, func(result bootstrap.InitResult, err error) { done(result, r.convertOverlapError(err)) })
}
