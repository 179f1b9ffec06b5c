package hostport

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// recordDirectoryName has one file for each owner, with a line for each mapping. Like the rules, it lasts until a reboot.
const recordDirectoryName = "port-mappings"

// ListOwners returns the owners that have a record.
func ListOwners(runtimeDirectory string) (owners []Owner) {
	files, _ := os.ReadDir(filepath.Join(runtimeDirectory, recordDirectoryName)) // It is absent until the first record.
	for _, file := range files {
		owners = append(owners, Owner{runtimeDirectory, file.Name()})
	}
	return owners
}

func (o Owner) getRecordPath() string {
	return filepath.Join(o.RuntimeDirectory, recordDirectoryName, o.HostInterface)
}

// HasRecord reports whether the latest SetMappings had mappings, unless the runtime directory was full or has been deleted.
func (o Owner) HasRecord() bool { return unix.Access(o.getRecordPath(), unix.F_OK) == nil }

func (o Owner) writeRecord(mappings []Mapping) error {
	if len(mappings) == 0 {
		return nil
	}
	var content []byte
	for _, mapping := range mappings {
		content = append(append(content, mapping.String()...), '\n')
	}
	if err := os.MkdirAll(filepath.Dir(o.getRecordPath()), 0o700); err != nil {
		return err
	}
	return os.WriteFile(o.getRecordPath(), content, 0o600)
}

func (o Owner) readRecord() []Mapping {
	content, _ := os.ReadFile(o.getRecordPath()) // An unreadable record has no mappings.
	return parseRecord(string(content))
}

// parseRecord skips a last line that a full disk or a running write has left incomplete.
func parseRecord(content string) (mappings []Mapping) {
	for line := range strings.Lines(content) {
		text, isComplete := strings.CutSuffix(line, "\n")
		if mapping, isValid := parseMapping(text); isComplete && isValid {
			mappings = append(mappings, mapping)
		}
	}
	return mappings
}

func (o Owner) removeRecord() error {
	if err := os.Remove(o.getRecordPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
