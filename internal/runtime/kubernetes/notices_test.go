package kubernetes

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

func TestPoliciesWithoutAWorkingEnforcerCauseANotice(t *testing.T) {
	for name, test := range map[string]struct {
		enforcer, policies string
		// healthStatus is 0 if kube-router does not run.
		healthStatus int
		expected     string
	}{
		"no policy":             {enforcer: "none"},
		"no enforcer":           {enforcer: "none", policies: "{}", expected: "set the value networkPolicy.enabled"},
		"external enforcer":     {enforcer: externalEnforcer, policies: "{}"},
		"healthy kube-router":   {enforcer: kubeRouterEnforcer, policies: "{}", healthStatus: http.StatusOK},
		"unhealthy kube-router": {enforcer: kubeRouterEnforcer, policies: "{}", healthStatus: http.StatusInternalServerError, expected: "is not healthy"},
		"absent kube-router":    {enforcer: kubeRouterEnforcer, policies: "{}", expected: "is not healthy"},
	} {
		t.Run(name, func(t *testing.T) {
			fake := newFakeAPIServer()
			fake.networkPolicies = test.policies
			local := newIdleAgent(t, fake)
			local.options.policyEnforcer = test.enforcer
			if test.healthStatus != 0 {
				listener, err := net.Listen("tcp", net.JoinHostPort(local.options.hostIP.String(), kubeRouterHealthPort))
				require.NoError(t, err)
				handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(test.healthStatus) })
				server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
				server.Start()
				defer server.Close()
			}
			require.NoError(t, local.updateNotices(t.Context()))
			notices := readFile(api.GetAgentNoticesPath(local.options.runtimeDirectory))
			require.Contains(t, notices, test.expected)
			require.Equal(t, test.expected == "", notices == "")
		})
	}
}
