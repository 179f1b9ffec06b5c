// Package importer reads the live allocations of another allocator and claims
// them from the local daemon, so that a host migrates without restarting a container.
package importer

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlet/internal/api"
)

const (
	// concurrentClaimCount is high because the daemon batches concurrent claims per owner.
	concurrentClaimCount = 512
	maxAttemptCount      = 4
	retryDelay           = 200 * time.Millisecond
)

// Entry is one existing allocation.
type Entry struct {
	// Location is the FILE or FILE:LINE that the entry came from.
	Location string     `json:"location"`
	ID       string     `json:"id"`
	Address  netip.Addr `json:"address"`
}

// Problem says why the input at Location was not imported.
type Problem struct {
	Location string `json:"location"`
	Message  string `json:"message"`
}

// Input collects what has been read. The zero value is empty.
type Input struct {
	Entries []Entry `json:"entries"`
	// Skipped lists input that cannot be an allocation of the block, such as a header.
	Skipped []Problem `json:"skipped,omitempty"`
	// Failures lists input that may describe a live allocation but is not imported.
	Failures []Problem `json:"failures,omitempty"`
	// Sandboxes is that of api.ImportScan.
	Sandboxes []string `json:"sandboxes,omitempty"`
	// EndedCount counts the skipped pods of this host that have ended.
	EndedCount int `json:"-"`

	byID      map[string]Entry
	byAddress map[netip.Addr]Entry
	// conflicts holds, for each entry that a later one contradicts, the location of that one.
	conflicts map[Entry]string
}

// addEntry drops an exact repeat. Of two entries that conflict, neither is claimed,
// because the claim of the stale one would fail the corrected import too.
func (input *Input) addEntry(entry Entry) {
	if input.byID == nil {
		input.byID, input.byAddress = map[string]Entry{}, map[netip.Addr]Entry{}
		input.conflicts = map[Entry]string{}
	}
	entry.Address = entry.Address.Unmap()
	sameID, hasSameID := input.byID[entry.ID]
	sameAddress, hasSameAddress := input.byAddress[entry.Address]
	switch err := api.ValidateID(entry.ID); {
	case entry.Address.Is6():
		input.addSkipped(entry.Location, fmt.Sprintf("%s is an IPv6 address, which follows from an allocation's IPv4 address", entry.Address))
	case err != nil:
		input.addFailure(entry.Location, err)
	case hasSameID && sameID.Address == entry.Address:
	case hasSameID:
		input.conflicts[sameID] = entry.Location
		input.addFailure(entry.Location, fmt.Errorf("%q cannot hold %s too: it has %s at %s", entry.ID, entry.Address, sameID.Address, sameID.Location))
	case hasSameAddress:
		input.conflicts[sameAddress] = entry.Location
		input.addFailure(entry.Location, fmt.Errorf("%q cannot hold %s: %q has it at %s", entry.ID, entry.Address, sameAddress.ID, sameAddress.Location))
	default:
		input.byID[entry.ID], input.byAddress[entry.Address] = entry, entry
		input.Entries = append(input.Entries, entry)
	}
}

func (input *Input) addFailure(location string, err error) {
	input.Failures = append(input.Failures, Problem{location, err.Error()})
}

// addSkipped reports only the first maxProblemCount skips.
func (input *Input) addSkipped(location, message string) {
	if len(input.Skipped) < maxProblemCount {
		input.Skipped = append(input.Skipped, Problem{location, message})
	}
}

// ClaimFunc durably assigns address to id.
type ClaimFunc func(ctx context.Context, id string, address netip.Addr) (api.Allocation, error)

// ClaimEntries claims all entries, and moves those that fail to Failures.
func (input *Input) ClaimEntries(ctx context.Context, claim ClaimFunc) {
	entries, results := input.Entries, make([]error, len(input.Entries))
	var claims errgroup.Group
	claims.SetLimit(concurrentClaimCount)
	for index, entry := range entries {
		if location, hasConflict := input.conflicts[entry]; hasConflict {
			results[index] = fmt.Errorf("%s contradicts it", location)
			continue
		}
		claims.Go(func() error {
			results[index] = claimWithRetries(ctx, claim, entry)
			return nil
		})
	}
	_ = claims.Wait()
	input.Entries = []Entry{}
	for index, entry := range entries {
		if results[index] == nil {
			input.Entries = append(input.Entries, entry)
		} else {
			input.addFailure(entry.Location, fmt.Errorf("%q cannot hold %s: %w", entry.ID, entry.Address, results[index]))
		}
	}
}

func claimWithRetries(ctx context.Context, claim ClaimFunc, entry Entry) error {
	for attemptNumber := 1; ; attemptNumber++ {
		_, err := claim(ctx, entry.ID, entry.Address)
		if err == nil || attemptNumber == maxAttemptCount {
			return err
		}
		if code := api.ConvertError(err).Code; code != api.NoSpace && code != api.NotReady {
			return err
		}
		time.Sleep(retryDelay)
	}
}
