package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ringlet/internal/api"
	"ringlet/internal/platform/storage"
	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/runtime/savedstate"
)

func (app *application) newAdoptStateCommand() *cobra.Command {
	var archiveName string
	command := app.addOfflineAction(&cobra.Command{
		Use: "adopt-state", Short: "Declare that the data directory was moved here deliberately",
		Long: "Declare that the data directory was moved here deliberately, that it is the newest\n" +
			"copy, and that no other copy will ever run. The host keeps its identity and its\nallocations. Stop the daemon first.",
	}, func(options storage.Options) error {
		options.ArchiveName = archiveName
		return savedstate.Adopt(options)
	}, "The state belongs to this machine. Start the daemon.")
	command.PreRun = func(command *cobra.Command, _ []string) {
		if path, _, err := readConfigFile(command.Flag(configFlag), false); err == nil {
			syncConfigFile(path)
		}
	}
	command.Flags().StringVar(&archiveName, "set-aside", "", "the `name` of the set-aside directory whose state replaces the current one")
	return command
}

// syncConfigFile makes an edit of data-dir durable before the daemon saves anything in the new directory.
// It ignores errors, because the file may be missing or read-only.
func syncConfigFile(path string) {
	for _, syncedPath := range []string{path, filepath.Dir(path)} {
		if file, err := os.OpenFile(syncedPath, os.O_RDONLY|syscall.O_NONBLOCK, 0); err == nil {
			_, _ = file.Sync(), file.Close()
		}
	}
}

func (app *application) newConfirmStateCommand() *cobra.Command {
	return &cobra.Command{
		Use: "confirm-state", Short: "Declare that this rebooted host's disk is no old copy and no clone", Args: cobra.NoArgs,
		Long: "Declare that this rebooted host's disk is no old copy and no clone, so that it\n" +
			"allocates and votes although no peer answers. A false declaration can give one\naddress to two containers.",
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := postAndPrint(command.Context(), app, api.ConfirmStatePath, nil, func(text *printer, _ api.Empty) {
				text.printLinef("The state is confirmed.")
			})
			return err
		},
	}
}

func (app *application) newResetCommand() *cobra.Command {
	var isDiskLost bool
	command := app.addOfflineAction(&cobra.Command{
		Use: "reset", Short: "Set the saved state aside, so that the host joins under a new identity",
		Long: "Set the saved state aside, so that the host joins under a new identity. Run it on a\n" +
			"machine restored from a snapshot, before the daemon starts. Nothing is deleted.",
	}, func(options storage.Options) error {
		options.IsDiskLost = isDiskLost
		return savedstate.Reset(options)
	}, "The state is set aside. Start the daemon, and reclaim the old identity once its containers are gone.")
	command.Flags().BoolVar(&isDiskLost, "disk-lost", false, "declare that no boot will mount the data directory's missing disk again")
	return command
}

// addOfflineAction makes command apply action to the directories of a stopped daemon.
func (app *application) addOfflineAction(command *cobra.Command, action func(storage.Options) error, successMessage string) *cobra.Command {
	var options storage.Options
	var keyFile string
	addDataDirectoryFlag(command.Flags(), &options.DataDirectory)
	addLocationDirectoryFlag(command.Flags(), &options.LocationDirectory)
	addKeyFileFlag(command.Flags(), &keyFile)
	command.Args = cobra.NoArgs
	command.RunE = func(*cobra.Command, []string) error {
		// The store would create a mistyped directory and report success.
		info, err := os.Stat(options.DataDirectory)
		if err != nil {
			return fmt.Errorf("%w; pass the daemon's --data-dir", err)
		}
		// Only their creator can open the files that action writes.
		if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != os.Geteuid() && owner != 0 {
			return fmt.Errorf("%s belongs to user ID %d; run this command as the daemon's user, and make that user the owner", options.DataDirectory, owner)
		}
		options.RuntimeDirectory = app.runtimeDirectory
		options.LocationDirectory = selectLocationDirectory(options, keyFile)
		dataFlag := command.Flag(dataDirectoryFlag)
		options.IsDefaultDirectory = options.DataDirectory == dataFlag.DefValue && !dataFlag.Changed
		if err := action(options); err != nil {
			return err
		}
		return app.printResult(api.Empty{}, func(text *printer) { text.printRow(successMessage) })
	}
	return command
}

// systemLocationDirectory holds the location record of the daemon with the default runtime directory.
const systemLocationDirectory = "/var/lib/ringlet-location"

func addLocationDirectoryFlag(flags *pflag.FlagSet, path *string) {
	flags.StringVar(path, locationDirectoryFlag, "", "`directory` on the root filesystem for the record of where the state is "+
		"(default: "+systemLocationDirectory+", or with another --runtime-dir that of --key-file)")
}

// selectLocationDirectory keeps the record of any further daemon, which may not run as root, beside its key.
func selectLocationDirectory(options storage.Options, keyFile string) string {
	switch {
	case options.LocationDirectory != "":
		return options.LocationDirectory
	case filepath.Clean(options.RuntimeDirectory) == api.DefaultRuntimeDirectory:
		return systemLocationDirectory
	default:
		return filepath.Dir(keyFile)
	}
}

// checkLocationDirectory refuses a location record that a reboot would erase while the state remains.
func checkLocationDirectory(options storage.Options) error {
	if system := (filesystem.OS{}); system.IsTmpfs(options.LocationDirectory) && !system.IsTmpfs(options.DataDirectory) {
		return fmt.Errorf("--%s %s is on a tmpfs, so a boot could run an earlier copy of the state in %s; "+
			"set it to a writable directory on the root filesystem",
			locationDirectoryFlag, options.LocationDirectory, options.DataDirectory)
	}
	return nil
}
