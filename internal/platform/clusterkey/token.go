package clusterkey

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
)

// A founding token is a file that permits one founding with one key. It holds the key's fingerprint, and no secret.
const (
	// TokenSuffix follows the key file's path in the path of its founding token.
	TokenSuffix = ".token"
	// tokenComment precedes the token's absolute path in a new key file, so that a copy of the key file
	// on the same machine leads to the same token.
	tokenComment = "# Founding token: "
	// usedKeyPrefix precedes a key's fingerprint in the name of the empty file that RecordUsedKeys creates.
	usedKeyPrefix = "ringlet-used-key-"
	tokenHeader   = "# Permits one `ringlet init`. The daemon deletes this file. Never provision hosts with it.\n"
)

// CreateFileWithToken is CreateFile for a key that has founded no cluster. It also writes the founding token.
func (keys Keyring) CreateFileWithToken(path string) error {
	tokenPath, err := filepath.Abs(path + TokenSuffix)
	if err != nil {
		return fmt.Errorf("write key file %s: %w", path, err)
	}
	if strings.Contains(tokenPath, "\n") {
		return fmt.Errorf("the key file's path %q contains a newline", path)
	}
	if err := keys.createFile(path, tokenComment+tokenPath+"\n"); err != nil {
		return err
	}
	content := tokenHeader + keys[0].Fingerprint() + "\n"
	err = renameio.WriteFile(tokenPath, []byte(content), 0o600, renameio.WithTempDir(filepath.Dir(tokenPath)))
	if err == nil {
		err = syncParentDirectory(tokenPath)
	}
	if err != nil {
		return fmt.Errorf("write the founding token: %w; delete %s and retry", err, path)
	}
	return nil
}

// FindTokens returns the paths of the readable founding tokens of the keys in the file at keyPath.
// A token is beside that file, or at the path that the file names.
func FindTokens(keyPath string) []string {
	keys, namedPaths := readTokenPaths(keyPath)
	return filterTokens(append([]string{keyPath + TokenSuffix}, namedPaths...), keys)
}

// HasValidToken reports whether FindTokens returns a token, other than one in another path for a key that is recorded in recordDirectory.
func HasValidToken(keyPath, recordDirectory string) bool {
	keys, namedPaths := readTokenPaths(keyPath)
	unusedKeys := slices.DeleteFunc(slices.Clone(keys), func(key Key) bool { return isRecorded(key, recordDirectory) })
	return len(filterTokens([]string{keyPath + TokenSuffix}, keys))+len(filterTokens(namedPaths, unusedKeys)) > 0
}

// RecordUsedKeys records in recordDirectory that the keys in the file at keyPath belong to a cluster, unless that file names
// its token. DeleteTokens misses a token that only another copy of the file names. The records are not synced: each start repeats them.
// A missing recordDirectory is no error, because a state on a tmpfs has none.
func RecordUsedKeys(keyPath, recordDirectory string) error {
	keys, namedPaths := readTokenPaths(keyPath)
	for _, key := range keys {
		if len(namedPaths) < len(keys) && !isRecorded(key, recordDirectory) {
			if err := os.WriteFile(getRecordPath(key, recordDirectory), nil, 0o600); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("record a used key: %w", err)
			}
		}
	}
	return nil
}

func getRecordPath(key Key, recordDirectory string) string {
	return filepath.Join(recordDirectory, usedKeyPrefix+key.Fingerprint())
}

func isRecorded(key Key, recordDirectory string) bool {
	_, err := os.Stat(getRecordPath(key, recordDirectory))
	return err == nil
}

// readTokenPaths returns the keys in the file at keyPath and the paths in its tokenComment lines, or nothing if it is unreadable.
func readTokenPaths(keyPath string) (keys Keyring, paths []string) {
	content, err := readContent(keyPath)
	if err != nil {
		return nil, nil
	}
	keys, _ = ParseFile(content, keyPath)
	for line := range strings.Lines(string(content)) {
		if path, found := strings.CutPrefix(line, tokenComment); found {
			paths = append(paths, strings.TrimSpace(path))
		}
	}
	return keys, paths
}

// filterTokens returns those of paths that hold the token of one of keys.
func filterTokens(paths []string, keys Keyring) []string {
	return slices.DeleteFunc(paths, func(path string) bool {
		token, _ := readContent(path)
		words := strings.Fields(string(token))
		isNamed := func(key Key) bool { return slices.Contains(words, key.Fingerprint()) }
		return !strings.HasSuffix(path, TokenSuffix) || !slices.ContainsFunc(keys, isNamed)
	})
}

// DeleteTokens durably deletes the files that FindTokens returns.
func DeleteTokens(keyPath string) error {
	for _, path := range FindTokens(keyPath) {
		err := os.Remove(path)
		if err == nil {
			err = syncParentDirectory(path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("delete the founding token: %w", err)
		}
	}
	return nil
}

func syncParentDirectory(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
