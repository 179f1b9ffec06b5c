package gc

import (
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

var liveID, deadID = strings.Repeat("a", 64), strings.Repeat("d", 64)

// serveBodies serves bodies in turn at the socket path, each with the trailer grpcStatus.
func serveBodies(t *testing.T, path, grpcStatus string, bodies ...string) {
	listener, err := net.Listen("unix", path)
	require.NoError(t, err)
	server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if len(bodies) == 0 {
			http.NotFound(writer, request)
			return
		}
		_, _ = io.WriteString(writer, bodies[0])
		bodies = bodies[1:]
		writer.Header().Set(http.TrailerPrefix+"Grpc-Status", grpcStatus)
	})}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
}

// startRuntime returns the source of a runtime that serves bodies in turn.
func startRuntime(t *testing.T, runtime, grpcStatus string, bodies ...string) Source {
	path := filepath.Join(t.TempDir(), "s")
	serveBodies(t, path, grpcStatus, bodies...)
	var networks []string
	if runtime != "docker" {
		networks = []string{"pods"}
	}
	source, err := NewRuntimeSource(runtime, "unix://"+path, networks)
	require.NoError(t, err)
	return source
}

func encodeField(number protowire.Number, value string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), value))
}

func encodeFrame(message string) string {
	return string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message)))) + message
}

func TestSwarmNetworkDoesNotStopDockerCollection(t *testing.T) {
	host, store := newStore(t, "docker/live", "docker/dead")
	source := startRuntime(t, "docker", "", `[{"Id":"overlay"},{"Id":"pods"}]`, `{"Scope":"swarm","IPAM":{"Driver":"default"},"Containers":null}`,
		`{"IPAM":{"Driver":"ringlet"},"Containers":{"a":{"IPv4Address":"10.32.0.2/24"}}}`)
	_, err := CollectGarbage(t.Context(), store, source, defaultOptions)
	require.NoError(t, err)
	require.Equal(t, []string{"docker/live"}, host.ListIDs())
}

// An empty body makes the inspection fail, as Docker's 404 does.
func TestOnlyARemovedDockerNetworkNeedsNoInspection(t *testing.T) {
	const both, pods = `[{"Id":"job"},{"Id":"pods"}]`, `{"Containers":{"a":{"IPv4Address":"10.32.0.2/24"}}}`
	host, store := newStore(t, "docker/live", "docker/dead")
	_, err := CollectGarbage(t.Context(), store, startRuntime(t, "docker", "", both, "", both, pods), defaultOptions)
	require.ErrorContains(t, err, "nothing was released")
	removed := startRuntime(t, "docker", "", both, "", `[{"Id":"pods"}]`, pods)
	_, err = CollectGarbage(t.Context(), store, removed, defaultOptions)
	require.NoError(t, err)
	require.Equal(t, []string{"docker/live"}, host.ListIDs())
}

func TestRuntimeSourcesReleaseOnlyTheirOwnLeaks(t *testing.T) {
	ids := []string{"docker/live", "docker/auxiliary", "docker/dead", formatID(liveID), formatID(deadID), formatID("default-ctr"), "cni/other/" + deadID + "/eth0"}
	for _, testCase := range []struct {
		source   Source
		expected string
	}{
		{startRuntime(t, "cri", "0", encodeFrame(encodeField(1, encodeField(2, "metadata")+encodeField(1, liveID)))), formatID(deadID)},
		{startRuntime(t, "podman", "", `[{"Id":"`+liveID+`"}]`), formatID(deadID)},
		{startRuntime(t, "docker", "", `[{"Id":"n"}]`,
			`{"IPAM":{"Config":[{"AuxiliaryAddresses":{"router":"10.32.0.3"}}]},"Containers":{"a":{"IPv4Address":"10.32.0.2/24"},"b":{}}}`), "docker/dead"},
	} {
		host, store := newStore(t, ids...)
		_, err := CollectGarbage(t.Context(), store, testCase.source, defaultOptions)
		require.NoError(t, err)
		require.Equal(t, slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return id == testCase.expected }), host.ListIDs())
	}
}

// The runtime's list is absent or malformed.
func TestBadRuntimeReplyReleasesNothing(t *testing.T) {
	frame := encodeFrame(encodeField(1, encodeField(1, liveID)))
	absent, err := NewRuntimeSource("cri", filepath.Join(t.TempDir(), "absent"), []string{"pods"})
	require.NoError(t, err)
	host, store := newStore(t, "docker/a", formatID(deadID))
	for name, source := range map[string]Source{
		"absent socket":      absent,
		"gRPC error":         startRuntime(t, "cri", "14", encodeFrame("")),
		"no gRPC status":     startRuntime(t, "cri", "", frame),
		"no message":         startRuntime(t, "cri", "0", ""),
		"truncated frame":    startRuntime(t, "cri", "0", frame[:20]),
		"truncated message":  startRuntime(t, "cri", "0", encodeFrame(frame[5:20])),
		"sandbox without ID": startRuntime(t, "cri", "0", encodeFrame(encodeField(1, ""))),
		"HTTP error":         startRuntime(t, "podman", ""),
		"null":               startRuntime(t, "podman", "", `null`),
		"object":             startRuntime(t, "podman", "", `{}`),
		"entry without ID":   startRuntime(t, "podman", "", `[{}]`),
		"no networks":        startRuntime(t, "docker", "", `[]`),
		"deleted network":    startRuntime(t, "docker", "", `[{"Id":"n"}]`),
		"no endpoint list":   startRuntime(t, "docker", "", `[{"Id":"n"}]`, `{}`),
		"malformed address":  startRuntime(t, "docker", "", `[{"Id":"n"}]`, `{"Containers":{"a":{"IPv4Address":"text"}}}`),
	} {
		_, err := CollectGarbage(t.Context(), store, source, defaultOptions)
		require.ErrorContains(t, err, "nothing was released", name)
		require.Len(t, host.ListIDs(), 2, name)
	}
}
