package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
)

func (app *application) newKeyStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use: "status", Short: "Ask every host which keys it has loaded", Args: cobra.NoArgs,
		Long: "Ask every host which keys it has loaded.\n\n" +
			"The exit code is 1 if the hosts differ, or else 2 if some did not answer or are too old to tell.",
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := postAndPrint(command.Context(), app, api.KeyStatusPath, nil, printKeyStatus)
			if err != nil {
				return err
			}
			unknownCount, listCount := len(status.Unreached), 0
			for _, group := range status.Groups {
				if len(group.Fingerprints) == 0 {
					unknownCount += len(group.Hosts)
				} else {
					listCount++
				}
			}
			switch {
			case listCount > 1:
				return errors.New("the hosts differ in their keys; finish the current step of the rotation before the next")
			case unknownCount > 0:
				return missingAnswersError{fmt.Errorf("the keys of %s are unknown", formatQuantity(unknownCount, "host"))}
			default:
				return nil
			}
		},
	}
}

func printKeyStatus(text *printer, status api.KeyStatus) {
	printHost := func(host api.Host) { text.printLinef("  %s (site %s)", host, host.Site) }
	for _, group := range status.Groups {
		title := "Hosts that are too old to report their keys"
		if len(group.Fingerprints) > 0 {
			title = fmt.Sprintf("Hosts that present %s and accept %s", group.Fingerprints[0], strings.Join(group.Fingerprints, ", "))
		}
		printSection(text, title, group.Hosts, printHost)
	}
	printSection(text, "Hosts that did not answer", status.Unreached, printHost)
}
