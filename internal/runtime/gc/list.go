package gc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"ringlet/internal/api"
	"ringlet/internal/core/container"
	"ringlet/internal/runtime/cni"
)

const (
	maxListBytes = 64 << 20
	// minAbbreviationLength is the length to which runtimes abbreviate container IDs.
	minAbbreviationLength = 12
)

// ListSource is a text file with one ID on each line. Blank lines, comments and
// letter case are ignored.
type ListSource struct {
	File *os.File
	// Networks selects CNI networks, and the list holds container IDs. If there
	// are none, it holds the IDs of allocations that were made through the API.
	Networks []string
	// AllowAll accepts a list that names none of the allocations.
	AllowAll bool
}

// Covers implements Source.
func (s ListSource) Covers(candidate Candidate) bool {
	if len(s.Networks) > 0 {
		attachment, isAttachment := cni.ParseAllocationID(candidate.ID)
		return isAttachment && slices.ContainsFunc(s.Networks, func(network string) bool { return strings.TrimSpace(network) == attachment.Network })
	}
	return candidate.Kind == container.KindPlain
}

// ReadLiveSet implements Source. The age of a regular file counts from its modification time.
func (s ListSource) ReadLiveSet(context.Context) (LiveSet, error) {
	info, err := s.File.Stat()
	if err != nil {
		return LiveSet{}, err
	}
	isListed, err := s.readIDs()
	if err != nil {
		return LiveSet{}, err
	}
	live := LiveSet{RequiresMatch: !s.AllowAll}
	if info.Mode().IsRegular() {
		live.Age = max(time.Since(info.ModTime()), 0)
	}
	live.Contains = func(candidate Candidate) bool {
		id := strings.ToLower(strings.TrimSpace(candidate.ID))
		if attachment, isAttachment := cni.ParseAllocationID(candidate.ID); isAttachment && len(s.Networks) > 0 {
			id = strings.ToLower(attachment.ContainerID)
		}
		if isRuntimeID(id) {
			for length := minAbbreviationLength; length < len(id); length++ {
				if isListed[id[:length]] {
					return true
				}
			}
		}
		return isListed[id]
	}
	return live, nil
}

func (s ListSource) readIDs() (map[string]bool, error) {
	content, err := readLimited(s.File)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", s.File.Name(), err)
	}
	isListed := make(map[string]bool)
	for index, line := range strings.Split(string(content), "\n") {
		// Concatenated files have a byte order mark each.
		line = strings.ReplaceAll(line, "\ufeff", "")
		if id, _, _ := strings.Cut(line, "#"); strings.TrimSpace(id) != "" {
			if err := s.validateID(strings.TrimSpace(id)); err != nil {
				return nil, fmt.Errorf("%s, line %d: expected one ID: %w", s.File.Name(), index+1, err)
			}
		}
		// An API allocation's ID may contain '#', so the comment may start at any of them, or be absent.
		line = strings.TrimSpace(line)
		isListed[strings.ToLower(line)] = true
		for end, character := range line {
			if character != '#' {
				continue
			}
			id := strings.TrimSpace(line[:end])
			if len(id) > api.MaxIDBytes {
				break
			}
			isListed[strings.ToLower(id)] = true
		}
	}
	return isListed, nil
}

func (s ListSource) validateID(id string) error {
	if !utf8.ValidString(id) || strings.ContainsFunc(id, unicode.IsControl) {
		return errors.New("the line has a control character or is not UTF-8")
	}
	if len(s.Networks) > 0 {
		return cni.ValidateName(id)
	}
	return nil
}

// readLimited fails on a list that exceeds maxListBytes, since a truncated one would omit live containers.
func readLimited(reader io.Reader) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(reader, maxListBytes+1))
	if len(content) > maxListBytes {
		return nil, fmt.Errorf("the list exceeds %d bytes", maxListBytes)
	}
	return content, err
}
