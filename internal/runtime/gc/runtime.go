package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"ringlet/internal/core/container"
	"ringlet/internal/runtime/cni"
)

const (
	listTimeout = time.Minute
	// runtimeIDLength is the number of hexadecimal digits in a container ID.
	runtimeIDLength = 64
)

// DefaultDockerSocket is the path of the Docker engine's API.
const DefaultDockerSocket = "/run/docker.sock"

// NewRuntimeSource returns the source for runtime, which is cri, docker or
// podman. An empty socketPath selects the runtime's default. networks names the
// CNI networks that only this runtime uses.
func NewRuntimeSource(runtime, socketPath string, networks []string) (Source, error) {
	socket := runtimeSocket(strings.TrimPrefix(socketPath, "unix://"))
	var source containerSource
	for _, network := range networks {
		source.networks = append(source.networks, strings.TrimSpace(network))
	}
	switch strings.ToLower(runtime) {
	case "docker":
		if len(networks) > 0 {
			return nil, errors.New("the runtime docker does not use CNI networks, so name none")
		}
		return dockerSource{socket: cmp.Or(socket, DefaultDockerSocket)}, nil
	case "cri":
		source.socket, source.listIDs = cmp.Or(socket, "/run/containerd/containerd.sock"), listSandboxIDs
	case "podman":
		source.socket, source.listIDs = cmp.Or(socket, "/run/podman/podman.sock"), listPodmanIDs
	default:
		return nil, fmt.Errorf("the runtime is %q, expected cri, docker or podman", runtime)
	}
	if len(networks) == 0 {
		return nil, fmt.Errorf("the runtime %s requires the name of a CNI network that only it uses", runtime)
	}
	return source, nil
}

// criSocketPaths are relative to /run.
var criSocketPaths = []string{"containerd/containerd.sock", "crio/crio.sock", "cri-dockerd.sock", "k3s/containerd/containerd.sock"}

// listStandardSources returns the runtimes that may have their sockets in runDirectory.
func listStandardSources(runDirectory string) map[runtimeSocket]Source {
	locateSocket := func(path string) runtimeSocket { return runtimeSocket(filepath.Join(runDirectory, path)) }
	dockerSocket, podmanSocket := locateSocket("docker.sock"), locateSocket("podman/podman.sock")
	sources := map[runtimeSocket]Source{
		dockerSocket: dockerSource{socket: dockerSocket},
		podmanSocket: containerSource{socket: podmanSocket, listIDs: listPodmanIDs},
	}
	for _, path := range criSocketPaths {
		sources[locateSocket(path)] = containerSource{socket: locateSocket(path), listIDs: listSandboxIDs}
	}
	return sources
}

// containerSource is a runtime that uses CNI.
type containerSource struct {
	socket runtimeSocket
	// networks is empty to cover every network.
	networks []string
	listIDs  func(context.Context, runtimeSocket) ([]string, error)
}

// Covers omits container IDs of another form, such as those of ctr, Nomad and
// Buildah, which the runtime never lists.
func (s containerSource) Covers(candidate Candidate) bool {
	attachment, isAttachment := cni.ParseAllocationID(candidate.ID)
	return isAttachment && (len(s.networks) == 0 || slices.Contains(s.networks, attachment.Network)) && isRuntimeID(attachment.ContainerID)
}

func (s containerSource) ReadLiveSet(ctx context.Context) (LiveSet, error) {
	ids, err := s.listIDs(ctx, s.socket)
	if err != nil {
		return LiveSet{}, fmt.Errorf("list the containers at %s: %w", s.socket, err)
	}
	isListed := make(map[string]bool, len(ids))
	for _, id := range ids {
		if err := cni.ValidateName(id); err != nil {
			return LiveSet{}, fmt.Errorf("%s listed an invalid container ID: %w", s.socket, err)
		}
		isListed[id] = true
	}
	return LiveSet{Contains: func(candidate Candidate) bool {
		attachment, _ := cni.ParseAllocationID(candidate.ID)
		return isListed[attachment.ContainerID]
	}}, nil
}

func isRuntimeID(id string) bool {
	return len(id) == runtimeIDLength && strings.Trim(id, "0123456789abcdef") == ""
}

// dockerSource matches by address, since Docker sends the driver no container ID.
type dockerSource struct {
	socket runtimeSocket
}

func (dockerSource) Covers(candidate Candidate) bool { return candidate.Kind == container.KindDocker }

func (s dockerSource) ReadLiveSet(ctx context.Context) (LiveSet, error) {
	networks, names, err := inspectDockerNetworks(ctx, s.socket)
	if err != nil {
		return LiveSet{}, fmt.Errorf("list the endpoints at %s: %w", s.socket, err)
	}
	countNetworks := func(candidate Candidate) (count int) {
		for _, network := range networks {
			if slices.ContainsFunc(network.listSubnets(), func(subnet netip.Prefix) bool {
				return subnet.Contains(candidate.Address) || subnet.Contains(candidate.IPv6Address)
			}) {
				count++
				if network.Scope == "swarm" {
					return math.MaxInt // Its addresses are also those of other hosts' endpoints.
				}
			}
		}
		return count
	}
	return LiveSet{Names: names, countNetworks: countNetworks, Contains: func(candidate Candidate) bool {
		_, isListed := names[candidate.Address]
		_, isIPv6Listed := names[candidate.IPv6Address]
		return isListed || isIPv6Listed
	}}, nil
}

// runtimeSocket is the path of a runtime's API socket.
type runtimeSocket string

// errDockerStopped prevents a connection that would make systemd start dockerd.
var errDockerStopped = errors.New("dockerd is stopped: the socket's directory has no docker.pid, and no dockerd listens on its docker.sock")

// checkActivation returns errDockerStopped for a standard socket that starts dockerd on demand.
func (s runtimeSocket) checkActivation() error {
	directory, name := filepath.Split(string(s))
	if name != "docker.sock" && name != "cri-dockerd.sock" {
		return nil
	}
	if _, err := os.Stat(filepath.Join(directory, "docker.pid")); err != nil && findListeningDockerd(filepath.Join(directory, "docker.sock")) == 0 {
		return errDockerStopped
	}
	return nil
}

// sendRequest returns the body of a 200 response, and its headers merged with its trailers.
func (s runtimeSocket) sendRequest(request *http.Request, protocols *http.Protocols) ([]byte, http.Header, error) {
	if err := s.checkActivation(); err != nil {
		return nil, nil, err
	}
	transport := &http.Transport{
		Protocols:         protocols,
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", string(s))
		},
	}
	response, err := (&http.Client{Transport: transport, Timeout: listTimeout}).Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := readLimited(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s returned %s: %.200q", request.URL.Path, response.Status, body)
	}
	maps.Copy(response.Header, response.Trailer)
	return body, response.Header, err
}
