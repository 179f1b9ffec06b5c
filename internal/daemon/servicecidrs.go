package daemon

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
)

// describeServiceOverlaps reports the Service ranges that were created inside a block. It runs on the event loop.
func (i *instance) describeServiceOverlaps() (notices []string) {
	plan := i.node.Replica.Plan()
	overlapsBlock := func(prefix netip.Prefix) bool { return slices.ContainsFunc(plan.ListPrefixes(), prefix.Overlaps) }
	if i.node.Replica.Genesis() == nil || !slices.ContainsFunc(i.config.ServiceCIDRs, overlapsBlock) {
		return nil
	}
	for _, finding := range overlap.ComputeAddition(nil, plan).FindOverlaps(overlap.Network{ServiceCIDRs: i.config.ServiceCIDRs}) {
		if finding.Kind == overlap.ServiceCIDR {
			notices = append(notices, fmt.Sprintf("the Service CIDR %s overlaps the containers' addresses, so a Service and a container can get the same address; "+
				"remove that range, or run `ringlet reserve CIDR` for the addresses that overlap", finding.Prefix))
		}
	}
	return notices
}

// readServiceCIDRs returns no prefix unless a Kubernetes agent listens in the runtime directory.
func (i *instance) readServiceCIDRs() ([]netip.Prefix, error) {
	connection, err := net.Dial("unix", api.GetServiceCIDRSocketPath(i.config.Storage.RuntimeDirectory))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer connection.Close()
	defer context.AfterFunc(i.lifetime, func() { _ = connection.Close() })()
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
