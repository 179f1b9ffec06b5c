package hostport

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io"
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

// temporarySuffix marks a record that is being written. No interface has a colon in its name.
const temporarySuffix = ":new"

// record is the saved argument of a SetMappings.
type record struct {
	owner Owner
	// uptime is the time of the call, in nanoseconds since the boot. In a recovered record it only keeps the order.
	uptime int64
	// lines has one complete line for each mapping.
	lines string
}

func newRecord(owner Owner, mappings []Mapping) record {
	var lines strings.Builder
	for _, mapping := range mappings {
		lines.WriteString(mapping.String() + "\n")
	}
	return record{owner: owner, lines: lines.String()}
}

func (r record) computeChecksum() uint32 { return crc32.ChecksumIEEE([]byte(r.lines)) }

func (r record) parseMappings() []Mapping { return parseRecord(r.lines) }

func readUptime() int64 {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // It fails only for an unknown clock.
	return uptime.Nano()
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
		if !strings.HasSuffix(file.Name(), temporarySuffix) {
			owners = append(owners, Owner{runtimeDirectory, file.Name()})
		}
	}
	return owners
}

func (o Owner) getRecordPath() string {
	return filepath.Join(o.RuntimeDirectory, recordDirectoryName, o.HostInterface)
}

// HasRecord reports whether the latest SetMappings had mappings, unless the runtime directory was full or has been deleted.
func (o Owner) HasRecord() bool { return unix.Access(o.getRecordPath(), unix.F_OK) == nil }

// replaceFile saves r with the current time. It also replaces or removes a record that Repair has recovered from the previous rules.
func (r record) replaceFile() error {
	if r.lines == "" {
		return r.owner.removeRecord()
	}
	r.uptime = readUptime()
	return r.writeFile()
}

func (r record) encodeContent() []byte {
	return []byte(strconv.FormatInt(r.uptime, 10) + "\n" + r.lines)
}

// writeFile replaces the file, so that no descriptor from writeUnlessPresent refers to the new record.
// A full directory leaves a record without mappings.
func (r record) writeFile() error {
	path := r.owner.getRecordPath()
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	err := os.WriteFile(path+temporarySuffix, r.encodeContent(), 0o600)
	if err != nil {
		err = errors.Join(err, os.Truncate(path+temporarySuffix, 0))
	}
	return errors.Join(err, os.Rename(path+temporarySuffix, path))
}

// writeUnlessPresent returns the open file, or nil if that cannot be opened or already has a mapping.
func (r record) writeUnlessPresent() *os.File {
	path := r.owner.getRecordPath()
	_ = os.MkdirAll(filepath.Dir(path), 0o700) // After an error, the open fails too.
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil
	}
	if content, err := io.ReadAll(file); err != nil || len(parseRecord(string(content))) > 0 {
		_ = file.Close()
		return nil
	}
	if file.Truncate(0) == nil {
		if _, err := file.WriteAt(r.encodeContent(), 0); err != nil {
			_ = file.Truncate(0) // While the runtime directory is full, each Repair tries again.
		}
	}
	return file
}

func (o Owner) readRecord() record {
	content, _ := os.ReadFile(o.getRecordPath()) // An unreadable record has no mappings.
	uptimeText, mappingLines, _ := strings.Cut(string(content), "\n")
	uptime, _ := strconv.ParseInt(uptimeText, 10, 64) // After an error, the record is the oldest.
	return record{o, uptime, mappingLines[:strings.LastIndexByte(mappingLines, '\n')+1]}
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
