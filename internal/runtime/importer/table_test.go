package importer

import (
	"net/netip"
	"strings"
	"testing"

	"ringlet/internal/api"
	"ringlet/internal/runtime/ipaddress"

	"github.com/stretchr/testify/require"
)

var localHost = ListOptions{NodeName: "a-1", HostAddresses: []netip.Addr{netip.MustParseAddr("192.168.0.11")}}

const podTable = `NAMESPACE     NAME      READY   STATUS      RESTARTS     AGE   IP             NODE          NOMINATED NODE   READINESS GATES
shop          web       1/1     Running     3 (2d ago)   9d    10.32.0.9      a-1.example   <none>           <none>
shop          pending   0/1     Pending     0            1s    <none>         <none>        <none>           <none>
shop          starting  0/1     Init:0/1    0            1s    <none>         a-1.example   <none>           <none>
shop          job       0/1     Completed   0            1d    10.32.0.10     a-1.example   <none>           <none>
staging       web       1/1     Running     0            9d    10.32.0.10     a-1.example   <none>           <none>
staging       remote    1/1     Running     0            9d    10.32.1.9      a-10.example  <none>           <none>
kube-system   proxy     1/1     Running     0            9d    192.168.0.11   a-1.example   <none>           <none>
`

func TestTablesOfOtherProgramsAreReadAsTheyAre(t *testing.T) {
	for name, testCase := range map[string]struct {
		text     string
		expected map[string]string
	}{
		"kubectl get pods": {podTable, map[string]string{"10.32.0.9": "shop/web", "10.32.0.10": "staging/web"}},
		"calicoctl get workloadendpoint": {`NAME                 WORKLOAD   NODE   NETWORKS                    INTERFACE     PROFILES                    NATS
a--1-k8s-web-eth0    web        a-1    10.32.0.9/32,fd00::9/128    cali0123456   kns.shop,ksa.shop.default
a--2-k8s-db-eth0     db         a-2    10.32.1.9/32                cali0123457   kns.shop,ksa.shop.default
`, map[string]string{"10.32.0.9": "web"}},
		"cilium endpoint list": {`ENDPOINT   POLICY (ingress)   POLICY (egress)   IDENTITY   LABELS (source:key[=value])   IPv6      IPv4         STATUS
           ENFORCEMENT        ENFORCEMENT
112        Disabled           Disabled          1          reserved:host                                        ready
870        Disabled           Disabled          40213      k8s:app=web                   fd00::9   10.32.0.9    ready
                                                           k8s:version=1.2.3
`, map[string]string{"10.32.0.9": "870"}},
		"weave ps": {`weave:expose 7a:c4:8b:a1:e6:ad
b07565b06c53 ae:e3:07:9c:8c:d4 10.32.0.9/12
5245643870f1 ce:15:34:a9:b5:6d 10.32.0.10/12 10.40.0.1/12
`, map[string]string{"10.32.0.9": "b07565b06c53", "10.32.0.10": "5245643870f1", "10.40.0.1": "5245643870f1/10.40.0.1"}},
		"table with borders": {`+------+-----------+--------+
| NAME |    IP     | STATE  |
+------+-----------+--------+
| web  | 10.32.0.9 | in use |
+------+-----------+--------+
`, map[string]string{"10.32.0.9": "web"}},
		"second address column":   {"name,host ip,ip\nweb,192.168.0.11,10.32.0.9\n", map[string]string{"10.32.0.9": "web"}},
		"empty cell between tabs": {"name\tnote\tip\nweb\t\t10.32.0.9\n", map[string]string{"10.32.0.9": "web"}},
	} {
		var input Input
		require.NoError(t, input.ReadList("list", strings.NewReader(testCase.text), localHost), name)
		require.Empty(t, input.Failures, name)
		require.Equal(t, testCase.expected, mapAddressesToIDs(&input), name)
	}
}

func TestTableWithoutThisNodeNamesTheFlag(t *testing.T) {
	var input Input
	require.NoError(t, input.ReadList("list", strings.NewReader(podTable), ListOptions{NodeName: "b-1"}))
	require.Empty(t, input.Entries)
	require.Contains(t, input.Skipped[len(input.Skipped)-1].Message, "--node")
}

func TestNetworkIsNotTakenForAnAddress(t *testing.T) {
	for _, text := range []string{"10.40.0.0/24 router\n", "name,ip\nrouter,10.40.0.0/24\n"} {
		var input Input
		require.NoError(t, input.ReadList("list", strings.NewReader(text), localHost))
		require.Empty(t, input.Entries)
		require.Len(t, input.Failures, 1)
		require.Contains(t, input.Failures[0].Message, "ringlet reserve 10.40.0.0/24")
	}
	for _, text := range []string{"10.40.0.0/32", "10.40.0.0/12"} {
		address, err := ipaddress.Parse(text)
		require.NoError(t, err)
		require.Equal(t, "10.40.0.0", address.String())
	}
}

func TestAddressInTheWrongColumnIsAFailure(t *testing.T) {
	var input Input
	require.NoError(t, input.ReadList("list", strings.NewReader("NAME        IP\n10.32.0.9\n10.32.0.10  web\n"), localHost))
	require.Equal(t, []string{"list:2", "list:3"}, listLocations(input.Failures))
}

func TestJunkIsRefusedEarly(t *testing.T) {
	for text, expected := range map[string]string{
		strings.Repeat("x\n", 1<<20):   "has no address in its first",
		strings.Repeat("1.2\n", 1<<20): "invalid lines, starting with list:1",
		strings.Repeat("x", 1<<20):     "longer than the limit",
	} {
		var input Input
		source := strings.NewReader(text)
		require.ErrorContains(t, input.ReadList("list", source, localHost), expected)
		require.Greater(t, source.Len(), len(text)/2)
	}
}

func TestKernelDecidesWhichPodsAreLive(t *testing.T) {
	const table = `NAME        STATUS      IP          NODE
replaced    Error       10.32.0.2   a-1
web         Running     10.32.0.2   a-1
killed      OOMKilled   10.32.0.3   a-1
restarting  Completed   10.32.0.4   a-1
unseen      Running     10.32.0.5   a-1
`
	options := localHost
	options.Kernel = api.ImportScan{Addresses: []netip.Addr{netip.MustParseAddr("10.32.0.2"), netip.MustParseAddr("10.32.0.4")}, IsComplete: true}
	expected := map[string]string{"10.32.0.2": "web", "10.32.0.4": "restarting"}
	for _, options.Kernel.Sandboxes = range [][]string{nil, {"/run/netns/sandbox"}} {
		var input Input
		require.NoError(t, input.ReadList("list", strings.NewReader(table), options))
		require.Empty(t, input.Failures)
		require.Equal(t, expected, mapAddressesToIDs(&input))
		expected["10.32.0.3"], expected["10.32.0.5"] = "killed", "unseen"
	}
}
