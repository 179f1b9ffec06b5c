package kubeapi

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"
)

func TestOnlyTheAPIServersConfirmationCountsAsRemoval(t *testing.T) {
	type reply struct {
		code int
		body string
	}
	buildFailure := func(code int, reason string) reply {
		return reply{code, fmt.Sprintf(`{"kind": "Status", "apiVersion": "v1", "status": "Failure", "code": %d, "reason": %q}`, code, reason)}
	}
	present, absent := reply{http.StatusOK, `{}`}, buildFailure(http.StatusNotFound, "NotFound")
	forbidden := buildFailure(http.StatusForbidden, "Forbidden")
	for name, test := range map[string]struct {
		// The last of replies repeats.
		replies   []reply
		isRemoved bool
	}{
		"present":             {[]reply{present}, false},
		"absent":              {[]reply{absent}, true},
		"foreground deletion": {[]reply{{http.StatusOK, `{"metadata": {"deletionTimestamp": "2026-01-01T00:00:00Z"}}`}}, true},
		"one 403":             {[]reply{forbidden, present}, false},
		"one 403, and absent": {[]reply{forbidden, absent}, true},
		"lasting 401":         {[]reply{buildFailure(http.StatusUnauthorized, "Unauthorized")}, false},
		"404 of a proxy":      {[]reply{{http.StatusNotFound, "no such backend"}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				next := test.replies[min(int(requestCount.Add(1)), len(test.replies))-1]
				writer.Header().Set("Content-Type", "application/json")
				writer.WriteHeader(next.code)
				fmt.Fprint(writer, next.body)
			}))
			defer server.Close()
			client, err := NewClient(&rest.Config{Host: server.URL}, "kube-system")
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			require.Equal(t, test.isRemoved, client.IsDaemonSetRemoved(ctx, "ringlet-bgp"))
		})
	}
}

func TestOneDenialDoesNotDecideWhetherTheNodeIsStopping(t *testing.T) {
	t.Parallel()
	for statusCode, deletionTime := range map[int]string{http.StatusUnauthorized: `"2030-01-01T00:00:00Z"`, http.StatusForbidden: "null"} {
		var hasDenied atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if !hasDenied.Swap(true) {
				writer.WriteHeader(statusCode)
			}
			_, _ = writer.Write([]byte(`{"metadata": {"deletionTimestamp": ` + deletionTime + `}}`))
		}))
		t.Cleanup(server.Close)
		client, err := NewClient(&rest.Config{Host: server.URL}, "test")
		require.NoError(t, err)
		require.Equal(t, deletionTime == "null", client.IsNodeStopping(t.Context(), "a", "bgp"), "after the status %d", statusCode)
	}
}
