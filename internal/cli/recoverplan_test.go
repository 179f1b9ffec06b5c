package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

func TestRecoverPrintsThePoolsOfTheAddressPlan(t *testing.T) {
	result := api.RecoverResult{IsComplete: true}
	require.NoError(t, json.Unmarshal([]byte(`[{"name": "payments", "ranges": [{"cidr": "10.32.16.0/22", "state": "pending"}]}]`), &result.Plan.Pools))
	var output strings.Builder
	require.NoError(t, (&recoverCommand{app: &application{output: &output}}).reportResult(result))
	require.Regexp(t, `payments +10.32.16.0/22 +pending`, output.String())
}
