package cli

import (
	"fmt"

	"ringlet/internal/api"
)

// checkOutput is what `ringlet check` prints.
type checkOutput struct {
	api.CheckResult
	// Connectivity is nil without --connectivity.
	Connectivity *api.ConnectivityResult `json:"connectivity,omitempty"`
}

func (o *checkOutput) addConnectivity(result api.ConnectivityResult) {
	o.Connectivity, o.HasFindings = &result, o.HasFindings || len(result.Failed) > 0
	o.HasPassed = o.HasPassed && len(result.Failed)+len(result.Unprobed) == 0
}

// explainMissingAnswers describes a check that has neither passed nor found a fault.
func (o *checkOutput) explainMissingAnswers() error {
	if len(o.Unreached) == 0 && o.Connectivity != nil {
		return fmt.Errorf(
			"the check found no fault, but %s could not send packets",
			formatQuantity(len(o.Connectivity.Unprobed), "host"),
		)
	}
	return fmt.Errorf("the check found no fault, but %s did not answer", formatQuantity(len(o.Unreached), "host"))
}

func printConnectivity(text *printer, result *api.ConnectivityResult) {
	if result == nil {
		return
	}
	text.printRow()
	text.printLinef(
		"Sent packets between the containers of %s in %s, for %s.",
		formatQuantity(
			result.HostCount,
			"host",
		),
		formatQuantity(result.SiteCount, "site"),
		formatQuantity(result.PairCount, "pair"),
	)
	if len(result.Failed) == 0 && result.PairCount > 0 {
		text.printLinef("Every pair has exchanged packets of the full MTU.")
	}
	printSection(
		text,
		"Containers that got no reply: check the routes, and the firewalls on and between these hosts",
		result.Failed,
		func(loss api.ConnectivityLoss) {
			cause := "all packets are lost"
			if loss.IsFromHost {
				cause = "the host's own packets are lost, but not its container's"
			} else if loss.PacketBytes != 0 {
				cause = fmt.Sprintf(
					"packets of %d bytes are lost, so the containers' MTU is too large",
					loss.PacketBytes,
				)
			}
			text.printRow(
				"",
				fmt.Sprintf("%s (site %s) to %s (site %s)", loss.From, loss.From.Site, loss.To, loss.To.Site),
				loss.Address,
				cause,
			)
		},
	)
	printSection(text, "Hosts that could not send packets", result.Unprobed, func(unprobed api.UncheckedHost) {
		text.printRow("", unprobed.Host, "site "+unprobed.Site, unprobed.Reason)
	})
}
