package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
	"ringlet/internal/runtime/ipaddress"
)

// historyTimeLayout is RFC 3339 with milliseconds, which `lookup --at` accepts.
const historyTimeLayout = "2006-01-02T15:04:05.000Z07:00"

// parseTime reads RFC 3339, or a date and time in location. A space may replace the T.
// It also reads the offsets that journalctl, git and Podman print.
func parseTime(text string, location *time.Location) (time.Time, error) {
	normalized := strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1)
	if prefix, isUTC := strings.CutSuffix(normalized, " UTC"); isUTC {
		normalized, location = prefix, time.UTC
	}
	for _, layout := range []string{"2006-01-02T15:04:05", "2006-01-02T15:04"} {
		for _, zoneLayout := range []string{"", "Z07:00", "-0700", " -07:00", " -0700", " -0700 MST"} {
			parsed, err := time.ParseInLocation(layout+zoneLayout, normalized, location)
			if err == nil && parsed.Unix() > 0 {
				return parsed, nil
			}
		}
	}
	return time.Time{}, fmt.Errorf("--at %q is not a time such as 2027-01-05T09:14:03Z, or the local \"2027-01-05 09:14\"", text)
}

func (app *application) newHistoryCommand() *cobra.Command {
	return &cobra.Command{
		Use: "history IP|NAME", Short: "List the past holders of an address, or the addresses of a container, from any host",
		Long: "List the past holders of an address, or the addresses of a container, from any host.\n\n" +
			"NAME is an allocation's ID, a pod's NAMESPACE/NAME or UID, a container's name, or a CNI container's ID.\n" +
			"The exit code is 2 if the history has a gap, or a host that could add to it has not answered.",
		Args: requireArguments(cobra.ExactArgs(1)), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) error {
			request, err := parseHistorySubject(arguments[0])
			if err != nil {
				return err
			}
			return app.searchHistory(command.Context(), request)
		},
	}
}

// parseHistorySubject refuses a mistyped address, for which a search by name would find nothing.
func parseHistorySubject(text string) (api.HistoryRequest, error) {
	address, err := ipaddress.Parse(text)
	if err == nil {
		return api.HistoryRequest{Address: address}, nil
	}
	if _, portErr := netip.ParseAddrPort(text); portErr == nil || (strings.Contains(text, ".") && strings.Trim(text, "0123456789./") == "") {
		return api.HistoryRequest{}, err
	}
	return api.HistoryRequest{Name: text}, nil
}

func (app *application) newExplainCommand() *cobra.Command {
	return &cobra.Command{
		Use: "explain ID|NAMESPACE/POD", Short: "Show why the starts of a container were refused or late, from any host",
		Args: requireArguments(cobra.ExactArgs(1)), ValidArgsFunction: app.completeAllocationIDs,
		RunE: func(command *cobra.Command, arguments []string) error {
			if address, err := ipaddress.Parse(arguments[0]); err == nil {
				return fmt.Errorf("explain takes a container's name or ID, not an address; `ringlet history %s` lists its holders", address)
			}
			request := api.HistoryRequest{Name: arguments[0]}
			history, err := postAndPrint(command.Context(), app, api.HistoryPath, request, func(text *printer, history api.History) {
				printDiagnoses(text, history.Diagnoses)
				printHistory(text, request, history)
			})
			return cmp.Or(err, checkHistoryComplete(request, history))
		},
	}
}

func (app *application) searchHistory(ctx context.Context, request api.HistoryRequest) error {
	history, err := postAndPrint(ctx, app, api.HistoryPath, request, func(text *printer, history api.History) {
		printHistory(text, request, history)
	})
	return cmp.Or(err, checkHistoryComplete(request, history))
}

func checkHistoryComplete(request api.HistoryRequest, history api.History) error {
	switch {
	case history.IsComplete && !history.IsPartial:
		return nil
	case history.IsPartial:
		return missingAnswersError{errors.New("the answer is partial, because a host has too many matches")}
	case len(history.Unreached) > 0:
		return missingAnswersError{fmt.Errorf("the answer may be incomplete, because %s did not answer in full",
			formatQuantity(len(history.Unreached), "host"))}
	case request.Address.IsValid():
		return missingAnswersError{fmt.Errorf("the history of %s is incomplete", request.Address)}
	default:
		return nil
	}
}

func formatHistoryTime(value time.Time) string { return value.Local().Format(historyTimeLayout) }

func printHistory(text *printer, request api.HistoryRequest, history api.History) {
	switch {
	case len(history.Allocations) > 0:
		text.printRow("ADDRESS", "FROM", "UNTIL", "HOST", "SITE", "NAME", "POD UID", "ID")
	case !request.At.IsZero() && history.IsComplete:
		text.printLinef("No container had %s at %s.", request.Address, formatHistoryTime(request.At))
	case !request.At.IsZero():
		text.printLinef("No answering host has a record of %s at %s.", request.Address, formatHistoryTime(request.At))
	default:
		text.printLinef("No allocation is recorded.")
	}
	for _, allocation := range history.Allocations {
		from, until := formatHistoryTime(allocation.Start), formatHistoryTime(allocation.End)
		if allocation.MayBeOlder {
			from += " or earlier"
		}
		switch allocation.State {
		case api.AllocationHeld:
			until = "now"
		case api.AllocationUnknown:
			until += " or later"
		}
		text.printRow(allocation.Address, from, until, allocation.Host.Name, allocation.Host.Site,
			cmp.Or(allocation.Name, "-"), cmp.Or(allocation.PodUID, "-"), allocation.ID)
	}
	printSection(text, "Gaps, in which another container may have had the address", history.Gaps, func(gap api.Interval) {
		text.printLinef("  %s to %s", formatHistoryTime(gap.Start), formatHistoryTime(gap.End))
	})
	printSection(text, "Hosts that did not answer, or cannot read their history", history.Unreached, func(host api.Host) {
		text.printLinef("  %s (site %s)", host, host.Site)
	})
	switch {
	case !history.RecordedSince.IsZero():
		text.printRow()
		text.printLinef("The history of this address begins at %s.", formatHistoryTime(history.RecordedSince))
	case request.Name != "":
		text.printRow()
		text.printLinef("A search by name cannot detect lost or expired records; `ringlet history IP` can.")
	}
}

func printDiagnoses(text *printer, diagnoses []api.StartDiagnosis) {
	if len(diagnoses) == 0 {
		text.printLinef("No refused or late start is recorded.")
	}
	for _, start := range diagnoses {
		outcome := "late"
		if start.Code != "" {
			outcome = "refused with " + string(start.Code)
		}
		text.printLinef("%s: %s on %s (site %s) was %s: %s", formatHistoryTime(start.Time), cmp.Or(start.Name, start.ID),
			start.Host.Name, start.Host.Site, outcome, start.Cause)
		text.printLinef("  %.1f ms in all: disk %.1f ms, gate %.1f ms, peers %.1f ms",
			1000*start.Total, 1000*start.Disk, 1000*start.Gate, 1000*start.Peers)
	}
	text.printRow()
}
