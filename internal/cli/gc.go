package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"ringlet/internal/daemon"
	"ringlet/internal/runtime/gc"
)

type gcFlags struct {
	daemon.GCConfig
	listPath           string
	isDryRun, allowAll bool
}

func (app *application) newGCCommand() *cobra.Command {
	var values gcFlags
	command := &cobra.Command{
		Use: "gc", Short: "Release the addresses of containers that no longer exist", Args: cobra.NoArgs,
		Example: "  ringlet gc --dry-run\n" +
			"  ringlet gc --runtime cri --network pods\n" +
			"  ringlet gc --runtime docker\n" +
			"  ringlet gc --list live.txt --network pods",
		RunE: func(command *cobra.Command, _ []string) error { return app.runGC(command.Context(), &values) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&values.Runtime, "runtime", "", gcRuntimeUsage+"cri, docker or podman")
	addGCFlags(flags, "", &values.GCConfig)
	flags.StringVar(&values.listPath, "list", "", "`file` of live container IDs, or of live allocation IDs without --network; - is standard input")
	flags.BoolVar(&values.allowAll, "allow-all", false, "accept a --list that names none of the allocations")
	flags.BoolVar(&values.isDryRun, "dry-run", false, "print what would be released, and release nothing")
	return command
}

func (app *application) runGC(ctx context.Context, values *gcFlags) error {
	if values.MinAge < 0 {
		return fmt.Errorf("--min-age %s is negative", values.MinAge)
	}
	if values.Runtime+values.listPath+values.SocketPath == "" && len(values.Networks) == 0 {
		_, err := postAndPrint(ctx, app, gc.CollectionPath, gc.Options{MinAge: values.MinAge, DryRun: values.isDryRun}, printGCReport)
		return err
	}
	source, err := values.openSource()
	if err != nil {
		return err
	}
	if list, isList := source.(gc.ListSource); isList && list.File != os.Stdin {
		defer list.File.Close()
	}
	store := gc.RemoteStore{Client: app.newClient()}
	report, err := gc.CollectGarbage(ctx, store, source, gc.Options{MinAge: values.MinAge, DryRun: values.isDryRun})
	if err != nil {
		return err
	}
	return app.printResult(report, func(text *printer) { printGCReport(text, report) })
}

func (f *gcFlags) openSource() (source gc.Source, err error) {
	networks := splitList(f.Networks)
	if (f.Runtime == "") == (f.listPath == "") {
		return nil, errors.New("these flags require either --runtime or --list; see `ringlet gc --help`")
	}
	if f.Runtime != "" {
		if source, err = gc.NewRuntimeSource(f.Runtime, f.SocketPath, networks); err != nil {
			return nil, fmt.Errorf("--runtime and --network: %w", err)
		}
		return source, nil
	}
	list := gc.ListSource{File: os.Stdin, Networks: networks, AllowAll: f.allowAll}
	if f.listPath != "-" {
		list.File, err = os.Open(f.listPath)
	}
	return list, err
}

func printGCReport(text *printer, report gc.Report) {
	for _, candidate := range report.Released {
		text.printRow(candidate.Address, candidate.ID)
	}
	action := "Released"
	if report.DryRun {
		action = "Would release"
	}
	text.printLinef("%s %s. Kept %s live, %s unlisted but in use, %s too recent (see --min-age) and %s of other networks or origins.", action,
		formatQuantity(len(report.Released), "address"), formatCount(report.LiveCount), formatCount(report.InUseCount), formatCount(report.RecentCount), formatCount(report.OtherCount))
	if report.SuspectedCount > 0 {
		text.printLinef("Kept %s that nothing shows to be in use or gone. To judge them by a runtime or a list, see `ringlet gc --help`.", formatCount(report.SuspectedCount))
	}
}
