package daemon

import (
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"syscall"
	"time"

	"ringlet/internal/api"
)

// serviceCIDRTimeout exceeds the Kubernetes agent's limit on one request.
const serviceCIDRTimeout = 6 * time.Second

// changePlanWithServiceCIDRs precedes a permanent change with a new read of the Services' ranges.
func (i *instance) changePlanWithServiceCIDRs(request api.PlanChange) (api.PlanChangeResult, error) {
	if request.AddedBlock != nil || request.IPv6Prefix.IsValid() {
		prefixes, err := readServiceCIDRs(i.config.Storage.RuntimeDirectory)
		if err != nil {
			return api.PlanChangeResult{}, api.NewError(api.OperationFailed,
				"cannot read the address ranges of the Kubernetes Services: %v; repeat the command when the API server answers", err)
		}
		i.agentServiceCIDRs.Store(&prefixes)
	}
	return i.changePlan(request)
}

// readServiceCIDRs returns no prefix unless a Kubernetes agent listens in runtimeDirectory.
func readServiceCIDRs(runtimeDirectory string) ([]netip.Prefix, error) {
	connection, err := net.Dial("unix", api.GetServiceCIDRSocketPath(runtimeDirectory))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer connection.Close()
	var reply api.ServiceCIDRReply
	if err := errors.Join(connection.SetDeadline(time.Now().Add(serviceCIDRTimeout)), json.NewDecoder(connection).Decode(&reply)); err != nil {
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
