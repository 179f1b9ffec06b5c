// Command benchmark-local times one host's allocation path beside its floors and
// its peers, and checks every reply. docs/local-performance.md has the method.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	flag "github.com/spf13/pflag"
)

const allSuites = "socket,etcd,plugin,cni,attach,burst,late,interfaces,operations,ring,scan,gate,idle,host"

var suites = map[string]func(*fixture) error{
	"socket": runSocketSuite, "etcd": runEtcdSuite, "plugin": runPluginSuite, "cni": runCNISuite, "burst": runBurstSuite, "late": runLateSuite,
	"interfaces": runInterfacesSuite, "operations": runOperationsSuite, "ring": runRingSuite, "idle": runIdleSuite, "scan": runScanSuite,
	"attach": runAttachSuite, "gate": runGateSuite, "host": runHostSuite,
}

type options struct {
	buildDirectories        []string
	heldCounts              []int
	directory               string
	hostLocalPath, etcdPath string
	siteRoundTrip, duration time.Duration
	isDiskBusy              bool
	namespaceCount          int
	// scenarioNames is a list with commas, so that a later flag replaces it.
	scenarioNames string
	roundCount    int
	// The rest configures the attach suite.
	attacherNames             []string
	runningCounts, startRates []int
	networkConfigPath         string
	isDualStack               bool
}

func main() {
	log.SetFlags(0)
	var settings options
	suiteNames := flag.String("suites", allSuites, "`names` of the suites to run")
	builds := flag.String("builds", "bin", "`directories` of the executables; with several, Ringlet's rows are repeated for each")
	runCount := flag.Int("runs", 3, "`number` of runs, each with new processes")
	echoPath := flag.String("serve-echo", "", "only serve the socket floor at `path`")
	flag.IntSliceVar(&settings.heldCounts, "held", []int{5, usualHeldCount, 5000}, "`numbers` of held addresses in the socket, etcd and cni suites")
	flag.StringVar(&settings.directory, "directory", "/var/tmp", "`directory` on the disk to measure")
	flag.StringVar(&settings.hostLocalPath, "host-local", "/usr/lib/cni/host-local", "`path` of the host-local plugin")
	flag.StringVar(&settings.etcdPath, "etcd", "etcd", "`path` of the etcd server")
	flag.DurationVar(&settings.siteRoundTrip, "site-round-trip", 20*time.Millisecond, "round-trip `time` between delayed etcd members")
	flag.DurationVar(&settings.duration, "duration", time.Second, "measured `time` per row and run")
	flag.BoolVar(&settings.isDiskBusy, "busy-disk", false, "write and sync files on the same disk throughout, like an image extraction")
	flag.IntVar(&settings.namespaceCount, "namespaces", scanNamespaceCount, "`number` of containers in the gate suite")
	flag.StringSliceVar(&settings.attacherNames, "attachers", defaultAttachers, "`names` of the attach suite's rows; also ptp-ipmasq, and ipam@BUILD and shipped@BUILD for further builds")
	flag.IntSliceVar(&settings.runningCounts, "running", []int{0, usualHeldCount}, "ascending `numbers` of running containers in the attach suite")
	flag.IntSliceVar(&settings.startRates, "rates", []int{0, 50, 500}, "`starts` per second in the attach suite; 0 is one at a time")
	flag.StringVar(&settings.networkConfigPath, "network-config", "packaging/10-pods.conflist", "`path` of the shipped network configuration")
	flag.BoolVar(&settings.isDualStack, "ipv6", false, "give each container of the attach suite both families")
	flag.StringVar(&settings.scenarioNames, "scenarios", allScenarios, "`names` of the host suite's scenarios")
	flag.IntVar(&settings.roundCount, "rounds", 4, "`number` of times that a scenario of the host suite alternates with its floor")
	flag.Parse()
	if settings.roundCount < 1 {
		log.Fatalf("--rounds is %d, expected at least 1", settings.roundCount)
	}
	if *echoPath != "" {
		log.Fatal(serveEcho(*echoPath, settings.directory))
	}
	settings.buildDirectories = strings.Split(*builds, ",")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	for range *runCount {
		for name := range strings.SplitSeq(*suiteNames, ",") {
			if err := runSuite(ctx, settings, name); err != nil {
				log.Fatalf("suite %q: %v", name, err)
			}
		}
	}
}

func runSuite(ctx context.Context, settings options, name string) error {
	run := suites[name]
	if run == nil {
		return fmt.Errorf("expected one of %s", allSuites)
	}
	f, err := newFixture(ctx, settings)
	if err != nil {
		return err
	}
	if os.Getenv(isolationVariable) == "" {
		fmt.Println("#", name)
	}
	return errors.Join(run(f), f.Close())
}
