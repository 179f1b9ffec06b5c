package daemon_test

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"net/http/httptest"
	"net/netip"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/clusterkey"
)

func hasPeerProblem(overview api.Overview) bool { return len(overview.PeerProblems) > 0 }

// The key file is a FIFO at first, so it is replaced while the starting daemon reads it.
func TestKeyThatIsRemovedDuringTheStartIsRefused(t *testing.T) {
	t.Parallel()
	member := daemontest.NewHost(t, "a-1", testCIDR)
	path := member.Config.KeyFile
	removedKey, err := os.ReadFile(path)
	require.NoError(t, errors.Join(err, os.Remove(path), unix.Mkfifo(path, 0o600)))
	go func() {
		if pipe, err := os.OpenFile(path, os.O_WRONLY, 0); assert.NoError(t, err) {
			_, err = pipe.Write(removedKey)
			assert.NoError(t, errors.Join(err, clusterkey.Keyring{{2}}.ReplaceFile(path), pipe.Close()))
		}
	}()
	overview := daemontest.NewHost(t, "a-2", testCIDR, member.Start()).Start().WaitUntil("a link or a refusal", func(overview api.Overview) bool {
		return overview.NeighborCount > 0 || hasPeerProblem(overview)
	})
	require.Zero(t, overview.NeighborCount)
}

func TestInitIsRefusedWhileAnIncompatibleMemberMakesContact(t *testing.T) {
	t.Parallel()
	for expected, configure := range map[string]func(*testing.T, *daemontest.Host){
		"different cluster key": func(t *testing.T, host *daemontest.Host) {
			host.Config.KeyFile += ".new"
			require.NoError(t, clusterkey.Keyring{{2}}.CreateFileWithToken(host.Config.KeyFile))
		},
		"correct --cidr": func(t *testing.T, host *daemontest.Host) {
			host.Config.Block = daemontest.NewHost(t, "a-3", "10.0.0.0/10").Config.Block
		},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			member, seed := startSingleHost(t, testCIDR), daemontest.NewHost(t, "a-2", testCIDR)
			configure(t, seed)
			member.Stop()
			member.Config.Seeds = []string{seed.Start().Daemon.Endpoint()}
			member.Start()
			seed.WaitUntil("no advice to run init", func(overview api.Overview) bool { return !strings.Contains(overview.Explanation, "ringlet init") })
			_, err := client.Post[api.InitResult](t.Context(), seed.Client, api.InitPath, nil)
			require.ErrorContains(t, err, expected)
			require.Empty(t, seed.GetOverview().ClusterID)
		})
	}
}

func TestWaitingHostWithAnotherKeyDoesNotPreventInit(t *testing.T) {
	t.Parallel()
	seed := daemontest.NewHost(t, "a-1", testCIDR).Start()
	waiting := daemontest.NewHost(t, "a-2", testCIDR, seed)
	require.NoError(t, clusterkey.Keyring{{2}}.ReplaceFile(waiting.Config.KeyFile))
	waiting.Start()
	seed.WaitUntil("a refusal", hasPeerProblem)
	seed.InitCluster()
}

func TestOnlyAClusterThatMayUseTheBlockPreventsInit(t *testing.T) {
	t.Parallel()
	const newCIDR = "10.99.0.0/24"
	for _, key := range []clusterkey.Key{{1}, {2}} {
		for _, hasAddedBlock := range []bool{false, true} {
			member, seed := startSingleHost(t, testCIDR), daemontest.NewHost(t, "a-2", newCIDR)
			if hasAddedBlock {
				_, err := client.Post[json.RawMessage](t.Context(), member.Client, api.PlanChangePath, api.PlanChange{AddedBlock: &api.Block{CIDR: netip.MustParsePrefix(newCIDR)}})
				require.NoError(t, err)
			}
			seed.Config.KeyFile += ".new"
			require.NoError(t, clusterkey.Keyring{key}.CreateFileWithToken(seed.Config.KeyFile))
			member.Stop()
			member.Config.Seeds = []string{seed.Start().Daemon.Endpoint()}
			member.Start()
			if seed.WaitUntil("a refusal", hasPeerProblem); hasAddedBlock {
				seed.WaitUntil("no advice to run init", func(overview api.Overview) bool { return !strings.Contains(overview.Explanation, "ringlet init") })
			} else {
				seed.InitCluster()
			}
		}
	}
}

func TestUnrelatedTLSClientDoesNotPreventInit(t *testing.T) {
	t.Parallel()
	seed := daemontest.NewHost(t, "a-1", testCIDR).Start()
	// The server only supplies a certificate that no cluster key has signed.
	unrelated := httptest.NewTLSServer(nil)
	unrelated.Close()
	dialer := tls.Dialer{Config: &tls.Config{Certificates: unrelated.TLS.Certificates, InsecureSkipVerify: true}}
	// In TLS 1.3, the client's handshake ends before the server checks its certificate.
	connection, err := dialer.DialContext(t.Context(), "tcp", seed.Daemon.Endpoint())
	require.NoError(t, err)
	defer connection.Close()
	seed.WaitUntil("a refusal", hasPeerProblem)
	seed.InitCluster()
}
