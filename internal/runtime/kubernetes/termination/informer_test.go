package termination

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCacheHasEveryPageAfterAnExpiredContinueToken(t *testing.T) {
	const format = `{"apiVersion": "v1", "kind": "NodeList", "metadata": {"continue": %q}, "items": [{"metadata": {"name": %q}}]}`
	var hasExpired atomic.Bool
	reporter := newTestReporter(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		switch {
		case request.FormValue("watch") != "":
			<-request.Context().Done()
		case request.FormValue("limit") == "":
			t.Errorf("request %s has no limit", request.URL)
		case request.FormValue("continue") == "":
			fmt.Fprintf(writer, format, "token", "first")
		case hasExpired.Swap(true):
			fmt.Fprintf(writer, format, "", "second")
		default:
			writer.WriteHeader(http.StatusGone)
			fmt.Fprint(writer, `{"apiVersion": "v1", "kind": "Status", "status": "Failure", "reason": "Expired", "code": 410}`)
		}
	})
	go reporter.nodes.RunWithContext(t.Context())
	require.Eventually(t, reporter.nodes.HasSynced, time.Minute, 10*time.Millisecond)
	require.True(t, hasExpired.Load())
	require.ElementsMatch(t, []string{"first", "second"}, reporter.nodes.GetStore().ListKeys())
}
