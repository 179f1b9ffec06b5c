package daemon

import (
	"net/netip"

	"ringlet/internal/core/overlap"
	"ringlet/internal/platform/hostnetwork"
	"ringlet/internal/runtime/scan"
)

// newNetworkReader reads the kernel only if the daemon also scans its namespaces.
func (i *instance) newNetworkReader() overlap.Reader {
	return func(isRelevant func(netip.Prefix) bool) (network overlap.Network) {
		if i.runtimes.scanMode != scan.Off {
			network = hostnetwork.ReadNetwork(isRelevant)
		}
		network.ServiceCIDRs = i.config.ServiceCIDRs
		return network
	}
}

func readHostInterfaces() ([]overlap.Interface, error) {
	network := hostnetwork.ReadNetwork(nil)
	return network.Interfaces, network.Err
}
