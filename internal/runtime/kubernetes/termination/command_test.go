package termination

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/tools/clientcmd"

	"ringlet/internal/runtime/kubernetes/kubeapi"
)

func TestReporterUsesTheCredentialsOfARotatedKubeconfig(t *testing.T) {
	var receivedTokens sync.Map
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		receivedTokens.Store(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "), true)
		writer.WriteHeader(http.StatusUnauthorized)
	}))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "kubeconfig")
	writeToken := func(token string) {
		require.NoError(t, os.WriteFile(path+".next", []byte(`{"apiVersion": "v1", "kind": "Config", "current-context": "shop",
			"contexts": [{"name": "shop", "context": {"cluster": "shop", "user": "admin"}}],
			"clusters": [{"name": "shop", "cluster": {"server": "`+server.URL+`", "insecure-skip-tls-verify": true}}],
			"users": [{"name": "admin", "user": {"token": "`+token+`"}}]}`), 0o600))
		require.NoError(t, os.Rename(path+".next", path))
	}
	writeToken("first")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result, reporterCount := make(chan error, 1), 0
	go func() {
		result <- runReporters(ctx, path, func() (*Reporter, error) {
			reporterCount++
			config, err := clientcmd.BuildConfigFromFlags("", path)
			if err != nil {
				return nil, err
			}
			workload, err := kubeapi.NewClient(config, "kube-system")
			return NewReporter(testOptions, dynamic.NewForConfigOrDie(config), workload, slog.New(slog.DiscardHandler)), err
		})
	}()
	waitForToken := func(token string) {
		require.Eventually(t, func() bool {
			_, isReceived := receivedTokens.Load(token)
			return isReceived
		}, 20*time.Second, 10*time.Millisecond, "no request has the token %q", token)
	}
	waitForToken("first")
	writeToken("second")
	waitForToken("second")
	cancel()
	require.NoError(t, <-result)
	require.Equal(t, 2, reporterCount)
}

func TestRotatedKubeconfigKeepsTheTimeoutOfFailingReports(t *testing.T) {
	path, failureTime := filepath.Join(t.TempDir(), "kubeconfig"), time.Now().Add(-reportTimeout/2)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var reporters []*Reporter
	var passCount atomic.Int32
	require.NoError(t, runReporters(ctx, path, func() (*Reporter, error) {
		isFirst := len(reporters) == 0
		// No list of the machines succeeds. A pass reads the policy, which is absent.
		reporter := newTestReporter(t, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case !strings.HasSuffix(request.URL.Path, "/"+testOptions.PolicyName):
			case isFirst:
				_ = os.WriteFile(path, []byte("rotated"), 0o600)
			case passCount.Add(1) > 2:
				cancel()
			}
			writer.Header().Set("Content-Type", "application/json")
			writer.WriteHeader(http.StatusNotFound)
			fmt.Fprint(writer, `{"kind": "Status", "apiVersion": "v1", "status": "Failure", "code": 404, "reason": "NotFound"}`)
		})
		if isFirst {
			reporter.failureTime = failureTime
		}
		reporters = append(reporters, reporter)
		return reporter, nil
	}))
	require.Equal(t, failureTime, reporters[len(reporters)-1].failureTime)
}
