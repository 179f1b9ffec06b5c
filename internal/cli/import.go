package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/runtime/importer"
)

type importFlags struct {
	hostLocal                   importer.HostLocalOptions
	list                        importer.ListOptions
	finish                      api.ImportFinishRequest
	isDryRun, isEmpty, isFinish bool
}

func (app *application) newImportCommand() *cobra.Command {
	var values importFlags
	command := &cobra.Command{
		Use: "import {PATH... | --empty | --finish}", Short: "Claim the addresses that this host's containers already have",
		Long: "Claim the addresses that this host's containers already have. It is safe to repeat.\n\n" +
			"PATH is host-local's directory for one network, a list with one \"ADDRESS ID\" per\n" +
			"line, or a table such as that of `kubectl get pods -A -o wide`; \"-\" is standard input.\n" +
			"Addresses of the block that are on this host's own interfaces, such as a bridge's\n" +
			"gateway, are claimed too.",
		Example: "  ringlet import /var/lib/cni/networks/pods   # on every host\n  ringlet import --finish                     # then once",
		RunE: func(command *cobra.Command, paths []string) error {
			switch {
			case values.isFinish && len(paths) > 0:
				return errors.New("--finish takes no PATH; import on every host first, then run `ringlet import --finish` once")
			case values.isFinish:
				return app.finishImport(command.Context(), values.finish)
			case values.finish.IgnoresSandboxes:
				return errors.New("--ignore-sandboxes needs --finish; a host's import accepts sandboxes with --force")
			}
			return app.importPaths(command, paths, values)
		},
	}
	flags := command.Flags()
	flags.StringVar(&values.hostLocal.Network, "network", "", "`name` of the CNI network (default: the name of the host-local directory)")
	flags.StringVar(&values.hostLocal.DefaultInterface, "interface", "eth0", "interface `name` for host-local files that record none")
	flags.StringVar(&values.list.NodeName, "node", "", "this host's `name` in a table with a node column (default: the host name)")
	flags.BoolVar(&values.isDryRun, "dry-run", false, "print the allocations in each PATH, without contacting the daemon")
	flags.BoolVar(&values.isEmpty, "empty", false, "accept that this host has no allocations to import")
	flags.BoolVar(&values.isFinish, "finish", false, "let the cluster hand out addresses, if every host has imported")
	flags.BoolVar(&values.finish.IsForced, "force", false, "accept sandboxes and host-local records whose addresses the input lacks; with --finish, do not check that every host has imported")
	flags.BoolVar(&values.finish.IgnoresSandboxes, "ignore-sandboxes", false, "with --finish, assert that the inputs list every container that a restricted scan misses")
	command.MarkFlagsMutuallyExclusive("finish", "dry-run")
	command.MarkFlagsMutuallyExclusive("finish", "empty")
	return command
}

func (app *application) finishImport(ctx context.Context, request api.ImportFinishRequest) error {
	_, err := postAndPrint(ctx, app, api.ImportFinishPath, request, func(text *printer, result api.ImportFinishResult) {
		text.printLinef("The import is finished. Every host hands out addresses.")
		printUncheckedHosts(text, result.Unchecked)
	})
	return err
}

func (app *application) importPaths(command *cobra.Command, paths []string, values importFlags) error {
	input := &importer.Input{Entries: []importer.Entry{}}
	if err := values.list.ApplyDefaults(); err != nil {
		return err
	}
	var err error
	if !values.isDryRun {
		values.list.Kernel, err = client.Post[api.ImportScan](command.Context(), app.newClient(), api.ImportScanPath, nil)
		if err != nil {
			return err
		}
		input.Sandboxes = values.list.Kernel.Sandboxes
	}
	for _, path := range paths {
		if err := readImportPath(input, path, command.InOrStdin(), values); err != nil {
			return err
		}
	}
	if len(input.Entries)+len(input.Failures)+input.EndedCount == 0 && !values.isEmpty {
		err := errors.New("no allocations found; pass host-local's directory or a list, or --empty if this host has no containers")
		if count := len(input.Skipped); count > 0 {
			err = fmt.Errorf("%s: %s; %w", input.Skipped[count-1].Location, input.Skipped[count-1].Message, err)
		}
		return err
	}
	if !values.isDryRun {
		if err := app.beginImport(command.Context(), input, values); err != nil {
			return err
		}
		input.ClaimEntries(command.Context(), app.newClient().Import)
		err = app.setImportState(command.Context(), api.ImportState{IsComplete: len(input.Failures) == 0, IsForced: values.finish.IsForced})
	}
	if len(input.Failures) > 0 {
		err = fmt.Errorf("this host's import is incomplete, with %s; correct the input or stop the conflicting containers, then repeat it",
			formatQuantity(len(input.Failures), "failure"))
	}
	return errors.Join(app.printResult(input, func(text *printer) { printImportResult(text, input, values.isDryRun) }), err)
}

func readImportPath(input *importer.Input, path string, standardInput io.Reader, values importFlags) error {
	if path == "-" {
		return input.ReadList("stdin", standardInput, values.list)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if metadata, err := file.Stat(); err == nil && metadata.IsDir() {
		return input.ReadHostLocal(path, values.hostLocal)
	}
	return input.ReadList(path, file, values.list)
}

// beginImport fails once, and not per entry, if the host cannot claim. It also
// withdraws an earlier completion, in case this import is interrupted, and adds
// the host's own addresses to input.
func (app *application) beginImport(ctx context.Context, input *importer.Input, values importFlags) error {
	status, err := client.Get[api.Status](ctx, app.newClient(), api.StatusPath)
	if err != nil {
		return err
	}
	if status.HostID == "" {
		return api.NewError(api.NotReady, "%s (for a migration, use `ringlet init --import`)", status.Explanation)
	}
	if err := app.setImportState(ctx, api.ImportState{}); err != nil {
		return err
	}
	if !values.finish.IsForced {
		input.CheckHostLocalRecords(importer.HostLocalRoot, status.ListCIDRs(), values.list.Kernel)
	}
	interfaceAddresses, err := net.InterfaceAddrs()
	if err != nil {
		return fmt.Errorf("list this host's interface addresses: %w", err)
	}
	input.AddInterfaceAddresses(interfaceAddresses, status.ListCIDRs(), func(address netip.Addr) (api.LookupResult, error) {
		return client.Post[api.LookupResult](ctx, app.newClient(), api.LookupPath, api.LookupRequest{Address: address})
	})
	return nil
}

func (app *application) setImportState(ctx context.Context, state api.ImportState) error {
	_, err := client.Post[api.Empty](ctx, app.newClient(), api.ImportStatePath, state)
	return err
}

func printImportResult(text *printer, input *importer.Input, isDryRun bool) {
	verb := "Imported"
	if isDryRun {
		verb = "Would import"
	}
	for _, entry := range input.Entries {
		if isDryRun || strings.HasPrefix(entry.ID, importer.InterfaceIDPrefix) {
			text.printRow(entry.Address, entry.ID)
		}
	}
	for _, problem := range input.Skipped {
		text.printLinef("%s: skipped: %s", problem.Location, problem.Message)
	}
	for _, path := range input.Sandboxes {
		text.printLinef("The sandbox %q shows no address. Check that the input lists its address.", path)
	}
	for _, problem := range input.Failures {
		text.printLinef("%s: FAILED: %s", problem.Location, problem.Message)
	}
	text.printLinef("%s %s.", verb, formatQuantity(len(input.Entries), "allocation"))
}
