package importer

import (
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

// partialScans cannot show the address of every container.
var partialScans = []api.ImportScan{{}, {IsComplete: true, Sandboxes: []string{"/run/netns/sandbox"}}}

func TestEveryPodThatMayBeLiveIsImportedAfterAPartialScan(t *testing.T) {
	const table = `NAME       READY   STATUS             RESTARTS     IP          NODE
crashing   1/2     CrashLoopBackOff   7            10.32.0.2   a-1
starting   0/1     Init:0/1           0            10.32.0.3   a-1
looping    0/1     Completed          3 (9s ago)   10.32.0.4   a-1
sidecar    1/2     Completed          0            10.32.0.5   a-1
job        0/1     Completed          0            10.32.0.6   a-1
evicted    0/1     Evicted            2            10.32.0.7   a-1
`
	options := localHost
	for _, options.Kernel = range partialScans {
		var input Input
		require.NoError(t, input.ReadList("list", strings.NewReader(table), options))
		require.Equal(t, map[string]string{"10.32.0.2": "crashing", "10.32.0.3": "starting", "10.32.0.4": "looping", "10.32.0.5": "sidecar"}, mapAddressesToIDs(&input))
	}
}

func TestHostLocalRecordOutsideTheInputFailsAfterAPartialScanOrWithoutInput(t *testing.T) {
	root, cidrs := t.TempDir(), []netip.Prefix{netip.MustParsePrefix("10.32.0.0/12")}
	directory := filepath.Join(root, "pods")
	require.NoError(t, os.Mkdir(directory, 0o700))
	for _, name := range []string{"10.32.0.40", "10.88.0.2", "lock"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("container-"+name+"\r\neth0"), 0o600))
	}
	for _, scan := range partialScans {
		var empty, complete Input
		empty.CheckHostLocalRecords(filepath.Join(root, "missing"), cidrs, scan)
		require.Empty(t, empty.Failures)
		empty.CheckHostLocalRecords(root, cidrs, scan)
		require.Len(t, empty.Failures, 1)
		require.Equal(t, filepath.Join(directory, "10.32.0.40"), empty.Failures[0].Location)

		require.NoError(t, complete.ReadHostLocal(directory, HostLocalOptions{}))
		complete.CheckHostLocalRecords(root, cidrs, scan)
		require.Empty(t, complete.Failures)
	}

	// A complete scan stands in for the records only beside another input.
	var empty, listed Input
	empty.CheckHostLocalRecords(root, cidrs, api.ImportScan{IsComplete: true})
	require.Len(t, empty.Failures, 1)
	require.NoError(t, listed.ReadList("list", strings.NewReader("10.32.0.2 web\n"), ListOptions{}))
	listed.CheckHostLocalRecords(root, cidrs, api.ImportScan{IsComplete: true})
	require.Empty(t, listed.Failures)
}

func TestMisalignedRowIsImportedOrFails(t *testing.T) {
	const table = "NAME                    IP\nvm-1                    10.32.0.40\nvm-2\t\t\t10.32.0.41\nvm-3 10.32.0.42\nvm-4,10.32.0.43\nvm-5\n"
	var input Input
	require.NoError(t, input.ReadList("list", strings.NewReader(table), localHost))
	require.Equal(t, map[string]string{"10.32.0.40": "vm-1", "10.32.0.41": "vm-2"}, mapAddressesToIDs(&input))
	require.Equal(t, []string{"list:4", "list:5"}, listLocations(input.Failures))
}

func TestNeitherOfTwoConflictingEntriesIsClaimed(t *testing.T) {
	var input Input
	require.NoError(t, input.ReadList("list", strings.NewReader("10.32.0.2 gone\n10.32.0.2 web\n10.32.0.3 job\n10.32.0.4 job\n10.32.0.5 cache\n"), localHost))
	input.ClaimEntries(t.Context(), func(context.Context, string, netip.Addr) (api.Allocation, error) { return api.Allocation{}, nil })
	require.Equal(t, map[string]string{"10.32.0.5": "cache"}, mapAddressesToIDs(&input))
	require.Len(t, input.Failures, 4)
}

func TestRunningPodOfAnotherNodeKeepsItsAddress(t *testing.T) {
	for _, status := range []string{"Running", "CrashLoopBackOff", "Init:0/1"} {
		var input Input
		require.NoError(t, input.ReadList("list", strings.NewReader("NAME,STATUS,IP,NODE\njob,Error,10.32.0.8,a-1\nweb,"+status+",10.32.0.8,a-2\n"), localHost))
		require.Empty(t, input.Entries, status)
		require.Equal(t, 1, input.EndedCount)
	}
}

func TestLabelWithAVersionIsNoAddress(t *testing.T) {
	const table = `ENDPOINT   LABELS                 IPv4
12         k8s:app=web            10.32.0.8
           k8s:version=23.8.2.7
`
	var input Input
	require.NoError(t, input.ReadList("list", strings.NewReader(table), localHost))
	require.Empty(t, input.Failures)
	require.Equal(t, map[string]string{"10.32.0.8": "12"}, mapAddressesToIDs(&input))
}
