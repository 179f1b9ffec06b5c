package gc

import (
	"context"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"ringlet/internal/platform/unixsocket"
)

// FindDockerProcessID returns the process that serves the API at socketPath, or 0 if that is unknown.
func FindDockerProcessID(socketPath string) int {
	if runtimeSocket(socketPath).checkActivation() != nil {
		return 0
	}
	listenerPID, err := unixsocket.ReadListenerPID(socketPath)
	if isFromSystemd := listenerPID == 1; err != nil || !isFromSystemd {
		return listenerPID
	}
	return findListeningDockerd(socketPath)
}

// dockerdDescriptor is an open file of a dockerd. Its path in /proc links to target.
type dockerdDescriptor struct {
	processID    int
	path, target string
}

// descriptorBySocket maps the path of a socket to the latest dockerdDescriptor that findListeningDockerd has found for it.
var descriptorBySocket sync.Map

// findListeningDockerd returns the dockerd that has the socket at socketPath open, or 0. It does not connect.
func findListeningDockerd(socketPath string) int {
	stored, _ := descriptorBySocket.Load(socketPath)
	if known, isKnown := stored.(dockerdDescriptor); isKnown {
		if target, _ := os.Readlink(known.path); target == known.target {
			return known.processID
		}
	}
	targets := listSocketTargets(socketPath)
	if len(targets) == 0 {
		return 0
	}
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, process := range processes {
		if name, _ := os.ReadFile(process + "/comm"); string(name) != "dockerd\n" {
			continue
		}
		paths, _ := filepath.Glob(process + "/fd/*")
		for _, path := range paths {
			if target, _ := os.Readlink(path); slices.Contains(targets, target) {
				processID, _ := strconv.Atoi(filepath.Base(process))
				descriptorBySocket.Store(socketPath, dockerdDescriptor{processID, path, target})
				return processID
			}
		}
	}
	return 0
}

// listSocketTargets returns what the descriptors of the sockets that listen on socketPath link to.
func listSocketTargets(socketPath string) (targets []string) {
	const flagsColumn, inodeColumn, pathColumn, listeningFlags = 3, 6, 7, "00010000"
	expected, err := os.Stat(socketPath)
	if err != nil {
		return nil
	}
	table, _ := os.ReadFile("/proc/thread-self/net/unix")
	for line := range strings.Lines(string(table)) {
		if columns := strings.Fields(line); len(columns) > pathColumn && columns[flagsColumn] == listeningFlags {
			if actual, err := os.Stat(columns[pathColumn]); err == nil && os.SameFile(actual, expected) {
				targets = append(targets, "socket:["+columns[inodeColumn]+"]")
			}
		}
	}
	return targets
}

// ListSettledDockerAddresses returns the addresses of all endpoints, including those that
// Docker was creating at the call. Docker lists an endpoint some time after the driver has
// returned its address, but holds the container's lock until then, which an inspection waits for.
// So it must not be called while Docker waits for the driver.
func ListSettledDockerAddresses(ctx context.Context, socketPath string) (map[netip.Addr]string, error) {
	socket := runtimeSocket(socketPath)
	ids, err := listObjectIDs(ctx, socket, "/containers/json?all=true")
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		// The container may have been removed. After a timeout, the next request fails too.
		_ = getJSON(ctx, socket, "/containers/"+url.PathEscape(id)+"/json", &struct{}{})
	}
	return ListDockerAddresses(ctx, socketPath)
}

// ListDockerAddresses returns the addresses of the endpoints that Docker lists.
func ListDockerAddresses(ctx context.Context, socketPath string) (map[netip.Addr]string, error) {
	_, names, err := inspectDockerNetworks(ctx, runtimeSocket(socketPath))
	return names, err
}
