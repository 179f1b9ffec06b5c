package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"ringlet/internal/testing/simulator/mutation"
)

func newMutateCommand() *cobra.Command {
	var options mutation.Options
	command := &cobra.Command{
		Use: "mutate [NAME]...", Short: "Remove each safety rule and demand a violation; run it in the repository's root",
		Args: cobra.OnlyValidArgs,
		RunE: func(command *cobra.Command, names []string) error {
			return runMutations(command.Context(), names, options)
		},
	}
	for _, known := range mutation.Mutations {
		command.ValidArgs = append(command.ValidArgs, known.Name)
	}
	command.Flags().IntVar(&options.ScheduleCount, "count", 2000, "maximum number of random schedules for each mutation")
	command.Flags().BoolVar(&options.ComparesMethods, "compare", false, "run random schedules even if a scripted scenario detects the mutation")
	return command
}

func runMutations(ctx context.Context, names []string, options mutation.Options) (err error) {
	options.ModuleDirectory, err = os.Getwd()
	if err != nil {
		return err
	}
	mutations := slices.DeleteFunc(slices.Clone(mutation.Mutations), func(known mutation.Mutation) bool {
		return len(names) > 0 && !slices.Contains(names, known.Name)
	})
	var group errgroup.Group
	group.SetLimit(1 + runtime.GOMAXPROCS(0)/3)
	// The tests under test/ run real daemons with deadlines, so their controls end before anything else uses the processors.
	var concurrentControls []mutation.Mutation
	for _, control := range mutation.ListControls(mutations) {
		if !strings.HasPrefix(control.Test.Package, "test/") {
			concurrentControls = append(concurrentControls, control)
		} else if err := runControl(ctx, control, options); err != nil {
			return err
		}
	}
	for _, control := range concurrentControls {
		group.Go(func() error { return runControl(ctx, control, options) })
	}
	for _, selected := range mutations {
		group.Go(func() error {
			detection, err := selected.Detect(ctx, options)
			if err == nil && !detection.IsDetected() {
				err = errors.New("mutation " + selected.Name + " was not detected")
			}
			if err != nil {
				fmt.Println("FAIL", err)
				return err
			}
			fmt.Printf("ok   %-36s random: %-34s scripted: %s\n", selected.Name, cmp.Or(detection.Random, "-"), cmp.Or(detection.Scripted, "-"))
			return nil
		})
	}
	return group.Wait()
}

func runControl(ctx context.Context, control mutation.Mutation, options mutation.Options) error {
	detection, err := control.Detect(ctx, options)
	if err == nil && detection.IsDetected() {
		err = fmt.Errorf("the unmodified code fails: %s", cmp.Or(detection.Scripted, detection.Random))
	}
	if err != nil {
		fmt.Println("FAIL", err)
	}
	return err
}
