package schedule

import (
	"net/netip"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/simulator"
)

// shareGateway lets one host import an address that the interfaces of others have too, and reserves it.
func (r *run) shareGateway() {
	importer := r.drawHost()
	call := importer.Allocate(simulator.SharedGatewayID).Wait()
	if call.Err != nil {
		r.ReportViolation(simulator.Liveness, "%s cannot allocate a gateway before any fault: %v", importer, call.Err)
	}
	r.survivor.Counters.Increment("schedule.share_gateway")
	other := drawElement(r, r.FilterHosts(func(host *simulator.Host) bool { return host != importer }))
	for _, sharer := range append(r.drawGroup(), other) {
		sharer.Kernel.HostAddresses.Add(call.Result)
	}
	prefix := netip.PrefixFrom(r.Block.ToAddress(call.Result), 32)
	change := block.Change{Reserved: &block.Reservation{Prefix: prefix, IsStatic: true, IsShared: true}}
	if err := importer.ChangePlan(change).Wait().Err; err != nil {
		r.ReportViolation(simulator.Liveness, "%s cannot reserve a gateway before any fault: %v", importer, err)
	}
	r.SharedGateways.Add(call.Result)
}

func (r *run) claimSharedGateways() {
	for _, offset := range r.SharedGateways.ToArray() {
		r.drawHost().Claim(offset)
	}
}

// removeSharedGateways precedes the test of quiescence, because hosts keep claiming a gateway that they share.
func (r *run) removeSharedGateways() {
	for _, host := range r.Hosts {
		host.Kernel.HostAddresses.Clear()
	}
}
