package fencehook

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"

	"ringlet/internal/core/hostid"
)

func normalizeEntry(entry string) string {
	return strings.ToLower(strings.TrimSpace(strings.TrimPrefix(entry, "\ufeff")))
}

// AnswerFromList returns the output lines of a hook whose destroyed machine IDs are
// listed at path: the lines of a file, or the names of a directory's entries.
func AnswerFromList(input Input, path string) (lines []string, err error) {
	// The list grows without limit, so only the entries that can match a host are kept.
	hosts, isListed := slices.Concat(input.Hosts, input.ActiveHosts), make(map[string]bool)
	for _, host := range hosts {
		isListed[normalizeEntry(host.MachineID)], isListed[hostid.NormalizeMachineID(host.MachineID)] = false, false
	}
	err = readList(path, func(entry string) {
		entry = normalizeEntry(entry)
		if _, isQueried := isListed[entry]; isQueried && entry != "" {
			isListed[entry] = true
		}
	})
	if err != nil {
		return nil, fmt.Errorf("read the list of destroyed machines: %w", err)
	}
	for index, host := range hosts {
		if isListed[normalizeEntry(host.MachineID)] || isListed[hostid.NormalizeMachineID(host.MachineID)] {
			lines = append(lines, host.ID)
		} else if index >= len(input.Hosts) {
			lines = append(lines, host.ID+" "+ExistsWord)
		}
	}
	return lines, nil
}

func readList(path string, handleEntry func(string)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	switch info, err := file.Stat(); {
	case err != nil:
		return err
	case info.IsDir():
		names, err := file.Readdirnames(0)
		for _, name := range names {
			handleEntry(name)
		}
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is neither a directory nor a regular file", path)
	}
	scanner := bufio.NewScanner(file)
	for scanner.Split(splitLines); scanner.Scan(); handleEntry(scanner.Text()) {
		if bytes.ContainsRune(scanner.Bytes(), 0) {
			return fmt.Errorf("%s is not UTF-8 text; it may be UTF-16", path)
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("read a line of at most %d bytes from %s: %w", bufio.MaxScanTokenSize, path, err)
	}
	return nil
}

// splitLines is bufio.ScanLines for which a carriage return also ends a line.
func splitLines(data []byte, isAtEOF bool) (advance int, line []byte, err error) {
	if index := bytes.IndexAny(data, "\r\n"); index >= 0 {
		return index + 1, data[:index], nil
	}
	return bufio.ScanLines(data, isAtEOF)
}
