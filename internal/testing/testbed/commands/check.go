package commands

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ringlet/internal/testing/testbed/checker"
	"ringlet/internal/testing/testbed/report"
)

// reportOptions select how a history is judged and presented.
type reportOptions struct {
	checker.Options
	isJSON   bool
	plotPath string
}

func (o *reportOptions) addFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&o.isJSON, "json", false, "print the report as JSON")
	flags.StringVar(&o.plotPath, "plot", "", "write an SVG plot of latency over time to `FILE`")
	flags.BoolVar(&o.ShouldFailOnLatency, "fail-on-latency", false, "treat a late-start share above the target as a violation")
	flags.BoolVar(&o.AllowsSlowRefusals, "allow-slow-refusals", false, "accept a refusal after more than 2 s, for tests on a shared machine")
}

// checkHistory prints the report, and returns exitViolation if a check failed.
func (o *reportOptions) checkHistory(output io.Writer, paths ...string) error {
	result, err := checker.CheckFiles(paths, o.Options)
	if err != nil {
		return err
	}
	if o.isJSON {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		err = encoder.Encode(result)
	} else {
		_, err = io.WriteString(output, report.FormatText(result))
	}
	if err == nil && o.plotPath != "" {
		err = os.WriteFile(o.plotPath, []byte(report.FormatPlot(result)), 0o644)
	}
	if err == nil && !result.HasPassed {
		return exitViolation
	}
	return err
}

func newCheckCommand() *cobra.Command {
	var options reportOptions
	var faultsPath string
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check a history, or the shards of a multi-machine run",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if faultsPath != "" {
				text, err := os.ReadFile(faultsPath)
				if err != nil {
					return err
				}
				if options.ExternalFaults, err = checker.ReadExternalFaults(bytes.NewReader(text)); err != nil {
					return err
				}
			}
			return options.checkHistory(command.OutOrStdout(), paths...)
		},
	}
	options.addFlags(command.Flags())
	command.Flags().StringVar(&faultsPath, "faults", "", "JSON Lines `FILE` of the faults that were injected from outside")
	command.Flags().DurationVar(&options.ClockSkew, "clock-skew", 100*time.Millisecond, "largest difference between two machines' clocks")
	return command
}
