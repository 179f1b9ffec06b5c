package cniconfig

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyFilesThatOverrideRingletAreDisabled(t *testing.T) {
	const (
		own       = "10-ringlet.conflist"
		hostLocal = `{"plugins": [{"type": "bridge", "ipam": {"type": "host-local"}}]}`
		migrated  = `{"plugins": [{"type": "ptp", "ipam": {"type":"ringlet-ipam"}}]}`
		shim      = `{"type": "multus-shim", "clusterNetwork": "/host/etc/cni/net.d/10-ringlet.conflist"}`
	)
	for name, test := range map[string]struct {
		files                        map[string]string
		expectedNames, expectedError string
	}{
		"earlier files":      {map[string]string{"00.json": hostLocal, "10-a.conf": hostLocal, own: "{}"}, "00.json~ 10-a.conf~ " + own, ""},
		"later file":         {map[string]string{own: "{}", "87.conflist": hostLocal}, own + " 87.conflist", ""},
		"withdrawn node":     {map[string]string{"87.conflist": hostLocal, "notes.txt": ""}, "87.conflist~ notes.txt", ""},
		"restored file":      {map[string]string{own: "{}", "87.conflist~": hostLocal}, own + " 87.conflist", ""},
		"rewritten file":     {map[string]string{own: "{}", "87.conf": "{}", "87.conf~": hostLocal}, own + " 87.conf 87.conf~", ""},
		"migrated file":      {map[string]string{"05.conflist": migrated, "06.conflist": hostLocal}, "05.conflist 06.conflist", ""},
		"Multus":             {map[string]string{"00.conf": shim, "05.conf": hostLocal, own: "{}"}, "00.conf 05.conf~ " + own, ""},
		"Multus with a copy": {map[string]string{"00.conf": `{"type": "multus", "delegates": [` + migrated + "]}"}, "00.conf", ""},
		"Multus with another allocator": {
			map[string]string{"00.conf": `{"type": "multus", "delegates": [` + hostLocal + "]}"}, "00.conf", "00.conf takes precedence, and delegates"},
		"partly written file": {map[string]string{"00.conf": `{"type": "mul`}, "00.conf", "not valid JSON"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			for name, contents := range test.files {
				require.NoError(t, os.WriteFile(filepath.Join(directory, strings.ReplaceAll(name, "~", disabledSuffix)), []byte(contents), 0o600))
			}
			for range 2 {
				if _, err := (Config{Path: filepath.Join(directory, own)}).DisableOverridingFiles(); test.expectedError == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, test.expectedError)
				}
				entries, err := os.ReadDir(directory)
				require.NoError(t, err)
				var names []string
				for _, entry := range entries {
					names = append(names, strings.ReplaceAll(entry.Name(), disabledSuffix, "~"))
				}
				require.Equal(t, test.expectedNames, strings.Join(names, " "))
			}
		})
	}
}

func TestLinkThatResolvesOnlyOnTheNodeIsDisabled(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Symlink("/nonexistent/bridge.conflist", directory+"/05-bridge.conflist"))
	names, err := Config{Path: directory + "/10-ringlet.conflist"}.DisableOverridingFiles()
	require.NoError(t, err)
	require.Equal(t, []string{"05-bridge.conflist"}, names)
}
