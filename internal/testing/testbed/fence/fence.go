// Package fence is the testbed's machine inventory, and the fence hook through
// which daemons ask it which hosts were destroyed.
package fence

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"ringlet/internal/platform/fencehook"
	"ringlet/internal/testing/testbed/jsonlines"
	"ringlet/internal/testing/testbed/topology"
)

const (
	// HookCommand is the subcommand of ringlet-testbed that calls RunHook.
	HookCommand = "fence-hook"
	// destroyedMachinesFile lists the indexes of the machines that were destroyed
	// from outside. The operator writes it; the testbed only reads it.
	destroyedMachinesFile = "destroyed-machines"
	inventoryFile         = "inventory.jsonl"
	executableLink        = "fence-hook-executable"
	hookScript            = "#!/bin/sh\nexec \"${0%/*}/" + executableLink + "\" " + HookCommand + " \"${0%/*}\"\n"
)

// inventoryEntry is one line of inventoryFile. A later line about a name replaces earlier ones.
type inventoryEntry struct {
	Name        string `json:"name"`
	Machine     int    `json:"machine,omitempty"`
	IsDestroyed bool   `json:"destroyed,omitempty"`
	// DestroyedIDs stay destroyed when the name is reused.
	DestroyedIDs []string `json:"destroyed_ids,omitempty"`
	// DestroyedAt, in Unix nanoseconds, does the same for the machine IDs of this name that were created earlier.
	DestroyedAt uint64 `json:"destroyed_at,omitempty"`
}

// Inventory records hosts in a directory. It only appends, so that a change costs the same in
// a fleet of any size. It is safe for concurrent use.
type Inventory struct {
	directory string
}

// NewInventory installs in directory a hook that runs testbedPath.
func NewInventory(directory, testbedPath string) (*Inventory, error) {
	inventory := &Inventory{directory: directory}
	link := filepath.Join(directory, executableLink)
	err := errors.Join(
		os.RemoveAll(link),
		os.Symlink(testbedPath, link),
		os.WriteFile(inventory.HookPath(), []byte(hookScript), 0o700),
		os.WriteFile(filepath.Join(directory, inventoryFile), nil, 0o600))
	if err != nil {
		return nil, fmt.Errorf("install the fence hook: %w", err)
	}
	return inventory, nil
}

// HookPath returns the value for a daemon's --fence-hook flag.
func (i *Inventory) HookPath() string { return filepath.Join(i.directory, HookCommand) }

// AddHosts records that hosts exist, even if their names were destroyed before.
func (i *Inventory) AddHosts(hosts ...topology.Host) error {
	var entries []inventoryEntry
	for _, host := range hosts {
		entries = append(entries, inventoryEntry{Name: host.Name, Machine: host.Machine})
	}
	return i.appendEntries(entries...)
}

// MarkDestroyed makes the hook report the host called name, and identities.
func (i *Inventory) MarkDestroyed(name string, identities ...string) error {
	return i.appendEntries(inventoryEntry{Name: name, IsDestroyed: true, DestroyedIDs: identities})
}

// MarkDestroyedAt is MarkDestroyed for a host of another machine, whose identities are unknown.
// scheduledAt must precede the join of any host that reuses name.
func (i *Inventory) MarkDestroyedAt(name string, scheduledAt time.Time) error {
	return i.appendEntries(inventoryEntry{Name: name, IsDestroyed: true, DestroyedAt: uint64(scheduledAt.UnixNano())})
}

// FormatMachineID returns the machine ID of the host called name, which was created at createdAt in Unix nanoseconds.
func FormatMachineID(name string, createdAt uint64) string {
	return fmt.Sprintf("%s-%d", name, createdAt)
}

// isFormerMachine reports whether machineID was created before the last destruction of the entry's name.
func (e inventoryEntry) isFormerMachine(machineID string) bool {
	createdAt, err := strconv.ParseUint(strings.TrimPrefix(machineID, e.Name+"-"), 10, 64)
	return err == nil && createdAt < e.DestroyedAt
}

func (i *Inventory) appendEntries(entries ...inventoryEntry) error {
	var lines bytes.Buffer
	for _, entry := range entries {
		if err := json.NewEncoder(&lines).Encode(entry); err != nil {
			return err
		}
	}
	return AppendToFile(filepath.Join(i.directory, inventoryFile), lines.Bytes())
}

// AppendToFile adds content to the file at path in one write.
func AppendToFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

func readInventory(path string) (entriesByName map[string]inventoryEntry, isIDDestroyed map[string]bool, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	entriesByName, isIDDestroyed = map[string]inventoryEntry{}, map[string]bool{}
	decoder := jsonlines.NewDecoder(bytes.NewReader(content))
	decoder.DiscardUnterminatedLine()
	for {
		var entry inventoryEntry
		err := decoder.Decode(&entry)
		if errors.Is(err, io.EOF) {
			return entriesByName, isIDDestroyed, nil
		}
		if err != nil {
			return nil, nil, fmt.Errorf("decode %s line %d: %w", path, decoder.LineNumber(), err)
		}
		entry.DestroyedAt = max(entry.DestroyedAt, entriesByName[entry.Name].DestroyedAt)
		entriesByName[entry.Name] = entry
		for _, identity := range entry.DestroyedIDs {
			isIDDestroyed[identity] = true
		}
	}
}

// RunHook reads a daemon's query from input, and prints to output the ID of each unreachable
// host that the inventory in directory shows as destroyed. Like a real inventory, it lags
// behind the cluster: a host exists for as long as it is active.
func RunHook(directory string, input io.Reader, output io.Writer) error {
	var query fencehook.Input
	if err := json.NewDecoder(input).Decode(&query); err != nil {
		return fmt.Errorf("decode the list of hosts: %w", err)
	}
	entriesByName, isIDDestroyed, err := readInventory(filepath.Join(directory, inventoryFile))
	if err != nil {
		return err
	}
	isMachineDestroyed, err := readDestroyedMachines(filepath.Join(directory, destroyedMachinesFile))
	if err != nil {
		return err
	}
	for _, host := range query.ActiveHosts {
		if _, err := fmt.Fprintln(output, host.ID, fencehook.ExistsWord); err != nil {
			return err
		}
	}
	for _, host := range query.Hosts {
		entry, isKnown := entriesByName[host.Name]
		if isIDDestroyed[host.ID] || entry.IsDestroyed || entry.isFormerMachine(host.MachineID) || (isKnown && isMachineDestroyed[entry.Machine]) {
			if _, err := fmt.Fprintln(output, host.ID); err != nil {
				return err
			}
		}
	}
	return nil
}

func readDestroyedMachines(path string) (map[int]bool, error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	isDestroyed := map[int]bool{}
	for field := range strings.FieldsSeq(strings.TrimPrefix(string(text), "\ufeff")) {
		index, err := strconv.Atoi(field)
		if err != nil {
			return nil, fmt.Errorf("%s: expected one machine index per line, got %q", path, field)
		}
		isDestroyed[index] = true
	}
	return isDestroyed, nil
}
