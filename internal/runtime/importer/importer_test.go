package importer

import (
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

func mapAddressesToIDs(input *Input) map[string]string {
	ids := map[string]string{}
	for _, entry := range input.Entries {
		ids[entry.Address.String()] = entry.ID
	}
	return ids
}

func listLocations(problems []Problem) []string {
	var locations []string
	for _, problem := range problems {
		locations = append(locations, filepath.Base(problem.Location))
	}
	return locations
}

func TestListSpellingsReadAlike(t *testing.T) {
	for _, text := range []string{
		"10.32.0.9 web-1\n10.32.0.10 Web-2\n",
		"\ufeff10.32.0.9 web-1\r\n\r\n# comment\r\n  10.32.0.10 \t Web-2  ",
		"10.32.0.9\u00a0web-1\r10.32.0.10\tWeb-2\r",
		"Exported allocations\nNAME    IP\nweb-1   10.32.0.9\nWeb-2   10.32.0.10\nWeb-2   10.32.0.10\n",
		"address,id,\n\"10.32.0.9\", \"web-1\",\n,,\n10.32.0.10/12,Web-2,\n",
		"Name,Address,ID\nfront end,10.32.0.9,web-1\n,10.32.0.10,Web-2\n",
		"sep=;\nweb-1;10.32.0.9\nWeb-2;::ffff:10.32.0.10\nWeb-2;fd00::2\n",
	} {
		var input Input
		require.NoError(t, input.ReadList("list", strings.NewReader(text), localHost))
		require.Empty(t, input.Failures, text)
		require.Equal(t, map[string]string{"10.32.0.9": "web-1", "10.32.0.10": "Web-2"}, mapAddressesToIDs(&input), text)
	}
}

func TestListFailuresNameTheirLines(t *testing.T) {
	var input Input
	require.NoError(t, input.ReadList("list", strings.NewReader(`10.32.0.999 mistyped
10.32.0.2
"name, with comma" 10.32.0.3
10.32.0.3 same-address
10.32.0.4 imported/10.32.0.2
10.32.0.5 two names
10.32.0.6 10.32.0.7
no-address
10.32.0.8 "unterminated
`), localHost))
	require.Equal(t, map[string]string{"10.32.0.2": "imported/10.32.0.2", "10.32.0.3": "name, with comma"}, mapAddressesToIDs(&input))
	require.Equal(t, []string{"list:1", "list:4", "list:5", "list:6", "list:7", "list:8", "list:9"}, listLocations(input.Failures))
	require.Contains(t, input.Failures[1].Message, "list:3")
	require.ErrorContains(t, input.ReadList("list", strings.NewReader("\xff\xfe1\x000\x00"), localHost), "not UTF-8")
}

func TestHostLocalEntriesHaveTheIDsOfTheCNIPlugin(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "pods")
	require.NoError(t, os.Mkdir(directory, 0o700))
	for name, contents := range map[string]string{
		"10.32.0.2": "abc\r\nnet1", "10.32.0.3": "def\n", "10.32.0.4": "", "10.32.0.5": "a/b\r\neth0",
		"fd00::2": "abc\r\nnet1", "lock": "", "last_reserved_ip.0": "10.32.0.5",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o600))
	}
	var input Input
	options := HostLocalOptions{DefaultInterface: "eth0"}
	require.NoError(t, input.ReadHostLocal(directory+"/", options))
	require.Equal(t, map[string]string{"10.32.0.2": "cni/pods/abc/net1", "10.32.0.3": "cni/pods/def/eth0"}, mapAddressesToIDs(&input))
	require.Equal(t, []string{"10.32.0.4", "10.32.0.5"}, listLocations(input.Failures))
	require.Equal(t, []string{"fd00::2"}, listLocations(input.Skipped))
	require.ErrorContains(t, input.ReadHostLocal(filepath.Dir(directory), options), "such as "+directory)
}

func TestClaimsRetryOnlyTransientErrors(t *testing.T) {
	var input Input
	require.NoError(t, input.ReadList("list", strings.NewReader("10.32.0.2 delayed\n10.32.0.3 taken\n"), localHost))
	var delayedCount, takenCount atomic.Int32
	input.ClaimEntries(t.Context(), func(_ context.Context, id string, _ netip.Addr) (api.Allocation, error) {
		if id == "taken" {
			takenCount.Add(1)
			return api.Allocation{}, api.NewError(api.AddressInUse, "in use")
		}
		if delayedCount.Add(1) == 1 {
			return api.Allocation{}, api.NewError(api.NoSpace, "the owner did not answer")
		}
		return api.Allocation{}, nil
	})
	require.Equal(t, map[string]string{"10.32.0.2": "delayed"}, mapAddressesToIDs(&input))
	require.Equal(t, []string{"list:2"}, listLocations(input.Failures))
	require.EqualValues(t, 1, takenCount.Load())
}
