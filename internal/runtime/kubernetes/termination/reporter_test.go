package termination

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/rest"

	"ringlet/internal/runtime/kubernetes/kubeapi"
)

const (
	controllerFinalizer = "provider/finalizer"
	guardedFinalizer    = "policy/current"
)

var testOptions = Options{
	Finalizer: controllerFinalizer, PolicyName: "policy", MachineIDSource: "machineID", ClusterName: "shop",
	Resource: schema.GroupVersionResource{Group: "infrastructure.test", Version: "v1", Resource: "testmachines"},
}

func TestOnlyAGuardedRemovalOfTheFinalizerIsEvidence(t *testing.T) {
	type object = *unstructured.Unstructured
	setFinalizers := func(names ...string) func(object) { return func(o object) { o.SetFinalizers(names) } }
	for name, test := range map[string]struct {
		// edit changes an object whose termination is confirmed.
		edit     func(object)
		expected action
	}{
		"confirmed":                   {func(object) {}, actionReport},
		"beside a third finalizer":    {setFinalizers("other/finalizer", guardedFinalizer), actionReport},
		"termination in progress":     {setFinalizers(controllerFinalizer, guardedFinalizer), actionNone},
		"both removed by hand":        {setFinalizers("other/finalizer"), actionNone},
		"deleted before it was bound": {setFinalizers(controllerFinalizer), actionNone},
		"earlier policy":              {setFinalizers("policy/earlier"), actionRelease},
		"another release":             {setFinalizers("policy.other/current"), actionNone},
		"not deleted":                 {func(o object) { o.SetDeletionTimestamp(nil) }, actionRelease},
		"without a Machine":           {func(o object) { o.SetOwnerReferences(nil) }, actionRelease},
		"another cluster":             {func(o object) { o.SetLabels(map[string]string{clusterNameLabel: "mail"}) }, actionRelease},
		"another provider ID":         {func(o object) { o.Object["spec"] = map[string]any{"providerID": "b"} }, actionRelease},
		"no provider ID":              {func(o object) { delete(o.Object, "spec") }, actionRelease},
		"new": {func(o object) {
			o.SetDeletionTimestamp(nil)
			o.SetFinalizers([]string{controllerFinalizer})
		}, actionBind},
	} {
		item := &unstructured.Unstructured{Object: map[string]any{"spec": map[string]any{"providerID": "a"}}}
		item.SetLabels(map[string]string{clusterNameLabel: "shop"})
		item.SetAnnotations(map[string]string{machineIDAnnotation: "1", providerIDAnnotation: "a"})
		item.SetOwnerReferences([]metav1.OwnerReference{{Kind: "Machine"}})
		item.SetFinalizers([]string{guardedFinalizer})
		item.SetDeletionTimestamp(new(metav1.Now()))
		test.edit(item)
		summary := testOptions.summarizeMachine(item).(*machine)
		require.Equal(t, test.expected, testOptions.selectAction(summary, guardedFinalizer), name)
		require.Contains(t, []action{actionNone, actionRelease}, testOptions.selectAction(summary, ""), name)
	}
}

// newTestReporter returns a reporter whose API servers are handler.
func newTestReporter(t *testing.T, handler http.HandlerFunc) *Reporter {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	config := &rest.Config{Host: server.URL}
	workload, err := kubeapi.NewClient(config, "kube-system")
	require.NoError(t, err)
	return NewReporter(testOptions, dynamic.NewForConfigOrDie(config), workload, slog.New(slog.DiscardHandler))
}

func TestNoMachineIsBoundWhileThePolicyIsNotInEffect(t *testing.T) {
	reporter := newTestReporter(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.FormValue("dryRun") == "" {
			t.Errorf("unexpected request %s", request.URL)
		}
		writer.Header().Set("Content-Type", "application/json")
		fmt.Fprint(writer, `{"apiVersion": "infrastructure.test/v1", "kind": "TestMachine"}`)
	})
	var unbound machine
	unbound.Name = "a"
	err := reporter.bindMachine(t.Context(), &unbound, guardedFinalizer, "1")
	require.ErrorContains(t, err, "is not in effect")
}

func TestMachineIsBoundToTheOnlyNodeOfItsProviderID(t *testing.T) {
	const format = `{"metadata": {"name": %q}, "spec": {"providerID": %q}, "status": {"nodeInfo": {"machineID": "id-%[1]s"}}}`
	reporter := newTestReporter(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		token, items := "second", fmt.Sprintf(format, "original", "shared")
		if request.FormValue("watch") != "" {
			<-request.Context().Done()
		} else if request.FormValue("continue") == token {
			token, items = "", fmt.Sprintf(format, "clone", "shared")+","+fmt.Sprintf(format, "single", "unique")
		}
		fmt.Fprintf(writer, `{"apiVersion": "v1", "kind": "NodeList", "metadata": {"continue": %q}, "items": [%s]}`, token, items)
	})
	go reporter.nodes.RunWithContext(t.Context())
	require.Eventually(t, reporter.nodes.HasSynced, time.Minute, 10*time.Millisecond)
	require.Equal(t, "id-single", reporter.findMachineID(&machine{providerID: "unique"}))
	require.Empty(t, reporter.findMachineID(&machine{providerID: "shared"}))
	require.Equal(t, "earlier", reporter.findMachineID(&machine{providerID: "unique", boundMachineID: "earlier"}))
}

func TestFailingReportKeepsItsEvidenceUntilTheTimeout(t *testing.T) {
	reporter := newTestReporter(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) })
	terminated := []*machine{{boundMachineID: "1"}}
	for _, expected := range [][]*machine{nil, nil, terminated} {
		released, err := reporter.reportMachines(t.Context(), terminated)
		require.Error(t, err)
		require.Equal(t, expected, released)
		reporter.failureTime = reporter.failureTime.Add(-reportTimeout * 2 / 3)
	}
}

func TestReportsAreLimitedInAgeAndCount(t *testing.T) {
	now, terminated := time.Now(), []*machine{{boundMachineID: "aws:///Zone/i-1"}}
	formatTime := func(age time.Duration) string { return strconv.FormatInt(now.Add(-age).Unix(), 10) }
	reports := map[string]string{"expired": formatTime(reportLifetime + time.Hour), "oldest": formatTime(time.Hour), "manual": ""}
	expected := map[string]*string{"aws____zone_i-1": new(formatTime(0)), "expired": nil}
	require.Equal(t, expected, computeReportChanges(reports, terminated, now))
	for index := range maxReportCount - 2 {
		reports[strconv.Itoa(index)] = formatTime(time.Minute)
	}
	expected["oldest"] = nil
	require.Equal(t, expected, computeReportChanges(reports, terminated, now))
}
