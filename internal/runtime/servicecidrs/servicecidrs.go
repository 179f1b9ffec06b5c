// Package servicecidrs reads the ranges of Kubernetes Services, and finds those that overlap the address plan.
package servicecidrs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/overlap"
	"ringlet/internal/core/replica"
)

// ReadFromAgent returns no prefix unless a Kubernetes agent listens in runtimeDirectory.
func ReadFromAgent(ctx context.Context, runtimeDirectory string) ([]netip.Prefix, error) {
	connection, err := net.Dial("unix", api.GetServiceCIDRSocketPath(runtimeDirectory))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var reply api.ServiceCIDRReply
	if err := errors.Join(connection.SetDeadline(time.Now().Add(api.ServiceCIDRTimeout+time.Second)), json.NewDecoder(connection).Decode(&reply)); err != nil {
		return nil, err
	}
	if reply.Error != "" {
		return nil, errors.New(reply.Error)
	}
	prefixes := make([]netip.Prefix, len(reply.CIDRs))
	for index, cidr := range reply.CIDRs {
		if prefixes[index], err = netip.ParsePrefix(cidr); err != nil {
			return nil, err
		}
	}
	return prefixes, nil
}

// DescribeOverlaps reports the Service ranges that were created inside a block.
func DescribeOverlaps(state *replica.Replica, serviceCIDRs []netip.Prefix) (notices []string) {
	plan := state.Plan()
	overlapsBlock := func(prefix netip.Prefix) bool { return slices.ContainsFunc(plan.ListPrefixes(), prefix.Overlaps) }
	if state.Genesis() == nil || !slices.ContainsFunc(serviceCIDRs, overlapsBlock) {
		return nil
	}
	for _, finding := range overlap.ComputeAddition(nil, plan).FindOverlaps(overlap.Network{ServiceCIDRs: serviceCIDRs}) {
		if finding.Kind == overlap.ServiceCIDR {
			notices = append(notices, fmt.Sprintf("the Service CIDR %s overlaps the containers' addresses, so a Service and a container can get the same address; "+
				"remove that range, or run `ringlet reserve CIDR` for the addresses that overlap", finding.Prefix))
		}
	}
	return notices
}
