package cluster_test

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/prerequisite"
)

func TestMixedVersionsGrantASubnetToEachOther(t *testing.T) {
	t.Parallel()
	const subnet, usableCount = "10.33.0.0/26", 64 - 3
	for name, testCase := range map[string]struct{ release, recipientName string }{
		"to an upgraded host":                      {prerequisite.LatestRelease, "a1"},
		"to an old host":                           {prerequisite.LatestRelease, "a2"},
		"to an upgraded host at cluster version 4": {prerequisite.FourthRelease, "a1"},
		"to an old host at cluster version 4":      {prerequisite.FourthRelease, "a2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startClusterOfRelease(t, testCase.release, 3, 2)
			recipient := f.FindHost(testCase.recipientName)
			_, err := recipient.RunCommand(f.newContext(), "block", "add", subnet)
			require.NoError(t, err)
			for _, name := range []string{"a1", "a3", "b1"} {
				f.upgradeHost(f.FindHost(name))
			}
			socketPath := filepath.Join(recipient.RuntimeDirectory, "docker.sock")
			recipient.Flags["docker"], recipient.Flags["docker-plugin-socket"] = "true", socketPath
			f.startServing(recipient)
			f.waitForAgreement()

			driver := http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "unix", socketPath)
			}}}
			defer driver.CloseIdleConnections()
			addresses := map[netip.Prefix]bool{}
			for range usableCount {
				response, err := driver.Post("http://driver/IpamDriver.RequestAddress", "", strings.NewReader(`{"PoolID": "ringlet/`+subnet+`"}`))
				require.NoError(t, err)
				var reply struct {
					Address netip.Prefix
					Err     string
				}
				require.NoError(t, json.NewDecoder(response.Body).Decode(&reply))
				require.NoError(t, response.Body.Close())
				require.Equal(t, subnet, reply.Address.Masked().String(), reply.Err)
				addresses[reply.Address] = true
			}
			require.Len(t, addresses, usableCount)
		})
	}
}
