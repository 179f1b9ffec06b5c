package clusterkey

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func copyWithCRLF(t *testing.T, source, destination string) {
	content, err := os.ReadFile(source)
	require.NoError(t, err)
	content = bytes.TrimSpace(bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n")))
	require.NoError(t, os.WriteFile(destination, append([]byte("\ufeff"), content...), 0o600))
}

func TestCopiesOfAKeyFileShareOneToken(t *testing.T) {
	original, copied := filepath.Join(t.TempDir(), "a key"), filepath.Join(t.TempDir(), "key")
	require.NoError(t, Keyring{GenerateKey()}.CreateFileWithToken(original))
	copyWithCRLF(t, original, copied)
	require.Equal(t, []string{original + TokenSuffix}, FindTokens(copied))
	require.NoError(t, DeleteTokens(copied))
	require.Empty(t, FindTokens(original))
	require.ErrorIs(t, Keyring{GenerateKey()}.CreateFileWithToken(original), os.ErrExist)
	require.NoFileExists(t, original+TokenSuffix)
}

func TestTokenCountsOnlyBesideItsKey(t *testing.T) {
	original, moved := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "key")
	require.NoError(t, Keyring{GenerateKey()}.CreateFileWithToken(original))
	copyWithCRLF(t, original, moved)
	copyWithCRLF(t, original+TokenSuffix, moved+TokenSuffix)
	require.NoError(t, os.RemoveAll(filepath.Dir(original)))
	require.Equal(t, []string{moved + TokenSuffix}, FindTokens(moved))
	require.NoError(t, Keyring{GenerateKey()}.ReplaceFile(moved))
	require.Empty(t, FindTokens(moved))
}
