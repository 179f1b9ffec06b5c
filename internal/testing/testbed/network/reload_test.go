package network

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/topology"
)

func TestOnlyANewHostReloadsTheRulesOfAPartition(t *testing.T) {
	directory := t.TempDir()
	script := "#!/bin/sh\n/bin/cat >>\"$0.input\"\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nft"), []byte(script), 0o700))
	t.Setenv("PATH", directory)
	countLoads := func() int {
		input, err := os.ReadFile(filepath.Join(directory, "nft.input"))
		require.NoError(t, err)
		return strings.Count(string(input), "delete table")
	}
	hosts := topology.New(topology.Layout{})
	links := &firewall{hosts: hosts, table: "test", formatChains: func(partition topology.Partition) string {
		return formatHostChains(partition, hosts.Hosts())
	}}
	founder, err := hosts.AddHost("founder", "a")
	require.NoError(t, err)
	require.NoError(t, links.SetPartition(topology.NewPartition([][]string{{"a"}, {"b"}}, false)))

	require.NoError(t, links.AttachHost(founder))
	require.Equal(t, 1, countLoads(), "a restart must not run nft")
	joiner, err := hosts.AddHost("joiner", "b")
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, links.AttachHost(joiner))
		require.Equal(t, 2, countLoads(), "only the first start of a joiner must run nft")
	}
}
