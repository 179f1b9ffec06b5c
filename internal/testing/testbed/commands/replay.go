package commands

import (
	"os"

	"github.com/spf13/cobra"

	"ringlet/internal/testing/testbed/network"
	"ringlet/internal/testing/testbed/trace"
	"ringlet/internal/testing/testbed/workload"
)

func newReplayCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "replay TRACE",
		Short: "Run a trace against real daemons, record the history and check it (- reads standard input)",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			input := command.InOrStdin()
			if arguments[0] != "-" {
				file, err := os.Open(arguments[0])
				if err != nil {
					return err
				}
				defer func() { _ = file.Close() }()
				if err := options.rejectOverwrite(file); err != nil {
					return err
				}
				input = file
			}
			reader, err := trace.NewReader(input)
			if err != nil {
				return err
			}
			return options.runTrace(command, reader)
		},
	}
	options.attachToCommand(command, automaticMode)
	return command
}

func newBenchCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "bench [PRESET]",
		Short: "Generate a workload, replay it and check the history",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			generator, err := buildGenerator(command, arguments)
			if err != nil {
				return err
			}
			return options.runTrace(command, generator)
		},
	}
	addWorkloadFlags(command)
	options.attachToCommand(command, automaticMode)
	return command
}

func newDemoCommand() *cobra.Command {
	options := runOptions{isVerbose: true}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a small three-site cluster through uneven load, a split and a crash",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			generator, err := workload.NewGenerator(workload.NewDemoParameters())
			if err != nil {
				return err
			}
			return options.runTrace(command, generator)
		},
	}
	options.attachToCommand(command, network.ModeProxy)
	return command
}
