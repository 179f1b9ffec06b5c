package netns

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

func TestListAndRemoveAddresses(t *testing.T) {
	namespace := netnstest.Create(t, t.TempDir(), "container")
	namespace.AddInterface("10.32.0.2/12")
	namespace.Run("ip", "address", "add", "10.99.0.1", "peer", "10.99.0.2", "dev", "peer0")
	reference, err := Resolve(namespace.Path)
	require.NoError(t, err)

	addresses, err := reference.ListAddresses()
	require.NoError(t, err)
	require.ElementsMatch(t, []netip.Addr{netip.MustParseAddr("10.32.0.2"), netip.MustParseAddr("10.99.0.1")}, addresses)

	require.NoError(t, reference.RemoveAddress(netip.MustParseAddr("10.32.0.2")))
	output := namespace.Run("ip", "-4", "address")
	require.NotContains(t, output, "10.32.0.2")
	require.Contains(t, output, "10.99.0.1")

	reference.Inode++
	_, err = reference.ListAddresses()
	require.ErrorIs(t, err, ErrNotVisible)
}

func TestResolveRejectsOtherFiles(t *testing.T) {
	for _, path := range []string{t.TempDir(), filepath.Join(t.TempDir(), "missing"), os.DevNull, os.DevNull + "/child"} {
		_, err := Resolve(path)
		require.ErrorIs(t, err, ErrNotVisible, path)
	}
}
