package firewall

import (
	"net/netip"
	"runtime"
	"testing"

	"github.com/google/nftables"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/prerequisite"
)

func TestRulesOfTheMostBlocksFitOneTransaction(t *testing.T) {
	prerequisite.RequireRoot(t)
	runtime.LockOSThread() // The thread, and so its namespace, ends with the test.
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	rules, err := Open()
	require.NoError(t, err)
	defer rules.Close()
	blocks := make([]netip.Prefix, 64)
	for index := range blocks {
		blocks[index] = netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(2 * index)}), 20)
	}
	require.NoError(t, rules.SetMasquerade(blocks, Foreign{}))
	installed, err := rules.connection.GetRules(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: tableName}, &nftables.Chain{Name: "egress"})
	require.NoError(t, err)
	require.Len(t, installed, len(blocks))
}
