package gc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// listPodmanIDs returns the ID of every container, running or not.
func listPodmanIDs(ctx context.Context, socket runtimeSocket) ([]string, error) {
	return listObjectIDs(ctx, socket, "/v3.0.0/libpod/containers/json?all=true")
}

// dockerNetwork is the part of a network's description that names addresses.
type dockerNetwork struct {
	ID, Scope  string
	ConfigOnly bool
	// EnableIPv4 is nil before Docker 28.
	EnableIPv4, EnableIPv6 *bool
	IPAM                   struct {
		Driver string
		Config []struct {
			Subnet             netip.Prefix
			AuxiliaryAddresses map[string]string
		}
	}
	// Containers also has the endpoints that belong to no container.
	Containers map[string]struct{ IPv4Address, IPv6Address, Name string }
}

// inspectDockerNetworks also returns the endpoint and auxiliary addresses of every network
// that does not use Docker's own allocator, each with its container's name or AuxiliaryName.
func inspectDockerNetworks(ctx context.Context, socket runtimeSocket) ([]dockerNetwork, map[netip.Addr]string, error) {
	ids, err := listObjectIDs(ctx, socket, "/networks")
	if err != nil {
		return nil, nil, err
	}
	if len(ids) == 0 {
		return nil, nil, errors.New("/networks is empty, but Docker always has predefined networks")
	}
	var networks []dockerNetwork
	names := make(map[netip.Addr]string)
	for _, id := range ids {
		var network dockerNetwork
		err := getJSON(ctx, socket, "/networks/"+url.PathEscape(id), &network)
		if err != nil && isNetworkRemoved(ctx, socket, id) {
			continue
		}
		if err != nil {
			return nil, nil, err
		}
		if err := network.addAddresses(names); err != nil {
			return nil, nil, fmt.Errorf("network %q: %w", id, err)
		}
		networks = append(networks, network)
	}
	return networks, names, nil
}

// isNetworkRemoved reports whether a new list omits the network id, which then has no endpoints.
func isNetworkRemoved(ctx context.Context, socket runtimeSocket, id string) bool {
	ids, err := listObjectIDs(ctx, socket, "/networks")
	return err == nil && len(ids) > 0 && !slices.Contains(ids, id)
}

// listSubnets returns nothing for a network that uses Docker's own allocator.
func (n dockerNetwork) listSubnets() (subnets []netip.Prefix) {
	for _, config := range n.IPAM.Config {
		if n.IPAM.Driver != "default" {
			subnets = append(subnets, config.Subnet)
		}
	}
	return subnets
}

// DockerNamesEndpoints reports whether the engine passes an endpoint's name to an IPAM driver, as from Docker 29.
func DockerNamesEndpoints(ctx context.Context, socketPath string) (bool, error) {
	const firstMinorVersion = 52
	var version struct{ APIVersion string }
	if err := getJSON(ctx, runtimeSocket(socketPath), "/version", &version); err != nil {
		return false, err
	}
	var major, minor int
	_, err := fmt.Sscanf(version.APIVersion, "%d.%d", &major, &minor)
	return major > 1 || minor >= firstMinorVersion, err
}

// ListDockerStaticAddresses returns the --ip and --ip6 of every container, also of one that is starting.
func ListDockerStaticAddresses(ctx context.Context, socketPath string) (addresses []netip.Addr, err error) {
	var containers []struct {
		NetworkSettings struct {
			Networks map[string]struct {
				IPAMConfig struct{ IPv4Address, IPv6Address netip.Addr }
			}
		}
	}
	err = getJSON(ctx, runtimeSocket(socketPath), "/containers/json?all=true", &containers)
	for _, container := range containers {
		for _, endpoint := range container.NetworkSettings.Networks {
			addresses = append(addresses, endpoint.IPAMConfig.IPv4Address, endpoint.IPAMConfig.IPv6Address)
		}
	}
	return addresses, err
}

// ListDockerSubnets returns the subnets of each network that does not use Docker's own allocator.
func ListDockerSubnets(ctx context.Context, socketPath string) (subnets [][]netip.Prefix, err error) {
	var networks []dockerNetwork
	err = getJSON(ctx, runtimeSocket(socketPath), "/networks", &networks)
	for _, network := range networks {
		subnets = append(subnets, network.listSubnets())
	}
	return subnets, err
}

// ListDockerNetworkIDs returns the networks for which mayHavePool is true. It fails if one with another
// allocator than Docker's own is a Swarm's, which Docker lists before it requests the network's pool.
func ListDockerNetworkIDs(ctx context.Context, socketPath string, subnet netip.Prefix, auxiliary []netip.Addr) (ids []string, _ error) {
	var networks []dockerNetwork
	if err := getJSON(ctx, runtimeSocket(socketPath), "/networks", &networks); err != nil {
		return nil, err
	}
	for _, network := range networks {
		if network.Scope == "swarm" && network.IPAM.Driver != "default" && network.IPAM.Driver != "" {
			return nil, fmt.Errorf("the network %q belongs to a Swarm", network.ID)
		}
		if network.mayHavePool(subnet, auxiliary) {
			ids = append(ids, network.ID)
		}
	}
	return ids, nil
}

// mayHavePool is false if subnet is valid, and n requests no pool from a remote driver, has its family
// disabled, lists other subnets of that family instead, or lists other auxiliary addresses in it than auxiliary.
func (n dockerNetwork) mayHavePool(subnet netip.Prefix, auxiliary []netip.Addr) bool {
	if !subnet.IsValid() {
		return true
	} else if n.ConfigOnly || n.IPAM.Driver == "default" {
		return false
	}
	hasFamily := false
	for _, config := range n.IPAM.Config {
		hasFamily = hasFamily || config.Subnet.Addr().BitLen() == subnet.Addr().BitLen()
		if config.Subnet.Masked() == subnet && matchesAuxiliary(config.AuxiliaryAddresses, subnet, auxiliary) {
			return true
		}
	}
	isEnabled := n.EnableIPv4
	if subnet.Addr().Is6() {
		isEnabled = n.EnableIPv6
	}
	return !hasFamily && (isEnabled == nil || *isEnabled)
}

// matchesAuxiliary reports whether listed can be the complete list of a pool subnet that has requested the distinct addresses of auxiliary.
func matchesAuxiliary(listed map[string]string, subnet netip.Prefix, auxiliary []netip.Addr) bool {
	for _, text := range listed {
		if address, _ := netip.ParseAddr(text); subnet.Contains(address) && !slices.Contains(auxiliary, address) {
			return false
		}
	}
	return len(listed) >= len(auxiliary)
}

func (n dockerNetwork) addAddresses(names map[netip.Addr]string) error {
	// A Swarm network has null for its endpoints.
	isEmptySwarmNetwork := n.Scope == "swarm" && n.Containers == nil
	if n.IPAM.Driver == "default" || isEmptySwarmNetwork {
		return nil
	}
	if n.Containers == nil {
		return errors.New("the field Containers is missing")
	}
	nameByText := map[string]string{}
	for _, config := range n.IPAM.Config {
		for _, text := range config.AuxiliaryAddresses {
			nameByText[text] = AuxiliaryName
		}
	}
	for _, endpoint := range n.Containers {
		for _, prefix := range []string{endpoint.IPv4Address, endpoint.IPv6Address} {
			if text, _, _ := strings.Cut(prefix, "/"); text != "" {
				nameByText[text] = endpoint.Name
			}
		}
	}
	for text, name := range nameByText {
		address, err := netip.ParseAddr(text)
		if err != nil {
			return err
		}
		names[address] = name
	}
	return nil
}

func listObjectIDs(ctx context.Context, socket runtimeSocket, path string) ([]string, error) {
	var objects []struct{ ID string }
	if err := getJSON(ctx, socket, path, &objects); err != nil {
		return nil, err
	}
	if objects == nil {
		return nil, fmt.Errorf("%s returned null, expected an array", path)
	}
	ids := make([]string, len(objects))
	for index, object := range objects {
		ids[index] = object.ID
	}
	return ids, nil
}

func getJSON(ctx context.Context, socket runtimeSocket, path string, result any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://localhost"+path, nil)
	if err != nil {
		return err
	}
	body, _, err := socket.sendRequest(request, nil)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(body, result); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}
