package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"ringlet/internal/platform/storage/filesystem"
)

// ReplayFunc calls visit for each entry of a state, until that returns an error.
type ReplayFunc = func(visit func(kind uint8, payload []byte) error) error

// Options configures Open, AdoptState and Reset.
type Options struct {
	// DataDirectory holds the durable state. It is created if it is missing.
	DataDirectory string
	// RuntimeDirectory holds the mirror, in its subdirectory "mirror". It is
	// created if it is missing, and should be on tmpfs.
	RuntimeDirectory string
	// FileSystem defaults to filesystem.OS.
	FileSystem filesystem.FileSystem
	// Machine defaults to the result of ReadMachineIdentity.
	Machine MachineIdentity
	// Logger defaults to discarding all records.
	Logger *slog.Logger
	// CheckAbandon runs before another state replaces the current one. It can replay
	// the current state, and returns an error if that state is still needed. If
	// CheckAbandon is nil, only a state without entries is replaced.
	CheckAbandon func(replay func(visit func(kind uint8, payload []byte) error) error) error
	// CheckAdoption, if not nil, can refuse that AdoptState brings back an archived state, because of a later one.
	CheckAdoption func(archived, later ReplayFunc) error
	// CheckDisplacement runs before a state that has appeared in the data directory replaces the running one,
	// and returns an error if that is still needed. isCopy means that both have the same state ID.
	// It defaults to CheckAbandon of the running state.
	CheckDisplacement func(running, found ReplayFunc, isCopy bool) error
	// IsReplicatedEntry selects the entries that peers supply again if they are lost. It may be nil.
	IsReplicatedEntry func(kind uint8) bool
	// IsPreservedEntry selects the entries that survive the end of the process, though not a reboot,
	// once any Sync has failed. Each must be idempotent, and valid after any earlier part of the log. It may be nil.
	IsPreservedEntry func(kind uint8) bool
	// IsAllocationEntry lets AdoptState see that a state has been in use. It may be nil.
	IsAllocationEntry func(kind uint8) bool
	// ArchiveName selects the subdirectory whose state AdoptState brings back. It may be empty.
	ArchiveName string
	// IsDiskLost tells Reset that no boot will mount the recorded disk again.
	IsDiskLost bool
	// IsDefaultDirectory means that no setting has named DataDirectory, so Reset refuses it if no daemon has used it.
	IsDefaultDirectory bool
	// DefaultDirectory is the data directory of a daemon without that setting. It may be empty.
	DefaultDirectory string

	// paddingSize defaults to defaultPaddingSize. Crash tests reduce it, because
	// they copy the files thousands of times.
	paddingSize int
	// lockTimeout defaults to defaultLockTimeout.
	lockTimeout time.Duration
	// stallTimeout defaults to StallTimeout. Tests raise it, because their interceptors are slow.
	stallTimeout time.Duration
}

// MachineIdentity identifies a machine and its current boot.
type MachineIdentity struct {
	// HardwareUUID is the DMI product UUID, or empty if it is unavailable.
	HardwareUUID string
	// MachineID is the content of /etc/machine-id, or empty if it is unavailable.
	MachineID string
	// DiskSerial identifies the disk of the data directory, or is empty. A cloud volume that is restored from a snapshot gets a new one.
	// If it is empty, the store reads it from the disk that holds the data directory at each use.
	DiskSerial string
	// BootID changes at every boot.
	BootID string
}

// ReadMachineIdentity returns the identity of this machine.
func ReadMachineIdentity() (MachineIdentity, error) {
	bootID, err := readIdentifier("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return MachineIdentity{}, fmt.Errorf("read the boot ID: %w", err)
	}
	// Both are optional: only root can read the UUID, many virtual machines have
	// none, and containers often have no machine ID.
	hardwareUUID, _ := readIdentifier("/sys/class/dmi/id/product_uuid")
	machineID, _ := readIdentifier("/etc/machine-id")
	return MachineIdentity{HardwareUUID: hardwareUUID, MachineID: machineID, BootID: bootID}, nil
}

func readIdentifier(path string) (string, error) {
	data, err := os.ReadFile(path)
	return strings.ToLower(strings.TrimSpace(string(data))), err
}

func (options *Options) applyDefaults() (err error) {
	if options.DataDirectory == "" || options.RuntimeDirectory == "" {
		return errors.New("the data directory and the runtime directory must both be set")
	}
	if options.DataDirectory, err = filepath.Abs(options.DataDirectory); err != nil {
		return err
	}
	if options.CheckAbandon == nil {
		options.CheckAbandon = func(replay func(func(uint8, []byte) error) error) error {
			return replay(func(uint8, []byte) error { return errors.New("it is not empty") })
		}
	}
	if options.CheckDisplacement == nil {
		options.CheckDisplacement = func(running, _ ReplayFunc, _ bool) error { return options.CheckAbandon(running) }
	}
	if options.FileSystem == nil {
		options.FileSystem = filesystem.OS{}
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.Machine == (MachineIdentity{}) {
		options.Machine, err = ReadMachineIdentity()
	}
	return err
}
