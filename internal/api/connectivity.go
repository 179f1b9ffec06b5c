package api

import "net/netip"

// ConnectivityPath sends packets between temporary containers on a sample of the hosts.
const ConnectivityPath = CheckPath + "/connectivity"

// The range of ConnectivityRequest.MTU. IPv6 needs the minimum.
const MinProbeMTU, MaxProbeMTU = 1280, 65535

// ConnectivityRequest is the body of ConnectivityPath.
type ConnectivityRequest struct {
	// MTU is that of the temporary containers. 0 selects the default of ringlet-veth.
	MTU int `json:"mtu,omitempty"`
}

// ConnectivityResult is the reply of ConnectivityPath.
type ConnectivityResult struct {
	// HostCount, SiteCount and PairCount describe what was probed.
	HostCount int                `json:"host_count"`
	SiteCount int                `json:"site_count"`
	PairCount int                `json:"pair_count"`
	Failed    []ConnectivityLoss `json:"failed_pairs"`
	// Unprobed lists the hosts of the sample that could not take part.
	Unprobed []UncheckedHost `json:"unprobed_hosts"`
}

// ConnectivityLoss says that a container of From, or that host itself, got no reply from one of To, at Address.
type ConnectivityLoss struct {
	From    Host       `json:"from"`
	To      Host       `json:"to"`
	Address netip.Addr `json:"address"`
	// PacketBytes is the size of the lost packets if small ones have passed, and otherwise 0.
	PacketBytes int `json:"packet_bytes,omitempty"`
	// IsFromHost means that the container of From got a reply, but From itself did not.
	IsFromHost bool `json:"from_host,omitempty"`
}

// HostRouteProblems is what one host's status says about its routes, in a check.
type HostRouteProblems struct {
	Host     Host     `json:"host"`
	Problems []string `json:"problems"`
}

// ListProblems returns the problems and the error of s.
func (s RouteStatus) ListProblems() []string {
	if s.Error == "" {
		return s.Problems
	}
	return append([]string{s.Error}, s.Problems...)
}
