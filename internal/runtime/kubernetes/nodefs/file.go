// Package nodefs gives the agent its view of the node's filesystem: mounts that follow the node's directories, and
// files that are replaced atomically.
package nodefs

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// UpdateFile atomically replaces the file at path, unless it has contents.
func UpdateFile(path string, contents []byte, mode os.FileMode) error {
	if current, _ := os.ReadFile(path); bytes.Equal(current, contents) {
		return nil
	}
	return renameio.WriteFile(path, contents, mode, renameio.WithTempDir(filepath.Dir(path)))
}

// SaveJSON atomically stores value at path.
func SaveJSON(path string, value any) error {
	contents, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return UpdateFile(path, contents, 0o600)
}

// LoadJSON returns the zero value if the file at path is missing or damaged.
func LoadJSON[Value any](path string) Value {
	var loaded, zero Value
	if contents, err := os.ReadFile(path); err != nil || json.Unmarshal(contents, &loaded) != nil {
		return zero
	}
	return loaded
}

// InstallExecutable atomically copies the file at sourcePath into directory, unless that is "".
func InstallExecutable(sourcePath, directory string) error {
	if directory == "" {
		return nil
	}
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := renameio.NewPendingFile(filepath.Join(directory, filepath.Base(sourcePath)),
		renameio.WithTempDir(directory), renameio.WithStaticPermissions(0o755))
	if err != nil {
		return err
	}
	defer func() { _ = target.Cleanup() }()
	if _, err := io.Copy(target, source); err != nil {
		return err
	}
	return target.CloseAtomicallyReplace()
}

// SetMarker creates or removes an empty file at path.
func SetMarker(path string, isSet bool) error {
	if isSet {
		return os.WriteFile(path, nil, 0o600)
	}
	return os.RemoveAll(path)
}

// HasMarker reports whether a file exists at path.
func HasMarker(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
