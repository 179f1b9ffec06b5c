// Package cli implements the commands of the ringlet executable.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/api/client"
)

// version is set by a release build, with -ldflags "-X ringlet/internal/cli.version=...".
var version string

// application holds the global flags and the output of one invocation.
type application struct {
	runtimeDirectory string
	usesJSON         bool
	output           io.Writer
	hasPrintedResult bool
}

// Run executes one command and returns the process's exit code.
func Run(ctx context.Context, arguments []string, input io.Reader, output, diagnostics io.Writer) int {
	app := &application{output: output}
	root := app.newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(input)
	root.SetOut(output)
	root.SetErr(diagnostics)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	failure := api.ConvertError(err)
	// An unknown command or flag ends the parsing before a later --json.
	if !root.PersistentFlags().Changed("json") {
		flagArguments := arguments[:slices.Index(append(slices.Clone(arguments), "--"), "--")]
		app.usesJSON = app.usesJSON || slices.Contains(flagArguments, "--json") || slices.Contains(flagArguments, "--json=true")
	}
	if app.usesJSON && !app.hasPrintedResult {
		_ = app.printResult(failure, nil)
	}
	if failure.Code != api.OperationFailed {
		failure.Message = string(failure.Code) + ": " + failure.Message
	}
	_, _ = fmt.Fprintln(diagnostics, "ringlet:", failure.Message)
	if nextStep := failure.Cause.NextStep(); nextStep != "" {
		_, _ = fmt.Fprintln(diagnostics, nextStep)
	}
	if errors.As(err, new(missingAnswersError)) || failure.Cause == advice.CausePlanUnconfirmed || failure.Cause == advice.CauseLeaveUnconfirmed {
		return 2
	}
	return 1
}

func (app *application) newRootCommand() *cobra.Command {
	daemonCommand := app.newDaemonCommand()
	root := &cobra.Command{
		Use:           "ringlet",
		Short:         "A leaderless IP address allocator for containers",
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			return applySettings(command, daemonCommand)
		},
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
	})
	flags := root.PersistentFlags()
	flags.StringVar(&app.runtimeDirectory, runtimeDirectoryFlag, api.DefaultRuntimeDirectory, "`directory` of the daemon's socket and mirror, on tmpfs")
	flags.BoolVar(&app.usesJSON, "json", false, "print results and errors as JSON")
	flags.String(configFlag, defaultConfigPath, "TOML `file` whose keys are the daemon's flags")

	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	addGroup("Setup", daemonCommand, app.newKeygenCommand(), app.newKeyCommand(), app.newInitCommand(), app.newImportCommand())
	addGroup("Addresses", app.newAllocateCommand(), app.newReleaseCommand(), app.newAllocationsCommand(), app.newLookupCommand(),
		app.newHistoryCommand(), app.newExplainCommand())
	addGroup("Address plan", app.newPlanCommands()...)
	addGroup("Inspection", app.newStatusCommand(), app.newMembersCommand(), app.newRangesCommand(), app.newRoutesCommand(), app.newMapCommand(), app.newCheckCommand())
	addGroup("Maintenance", append(app.newRuntimesCommands(),
		app.newDrainCommand(), app.newLeaveCommand(), app.newReclaimCommand(), app.newRecoverCommand(), app.newClearConflictsCommand(),
		app.newClusterVersionCommand(), app.newConfirmStateCommand(), app.newAdoptStateCommand(), app.newResetCommand(), newFenceHookCommand())...)
	return root
}

func (app *application) newClient() *client.Client { return client.New(app.runtimeDirectory) }

// newQueryCommand returns a command that prints the reply to a GET request.
func newQueryCommand[Reply any](app *application, name, description, path string, format func(*printer, Reply)) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs, ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, _ []string) error {
			reply, err := client.Get[Reply](command.Context(), app.newClient(), path)
			if err != nil {
				return err
			}
			return app.printResult(reply, func(text *printer) { format(text, reply) })
		},
	}
}

// postAndPrint sends a POST request, and prints and returns its reply.
func postAndPrint[Reply any](ctx context.Context, app *application, path string, body any, format func(*printer, Reply)) (Reply, error) {
	reply, err := client.Post[Reply](ctx, app.newClient(), path, body)
	if err != nil {
		return reply, err
	}
	return reply, app.printResult(reply, func(text *printer) { format(text, reply) })
}

// requireArguments adds the command's usage to the error of validate.
func requireArguments(validate cobra.PositionalArgs) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if err := validate(command, arguments); err != nil {
			return fmt.Errorf("%s %w; usage: %s", command.Name(), err, command.UseLine())
		}
		return nil
	}
}

func getVersion() string {
	if build, found := debug.ReadBuildInfo(); found && version == "" {
		return build.Main.Version
	}
	return version
}
