// Package fence is the testbed's machine inventory, and the fence hook through
// which daemons ask it which hosts were destroyed.
package fence

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/google/renameio/v2"

	"ringlet/internal/platform/fencehook"
	"ringlet/internal/testing/testbed/topology"
)

const (
	// HookCommand is the subcommand of ringlet-testbed that calls RunHook.
	HookCommand = "fence-hook"
	// destroyedMachinesFile lists the indexes of the machines that were destroyed
	// from outside. The operator writes it; the testbed only reads it.
	destroyedMachinesFile = "destroyed-machines"
	inventoryFile         = "inventory.json"
	executableLink        = "fence-hook-executable"
	hookScript            = "#!/bin/sh\nexec \"${0%/*}/" + executableLink + "\" " + HookCommand + " \"${0%/*}\"\n"
)

type inventoryState struct {
	// DestroyedNames covers every identity of a name until the name is reused.
	DestroyedNames map[string]bool `json:"destroyed_names"`
	DestroyedIDs   map[string]bool `json:"destroyed_ids"`
	MachineByName  map[string]int  `json:"machine_by_name"`
}

// Inventory records destroyed hosts in a directory. It is safe for concurrent use.
type Inventory struct {
	directory string
	mutex     sync.Mutex
	state     inventoryState
}

// NewInventory installs in directory a hook that runs testbedPath.
func NewInventory(directory, testbedPath string) (*Inventory, error) {
	inventory := &Inventory{directory: directory, state: inventoryState{map[string]bool{}, map[string]bool{}, map[string]int{}}}
	link := filepath.Join(directory, executableLink)
	err := errors.Join(
		os.RemoveAll(link),
		os.Symlink(testbedPath, link),
		os.WriteFile(inventory.HookPath(), []byte(hookScript), 0o700),
		inventory.saveState())
	if err != nil {
		return nil, fmt.Errorf("install the fence hook: %w", err)
	}
	return inventory, nil
}

// HookPath returns the value for a daemon's --fence-hook flag.
func (i *Inventory) HookPath() string { return filepath.Join(i.directory, HookCommand) }

// AddHosts records that hosts exist, even if their names were destroyed before.
func (i *Inventory) AddHosts(hosts ...topology.Host) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, host := range hosts {
		delete(i.state.DestroyedNames, host.Name)
		i.state.MachineByName[host.Name] = host.Machine
	}
	return i.saveState()
}

// MarkDestroyed makes the hook report the host called name, and identities.
func (i *Inventory) MarkDestroyed(name string, identities ...string) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.state.DestroyedNames[name] = true
	for _, identity := range identities {
		i.state.DestroyedIDs[identity] = true
	}
	return i.saveState()
}

func (i *Inventory) saveState() error {
	encoded, err := json.Marshal(i.state)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(i.directory, inventoryFile), encoded, 0o600, renameio.WithTempDir(i.directory))
}

// RunHook reads a daemon's query from input, and prints to output the ID of each unreachable
// host that the inventory in directory shows as destroyed. Like a real inventory, it lags
// behind the cluster: a host exists for as long as it is active.
func RunHook(directory string, input io.Reader, output io.Writer) error {
	var query fencehook.Input
	if err := json.NewDecoder(input).Decode(&query); err != nil {
		return fmt.Errorf("decode the list of hosts: %w", err)
	}
	encoded, err := os.ReadFile(filepath.Join(directory, inventoryFile))
	if err != nil {
		return err
	}
	var state inventoryState
	if err := json.Unmarshal(encoded, &state); err != nil {
		return fmt.Errorf("decode %s: %w", inventoryFile, err)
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
		machine, isKnown := state.MachineByName[host.Name]
		if state.DestroyedIDs[host.ID] || state.DestroyedNames[host.Name] || (isKnown && isMachineDestroyed[machine]) {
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
