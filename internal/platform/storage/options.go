package storage

import (
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/statedir"
)

// ReplayFunc calls visit for each entry of a state, until that returns an error.
type ReplayFunc = func(visit func(kind uint8, payload []byte) error) error

// MachineIdentity identifies a machine and its current boot.
type MachineIdentity = statedir.MachineIdentity

// Options configures Open, PrepareAdoption and Reset.
type Options struct {
	// DataDirectory holds the durable state. It is created if it is missing.
	DataDirectory string
	// RuntimeDirectory holds the mirror, in its subdirectory "mirror". It is
	// created if it is missing, and should be on tmpfs.
	RuntimeDirectory string
	// LocationDirectory holds the location record. It is created if it is missing, and should
	// be on the root filesystem. If it is empty, the host has no location record.
	LocationDirectory string
	// FileSystem defaults to filesystem.OS.
	FileSystem filesystem.FileSystem
	// Machine defaults to the result of statedir.ReadMachineIdentity.
	Machine MachineIdentity
	// Logger defaults to discarding all records.
	Logger *slog.Logger
	// IsReplicatedEntry selects the entries that peers supply again if they are lost. It may be nil.
	IsReplicatedEntry func(kind uint8) bool
	// IsPreservedEntry selects the entries that survive the end of the process, though not a reboot,
	// once any Sync has failed. Each must be idempotent, and valid after any earlier part of the log. It may be nil.
	IsPreservedEntry func(kind uint8) bool
	// IsAllocationEntry lets PrepareAdoption see that a state has been in use. It may be nil.
	IsAllocationEntry func(kind uint8) bool
	// WatchesStateFile spends an inotify instance to save each commit a write of the inode. See journal/busy-host.md.
	WatchesStateFile bool
	// ArchiveName selects the subdirectory whose state PrepareAdoption brings back. It may be empty.
	ArchiveName string
	// IsDiskLost tells Reset that no boot will mount the recorded disk again.
	IsDiskLost bool
	// IsDefaultDirectory means that no setting has named DataDirectory, so Reset refuses it if no daemon has used it.
	IsDefaultDirectory bool

	// paddingSize defaults to defaultPaddingSize. Crash tests reduce it, because
	// they copy the files thousands of times.
	paddingSize int
	// lockTimeout is statedir.Config.LockTimeout.
	lockTimeout time.Duration
	// stallTimeout defaults to StallTimeout. Tests raise it, because their interceptors are slow.
	stallTimeout time.Duration
}

// lockDirectories applies the defaults of options, and locks its directories.
func lockDirectories(options Options) (_ *statedir.Directories, err error) {
	if options.DataDirectory == "" || options.RuntimeDirectory == "" {
		return nil, errors.New("the data directory and the runtime directory must both be set")
	}
	config := statedir.Config{
		RuntimeDirectory: options.RuntimeDirectory, LocationDirectory: options.LocationDirectory,
		FileSystem: options.FileSystem, Machine: options.Machine, Logger: options.Logger, LockTimeout: options.lockTimeout,
	}
	if config.DataDirectory, err = filepath.Abs(options.DataDirectory); err != nil {
		return nil, err
	}
	if config.FileSystem == nil {
		config.FileSystem = filesystem.OS{}
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Machine == (MachineIdentity{}) {
		if config.Machine, err = statedir.ReadMachineIdentity(); err != nil {
			return nil, err
		}
	}
	return statedir.Lock(config)
}
