// Package clusterkey reads and writes key files, and derives from them the TLS
// configuration with which peers authenticate each other.
//
// A key file holds one key per line, as 64 hexadecimal digits. A host presents
// the first key and accepts all of them, so a key is rotated without downtime in
// three fleet-wide steps: append the new key, move it first, remove the old one.
package clusterkey

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// Limits on a key file.
const (
	MaxKeyCount  = 8
	maxFileBytes = 64 << 10
)

const fileHeader = "# Ringlet cluster keys. Keep this file secret. A host presents the first key and accepts all.\n"

// Key is one shared secret.
type Key [32]byte

// GenerateKey returns a random key.
func GenerateKey() Key {
	var key Key
	_, _ = rand.Read(key[:]) // crypto/rand.Read never returns an error.
	return key
}

// Fingerprint identifies the key without revealing it.
func (k Key) Fingerprint() string {
	digest := sha256.Sum256(k[:])
	return hex.EncodeToString(digest[:6])
}

// Keyring is a non-empty list of keys. The first is the one presented to peers.
type Keyring []Key

// ReadFile parses a key file. It ignores blank lines, comments that start with
// "#", letter case, surrounding white space, a byte order mark and repeated keys.
func ReadFile(path string) (Keyring, error) {
	content, err := readContent(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w; copy the cluster's key file here, or create the first with `ringlet keygen FILE`", err)
	}
	return ParseFile(content, path)
}

// readContent stops one byte after maxFileBytes.
func readContent(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxFileBytes+1))
}

// ParseFile is ReadFile for the content of a file. Errors name path.
func ParseFile(content []byte, path string) (Keyring, error) {
	if len(content) > maxFileBytes {
		return nil, fmt.Errorf("key file %s exceeds %d bytes", path, maxFileBytes)
	}
	var keys, distinct Keyring
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		secret, err := hex.DecodeString(line)
		if err != nil || len(secret) != len(Key{}) {
			return nil, fmt.Errorf("key file %s, line %d: expected 64 hexadecimal digits in ASCII or UTF-8, as written by `ringlet keygen FILE`", path, index+1)
		}
		if keys = append(keys, Key(secret)); !slices.Contains(distinct, Key(secret)) {
			distinct = append(distinct, Key(secret))
		}
	}
	return distinct, keys.validateCount(path)
}

// CreateFile writes a key file that only its owner can read. It refuses to
// replace an existing file.
func (keys Keyring) CreateFile(path string) error { return keys.createFile(path, "") }

func (keys Keyring) createFile(path, comment string) error {
	err := keys.writeFile(path, comment, func(file *renameio.PendingFile) error {
		if err := file.Sync(); err != nil {
			return err
		}
		return os.Link(file.Name(), path)
	})
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("key file %s: %w; replacing it would disconnect this host from its cluster", path, os.ErrExist)
	}
	return err
}

// ReplaceFile atomically replaces an existing key file. It follows symbolic links, and keeps the owner.
func (keys Keyring) ReplaceFile(path string) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return fmt.Errorf("write key file: %w", err)
	}
	var previous unix.Stat_t
	if err := unix.Stat(path, &previous); err != nil {
		return fmt.Errorf("write key file %s: %w", path, err)
	}
	return keys.writeFile(path, "", func(file *renameio.PendingFile) error {
		// Only root may give a file away, and it may be editing the file of another user's daemon.
		if os.Geteuid() == 0 {
			if err := errors.Join(file.Chown(int(previous.Uid), int(previous.Gid)), file.Chmod(os.FileMode(previous.Mode)&0o640)); err != nil {
				return err
			}
		}
		return file.CloseAtomicallyReplace()
	})
}

func (keys Keyring) writeFile(path, comment string, publish func(*renameio.PendingFile) error) error {
	if err := keys.validateCount(path); err != nil {
		return err
	}
	content := []byte(fileHeader + comment)
	for _, key := range keys {
		content = append(hex.AppendEncode(content, key[:]), '\n')
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600))
	if err != nil {
		return fmt.Errorf("write key file %s: %w", path, err)
	}
	defer func() { _ = file.Cleanup() }() // A leftover temporary file is harmless.
	if _, err = file.Write(content); err == nil {
		err = errors.Join(publish(file), syncParentDirectory(path))
	}
	if err != nil {
		return fmt.Errorf("write key file %s: %w", path, err)
	}
	return nil
}

func (keys Keyring) validateCount(path string) error {
	if len(keys) == 0 || len(keys) > MaxKeyCount {
		return fmt.Errorf("key file %s has %d keys; expected from 1 to %d", path, len(keys), MaxKeyCount)
	}
	return nil
}

// ListFingerprints returns the fingerprint of each key, in order.
func (keys Keyring) ListFingerprints() []string {
	fingerprints := make([]string, len(keys))
	for index, key := range keys {
		fingerprints[index] = key.Fingerprint()
	}
	return fingerprints
}
