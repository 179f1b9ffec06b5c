package plugin

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPodGetsOnlyAPoolOfItsNamespace(t *testing.T) {
	const policy = `, "namespacePools": {"shop": {"pool": "red", "permitted": ["red", "blue"]}, "mail": {"permitted": ["blue"]},
		"thief": {"pool": "red"}, "new": {"permitted": ["red"], "unread": true}}`
	for name, test := range map[string]struct {
		settings, namespace, annotation, expectedPool string
		expectedCode                                  int
	}{
		"network's pool":                      {`, "pool": "green"`, "", "", "green", 0},
		"namespace's pool":                    {policy, "shop", "", "red", 0},
		"namespace precedes network":          {policy + `, "pool": "green"`, "shop", "", "red", 0},
		"pod precedes namespace":              {policy, "shop", " blue ", "blue", 0},
		"no annotation":                       {policy, "mail", "", "", 0},
		"pod names the default":               {policy, "mail", "default", "default", 0},
		"pod names another tenant's":          {policy, "mail", "red", "", codeInvalidConfig},
		"namespace names another tenant's":    {policy, "thief", "", "", codeInvalidConfig},
		"pod leaves its namespace's pool":     {policy, "shop", "default", "", codeInvalidConfig},
		"pod leaves the network's pool":       {`, "pool": "green"`, "mail", "default", "", codeInvalidConfig},
		"annotation without a policy":         {"", "mail", "red", "", codeInvalidConfig},
		"namespace that the agent is to read": {policy, "new", "", "", codeTryAgainLater},
		"number instead of a name":            {`, "pool": 7`, "", "", "", codeInvalidConfig},
	} {
		t.Run(name, func(t *testing.T) {
			daemon := startMockDaemon(t, http.StatusOK, allocationReply)
			fields := fmt.Sprintf(`, "runtimeConfig": {"io.kubernetes.cri.pod-annotations": {"ringlet/pool": %q}}`, test.annotation)
			config := daemon.formatConfig(fields, test.settings)
			variables := environment{"CNI_ARGS": "IgnoreUnknown=1;K8S_POD_NAMESPACE=" + test.namespace}
			if test.expectedCode != 0 {
				requireError(t, config, variables, test.expectedCode)
				require.Empty(t, daemon.requests)
				return
			}
			requireResult(t, config, variables)
			if sent := fmt.Sprint(<-daemon.requests); test.expectedPool == "" {
				require.NotContains(t, sent, `"pool"`)
			} else {
				require.Contains(t, sent, fmt.Sprintf(`"pool":%q`, test.expectedPool))
			}
		})
	}
}
