package bgp

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"k8s.io/client-go/rest"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/platform/bird"
	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/platform/routetable"
	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/nodefs"
	"ringlet/internal/runtime/kubernetes/supervisor"
	"ringlet/internal/testing/prerequisite"
)

const (
	nodeAddress, routerAddress, nodeLinkLocalAddress = "192.0.2.2", "192.0.2.1", "fe80::2"
	ownCIDR                                          = "10.32.1.0/24"
	// waitTimeout is below the 60 s between two of BIRD's scans of the kernel's tables.
	waitTimeout = 45 * time.Second
)

// fixture is a node in the network namespace of the test's thread, with an uplink to a router.
type fixture struct {
	t                   *testing.T
	directory           string
	router              netnstest.Namespace
	server              *kubeapi.Client
	objects             atomic.Pointer[apiObjects]
	unmatchedReplyCount atomic.Int32
	// blocks are those that the daemon reports. It does not answer if there are none.
	blocks []netip.Prefix
}

// apiObjects is the state of the API server. podStatusCode, unless 0, fails each request for the pod.
type apiObjects struct {
	isPodDeleted, isNodeDeleted, hasUnmatchedSelector bool
	podStatusCode                                     int
}

// firstMountTime is when the kubelet has created each speaker's runtime directory.
var firstMountTime = time.Unix(1_700_000_000, 0)

func newFixture(t *testing.T) *fixture {
	prerequisite.RequirePrograms(t, "bird")
	t.Parallel()
	directory, err := os.MkdirTemp("", "bgp") // The path of t.TempDir is too long for a socket.
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	f := &fixture{t: t, directory: directory}
	f.objects.Store(&apiObjects{isPodDeleted: true})
	// The client dials on other threads, so the server listens outside the node's namespace.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		switch objects, isPod := f.objects.Load(), strings.Contains(request.URL.Path, "/pods/"); {
		case objects.isNodeDeleted && strings.Contains(request.URL.Path, "/nodes/"):
			writer.WriteHeader(http.StatusNotFound)
			_, _ = fmt.Fprint(writer, `{"kind": "Status", "apiVersion": "v1", "status": "Failure", "code": 404, "reason": "NotFound"}`)
		case objects.hasUnmatchedSelector && strings.Contains(request.URL.Path, "/daemonsets/"):
			f.unmatchedReplyCount.Add(1)
			_, _ = fmt.Fprint(writer, `{"spec": {"template": {"spec": {"nodeSelector": {"rack": "mistyped"}}}}}`)
		case isPod && objects.podStatusCode != 0:
			writer.WriteHeader(objects.podStatusCode)
		case isPod && objects.isPodDeleted:
			_, _ = fmt.Fprint(writer, `{"metadata": {"deletionTimestamp": "2030-01-01T00:00:00Z"}}`)
		default:
			_, _ = fmt.Fprint(writer, `{"metadata": {"labels": {"rack": "a"}}}`)
		}
	}))
	t.Cleanup(server.Close)
	f.server, err = kubeapi.NewClient(&rest.Config{Host: server.URL}, "test")
	require.NoError(t, err)
	netnstest.IsolateThread(t)
	f.router = netnstest.Create(t, directory, "router")
	const addAddresses = `ip link set $0 addrgenmode none; ip link set $0 up; ip address add $1/24 dev $0; ip address add $2/64 dev $0 nodad`
	f.runScript("ip link add uplink type veth peer name downlink netns $0", f.router.Path)
	f.router.Run("sh", "-ec", addAddresses, "downlink", routerAddress, "fe80::1")
	f.runScript(addAddresses, "uplink", nodeAddress, nodeLinkLocalAddress)
	f.runScript("ip link set lo up; ip route add default via fe80::1 dev uplink; ip route add blackhole $0 table 82", ownCIDR)
	return f
}

func (f *fixture) runScript(script string, arguments ...string) {
	output, err := exec.Command("sh", append([]string{"-ec", script}, arguments...)...).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
}

// startRouter runs a BIRD with one passive session, and returns the path of its socket.
func (f *fixture) startRouter(neighbor, family string) string {
	configPath, socketPath := filepath.Join(f.directory, "router.conf"), filepath.Join(f.directory, "router.ctl")
	require.NoError(f.t, os.WriteFile(configPath, fmt.Appendf(nil, `router id %s; protocol device {}
		protocol bgp { local as 65000; neighbor %s as 64512; interface "downlink"; passive; graceful restart; error wait time 1, 1;
		%s { import all; export none; }; }`, routerAddress, neighbor, family), 0o600))
	command := f.router.Command("bird", "-f", "-c", configPath, "-s", socketPath)
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	f.waitForReply(socketPath, "show protocols", "Passive")
	return socketPath
}

// startSpeaker returns once BIRD has learned ownCIDR. stopSpeaker has the effect of a SIGTERM to the pod.
func (f *fixture) startSpeaker(peers ...Peer) (_ *Speaker, stopSpeaker func()) {
	directory, err := os.MkdirTemp(f.directory, "")
	require.NoError(f.t, err)
	require.NoError(f.t, os.Chtimes(directory, time.Time{}, firstMountTime))
	if len(f.blocks) > 0 {
		listener, err := net.Listen("unix", api.GetSocketPath(directory))
		require.NoError(f.t, err)
		f.t.Cleanup(func() { _ = listener.Close() })
		go func() {
			_ = http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				_ = json.NewEncoder(writer).Encode(api.Status{ClusterID: "1", CIDR: netip.MustParsePrefix("10.32.0.0/12"), AddedCIDRs: f.blocks})
			}))
		}()
	}
	speaker := &Speaker{
		Values: Values{LocalASN: 64512, HoldTimeSeconds: 240, Peers: peers}, NodeName: "a", PodName: "bgp", HostIP: netip.MustParseAddr(nodeAddress),
		RuntimeDirectory: directory, PrivateDirectory: directory, Server: f.server, DaemonClient: client.New(directory),
	}
	speaker.Logger = slog.New(slog.DiscardHandler)
	namespace, err := os.Open("/proc/thread-self/ns/net")
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		err := errors.Join(unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET), namespace.Close())
		// Like the kubelet, this restarts a speaker that has failed, as it does if BIRD starts slowly.
		for ; err == nil && ctx.Err() == nil; supervisor.SleepFor(ctx, time.Second) {
			f.t.Log("the speaker has returned:", speaker.Run(ctx))
		}
		result <- err
	}()
	stopSpeaker = sync.OnceFunc(func() {
		cancel()
		assert.NoError(f.t, <-result)
	})
	f.t.Cleanup(stopSpeaker)
	f.waitForReply(speaker.getSocketPath(), "show route table own_ipv4", ownCIDR)
	return speaker, stopSpeaker
}

// queryBIRD returns "" after an error.
func queryBIRD(socketPath, command string) string {
	reply, _ := bird.RunCommand(socketPath, command)
	return strings.Join(reply, "\n")
}

func (f *fixture) waitForReply(socketPath, command, expected string) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(attempt *assert.CollectT) {
		assert.Contains(attempt, queryBIRD(socketPath, command), expected)
	}, waitTimeout, 20*time.Millisecond)
}

func TestSpeakerIsReadyOnlyWithAnEstablishedSession(t *testing.T) {
	f := newFixture(t)
	f.startRouter(nodeAddress, "ipv4")
	for _, rack := range []string{"a", "misspelled"} {
		speaker, stopSpeaker := f.startSpeaker(Peer{Address: routerAddress, ASN: 65000, NodeSelector: map[string]string{"rack": rack}})
		markerPath := filepath.Join(speaker.PrivateDirectory, "ready")
		if rack != "a" {
			require.NoError(t, nodefs.SetMarker(markerPath, true))
		}
		require.Eventually(t, func() bool { return nodefs.HasMarker(markerPath) == (rack == "a") },
			waitTimeout, supervisor.CheckInterval/20, "the readiness with the selector rack=%s", rack)
		stopSpeaker()
	}
}

// BIRD does not read its notifications while it installs routes. SIGSTOP has the same effect.
func TestBIRDLearnsACIDRThatFollowsABurstOfRoutes(t *testing.T) {
	const routeCount, addedCIDR = 20_000, "10.32.2.0/24"
	f := newFixture(t)
	config, err := Values{}.formatConfig(nodeFacts{}, netip.MustParseAddr(nodeAddress), "")
	require.NoError(t, err)
	configPath, socketPath := filepath.Join(f.directory, "bird.conf"), filepath.Join(f.directory, "bird.ctl")
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	process := exec.Command("bird", "-f", "-c", configPath, "-s", socketPath)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	f.waitForReply(socketPath, "show route table own_ipv4", ownCIDR)
	require.NoError(t, process.Process.Signal(unix.SIGSTOP))
	var batch strings.Builder
	for index := range routeCount {
		fmt.Fprintf(&batch, "route add 10.36.%d.%d via %s\n", index/256, index%256, routerAddress)
	}
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(batch.String() + "route add blackhole " + addedCIDR + " table 82\n")
	require.NoError(t, command.Run())
	require.NoError(t, process.Process.Signal(unix.SIGCONT))
	f.waitForReply(socketPath, "show route table own_ipv4", addedCIDR)
}

func TestRouterKeepsTheRoutesOnlyForAReplacedPod(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		objects     apiObjects
		keepsRoutes bool
	}{
		"rollout":                             {apiObjects{isPodDeleted: true}, true},
		"rollback that removes the Role":      {apiObjects{podStatusCode: http.StatusForbidden}, true},
		"throttled rollout":                   {apiObjects{podStatusCode: http.StatusTooManyRequests}, true},
		"shutdown":                            {apiObjects{}, false},
		"shutdown without the API server":     {apiObjects{podStatusCode: http.StatusBadGateway}, false},
		"deleted node":                        {apiObjects{isPodDeleted: true, isNodeDeleted: true}, false},
		"deleted node with its revoked token": {apiObjects{podStatusCode: http.StatusUnauthorized}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			routerSocketPath := f.startRouter(nodeAddress, "ipv4")
			_, stopSpeaker := f.startSpeaker(Peer{Address: routerAddress, ASN: 65000})
			f.waitForReply(routerSocketPath, "show route", ownCIDR)
			f.objects.Store(&test.objects)
			stopSpeaker()
			f.waitForReply(routerSocketPath, "show protocols", "Passive")
			require.Equal(t, test.keepsRoutes, strings.Contains(queryBIRD(routerSocketPath, "show route"), ownCIDR))
		})
	}
}

func TestSpeakerIsReadyOnlyWithASessionOfEachFamily(t *testing.T) {
	for name, test := range map[string]struct {
		neighbor, family, block string
		isReady                 bool
	}{
		"IPv4 session in an IPv4 cluster":      {nodeAddress, "ipv4", "10.32.0.0/12", true},
		"IPv4 session in a dual-stack cluster": {nodeAddress, "ipv4", "fd00:32::/64", false},
		"IPv6 session in a dual-stack cluster": {nodeLinkLocalAddress, "ipv6", "fd00:32::/64", false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.startRouter(test.neighbor, test.family)
			f.blocks = []netip.Prefix{netip.MustParsePrefix(test.block)}
			speaker, _ := f.startSpeaker(Peer{Address: routerAddress, ASN: 65000}, Peer{Address: ipv6Gateway, ASN: 65000})
			f.waitForReply(speaker.getSocketPath(), "show protocols", "Established")
			markerPath := filepath.Join(speaker.PrivateDirectory, "ready")
			// The first check may have listed the sessions earlier.
			for range 2 {
				require.NoError(t, nodefs.SetMarker(markerPath, !test.isReady))
				require.Eventually(t, func() bool { return nodefs.HasMarker(markerPath) == test.isReady }, waitTimeout, supervisor.CheckInterval/20)
			}
		})
	}
}

func TestDeletedSpeakerRunsWhileANewSelectorMatchesNoNode(t *testing.T) {
	f := newFixture(t)
	speaker, stopSpeaker := f.startSpeaker()
	f.objects.Store(&apiObjects{isPodDeleted: true, hasUnmatchedSelector: true})
	defer f.objects.Store(&apiObjects{isPodDeleted: true})
	go stopSpeaker()
	require.Eventually(t, func() bool { return f.unmatchedReplyCount.Load() > 2 }, waitTimeout, 20*time.Millisecond)
	require.Contains(t, queryBIRD(speaker.getSocketPath(), "show route table own_ipv4"), ownCIDR)
}

func TestSpeakerKeepsTheTimeOfTheFirstMount(t *testing.T) {
	f := newFixture(t)
	speaker, _ := f.startSpeaker()
	require.WithinDuration(t, firstMountTime, nodefs.RecordFirstMountTime(speaker.RuntimeDirectory), 0)
}

func TestLinkLocalSessionKeepsItsSourceAfterIPv6IsEnabled(t *testing.T) {
	f := newFixture(t)
	routerSocketPath := f.startRouter(nodeLinkLocalAddress, "ipv6")
	peer := Peer{Address: ipv6Gateway, ASN: 65000}
	_, stopSpeaker := f.startSpeaker(peer)
	f.waitForReply(routerSocketPath, "show protocols", "Established")
	table, err := routetable.Open()
	require.NoError(t, err)
	defer table.Close()
	// The daemon does this once its host has IPv6 CIDRs.
	require.NoError(t, table.AddNextHops(func(candidate netip.Prefix) bool { return candidate.Addr().String() == nodeAddress }))
	stopSpeaker()
	f.waitForReply(routerSocketPath, "show protocols", "Passive")
	// The router logs and closes a connection from an unknown source.
	logPath := filepath.Join(f.directory, "router.log")
	f.runScript(`echo "log \"$0\" all;" >>$1`, logPath, filepath.Join(f.directory, "router.conf"))
	_, err = bird.RunCommand(routerSocketPath, "configure")
	require.NoError(t, err)
	f.startSpeaker(peer)
	var violation error
	require.Eventually(t, func() bool {
		if log, _ := os.ReadFile(logPath); strings.Contains(string(log), "Unexpected connect from unknown address") {
			violation = fmt.Errorf("the router rejects the session: %s", log)
		}
		return violation != nil || strings.Contains(queryBIRD(routerSocketPath, "show protocols"), "Established")
	}, waitTimeout, 20*time.Millisecond)
	require.NoError(t, violation)
	// Other programs leave the choice to the kernel.
	f.runScript(`ip -6 route get fe80::82:0:1 dev uplink | grep "src $0 "`, nodeLinkLocalAddress)
}
