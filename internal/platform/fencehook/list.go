package fencehook

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
)

// maxListBytes allows some 400,000 machine IDs.
const maxListBytes = 16 << 20

// unsafeCharacters cannot be in the key of a Kubernetes ConfigMap.
var unsafeCharacters = regexp.MustCompile(`[^a-z0-9._-]`)

func normalizeMachineID(id string) string {
	return unsafeCharacters.ReplaceAllString(strings.ToLower(strings.TrimSpace(id)), "_")
}

// AnswerFromList returns the output lines of a hook whose destroyed machine IDs are
// listed at path: the lines of a file, or the names of a directory's entries.
func AnswerFromList(input Input, path string) (lines []string, err error) {
	ids, err := readList(path)
	if err != nil {
		return nil, fmt.Errorf("read the list of destroyed machines: %w", err)
	}
	isListed := make(map[string]bool, len(ids))
	for _, id := range ids {
		isListed[normalizeMachineID(id)] = true
	}
	for index, host := range slices.Concat(input.Hosts, input.ActiveHosts) {
		if id := normalizeMachineID(host.MachineID); id != "" && isListed[id] {
			lines = append(lines, host.ID)
		} else if index >= len(input.Hosts) {
			lines = append(lines, host.ID+" "+ExistsWord)
		}
	}
	return lines, nil
}

func readList(path string) ([]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	switch info, err := file.Stat(); {
	case err != nil:
		return nil, err
	case info.IsDir():
		return file.Readdirnames(0)
	case !info.Mode().IsRegular() || info.Size() > maxListBytes:
		return nil, fmt.Errorf("%s is not a directory, or a regular file of at most %d bytes", path, maxListBytes)
	}
	contents, err := os.ReadFile(path)
	if strings.ContainsRune(string(contents), 0) {
		return nil, fmt.Errorf("%s is not UTF-8 text; it may be UTF-16", path)
	}
	return strings.FieldsFunc(strings.TrimPrefix(string(contents), "\ufeff"), func(character rune) bool { return character == '\n' || character == '\r' }), err
}
