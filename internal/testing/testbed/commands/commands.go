// Package commands is the command line of ringlet-testbed.
package commands

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ringlet/internal/testing/testbed/fence"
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
	root.AddCommand(newDemoCommand(), newGenerateCommand(), newReplayCommand(), newBenchCommand(), newCheckCommand(), newFenceHookCommand())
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
