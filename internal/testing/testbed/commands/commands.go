// Package commands is the command line of ringlet-testbed.
package commands

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/spf13/cobra"

	"ringlet/internal/platform/fdtable"
	"ringlet/internal/testing/testbed/fence"
	"ringlet/internal/testing/testbed/floor"
)

// exitStatus is an error whose cause has already been printed.
type exitStatus int

const (
	exitViolation exitStatus = 1
	exitFailure   exitStatus = 2
)

func (s exitStatus) Error() string { return fmt.Sprintf("exit status %d", int(s)) }

// Execute runs the command that arguments name. It returns 0 on success, 1 if a
// history shows a violation, and 2 if the testbed itself failed.
func Execute(ctx context.Context, arguments []string, input io.Reader, output, diagnostics io.Writer) int {
	root := &cobra.Command{
		Use:           "ringlet-testbed",
		Short:         "Run Ringlet clusters under load and faults, and check the five promises",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(newDemoCommand(), newGenerateCommand(), newReplayCommand(), newBenchCommand(), newCheckCommand(), newFenceHookCommand(), newFloorCommand())
	root.SetArgs(arguments)
	root.SetIn(input)
	root.SetOut(output)
	root.SetErr(diagnostics)
	err := root.ExecuteContext(ctx)
	if status, isStatus := errors.AsType[exitStatus](err); isStatus || err == nil {
		return int(status)
	}
	root.PrintErrln("ringlet-testbed:", err)
	return int(exitFailure)
}

func newFenceHookCommand() *cobra.Command {
	return &cobra.Command{
		Use:    fence.HookCommand + " WORK_DIR",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return fence.RunHook(arguments[0], command.InOrStdin(), command.OutOrStdout())
		},
	}
}

func newFloorCommand() *cobra.Command {
	return &cobra.Command{
		Use:    floor.Command + " SOCKET LOG_FILE",
		Short:  "Serve as a latency floor; an empty LOG_FILE saves nothing",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			_ = fdtable.ReserveSlots(1024) // After a failure the table grows on demand.
			listener, err := net.Listen("unix", arguments[0])
			if err != nil {
				return err
			}
			return floor.Serve(listener, arguments[1])
		},
	}
}
