package hostport

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// recordDirectoryName has one file for each owner, with a line for the uptime and one for each mapping.
// Like the rules, it lasts until a reboot.
const recordDirectoryName = "port-mappings"

// record is the saved argument of a SetMappings.
type record struct {
	owner Owner
	// uptime is the time of the call, in nanoseconds since the boot. In a recovered record it only keeps the order.
	uptime   int64
	mappings []Mapping
}

// listRecords returns the newest record first.
func listRecords(runtimeDirectory string) (records []record) {
	for _, owner := range ListOwners(runtimeDirectory) {
		records = append(records, owner.readRecord())
	}
	slices.SortFunc(records, func(left, right record) int { return cmp.Compare(right.uptime, left.uptime) })
	return records
}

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

// writeRecord also replaces or removes a record that Repair has recovered from the previous rules.
func (o Owner) writeRecord(mappings []Mapping) error {
	if len(mappings) == 0 {
		return o.removeRecord()
	}
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // It fails only for an unknown clock.
	return record{o, uptime.Nano(), mappings}.writeFile()
}

func (r record) writeFile() error {
	content := append(strconv.AppendInt(nil, r.uptime, 10), '\n')
	for _, mapping := range r.mappings {
		content = append(append(content, mapping.String()...), '\n')
	}
	if err := os.MkdirAll(filepath.Dir(r.owner.getRecordPath()), 0o700); err != nil {
		return err
	}
	return os.WriteFile(r.owner.getRecordPath(), content, 0o600)
}

func (o Owner) readRecord() record {
	content, _ := os.ReadFile(o.getRecordPath()) // An unreadable record has no mappings.
	uptimeText, mappingLines, _ := strings.Cut(string(content), "\n")
	uptime, _ := strconv.ParseInt(uptimeText, 10, 64) // After an error, the record is the oldest.
	return record{o, uptime, parseRecord(mappingLines)}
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
