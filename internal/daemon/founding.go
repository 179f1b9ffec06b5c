package daemon

import (
	"net"

	"ringlet/internal/api"
)

// checkSeeds refuses to found a cluster that other machines can reach but that has
// no seeds: the same configuration on the next host would found another one.
func (i *instance) checkSeeds(request api.InitRequest) error {
	listener, _ := i.transport.Address().(*net.TCPAddr)
	if len(i.config.Seeds) > 0 || request.IsStandalone || listener.IP.IsLoopback() || i.config.ClusterID != 0 || i.node.Replica.Genesis() != nil {
		return nil
	}
	return api.NewError(api.InvalidRequest, "the daemon has no --join seeds, so init would found a cluster of this host alone, beside any other on %s; "+
		"set `join` and restart the daemon, or run `ringlet init --standalone` if this is the block's only cluster", i.config.Block.Prefix)
}
