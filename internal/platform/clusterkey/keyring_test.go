package clusterkey

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreateFileIsPrivateAndNeverOverwrites(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "key"), Keyring{GenerateKey(), GenerateKey()}
	require.NoError(t, expected.CreateFile(path))
	require.ErrorIs(t, Keyring{GenerateKey()}.CreateFile(path), os.ErrExist)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	edited := "\ufeff" + strings.ReplaceAll(strings.ToUpper(string(content)), "\n", " \r\n\r\n\t")
	require.NoError(t, os.WriteFile(path, []byte(edited), 0o600))
	actual, err := ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestMalformedFilesAreRejected(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	for expected, content := range map[string]string{
		"has 0 keys": "# empty\n",
		"line 2":     "\nabcd\n",
		"has 9 keys": strings.Repeat(strings.Repeat("ab", 32)+"\n", 9),
		"exceeds":    strings.Repeat("\n", maxFileBytes+1),
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := ReadFile(path)
		require.ErrorContains(t, err, expected)
	}
}
