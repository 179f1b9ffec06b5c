// Package kubernetes is the agent that runs the daemon in a Kubernetes pod. It
// takes the site, the seeds and the cluster's ID from the API server, founds the
// cluster, and prepares the node. It is a separate process, so the daemon and its
// allocations never depend on the API server. See docs/internals/kubernetes.md.
package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"k8s.io/klog/v2"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/runtime/kubernetes/bgp"
	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/supervisor"
	"ringlet/internal/runtime/kubernetes/termination"
)

// options are the agent's flags. The daemon's own settings are RINGLET_ variables, which it inherits.
type options struct {
	podName, revision                 string
	namespace, nodeName               string
	hostIP                            netip.Addr
	apiServer, recordName             string
	keySecretName                     string
	generatesKey                      bool
	peerPort, metricsPort             string
	site, siteLabel, machineIDSource  string
	clusterID                         string
	extraSeeds                        []string
	poolsConfigMap                    string
	policyEnforcer                    string
	needsImport, allowsRouted         bool
	runtimeDirectory, dataDirectory   string
	dataParentDirectory               string
	nodePaths                         map[string]string
	keyFile, recordFile, readyFile    string
	pluginDirectory, commandDirectory string
	networkConfigFile, networkConfig  string
	executableDirectory               string
	dryRunTimeout, minReadyDuration   time.Duration
}

// NewCommand returns the root command of ringlet-kubernetes.
func NewCommand() *cobra.Command {
	values := options{dryRunTimeout: supervisor.LivenessTimeout}
	root := &cobra.Command{Use: "ringlet-kubernetes", Short: "Run Ringlet in the pod of its Helm chart", SilenceUsage: true, SilenceErrors: true}
	root.PersistentFlags().StringVar(&values.runtimeDirectory, "runtime-dir", api.DefaultRuntimeDirectory, "the daemon's runtime `directory`")
	// The fence hook takes no arguments, so these two also come from the pod's environment.
	root.PersistentFlags().StringVar(&values.namespace, "namespace", os.Getenv("POD_NAMESPACE"), "the pod's namespace")
	root.PersistentFlags().StringVar(&values.apiServer, "api-server", os.Getenv("API_SERVER_URL"), "`URL` of the API server (default: the kubernetes Service)")
	run := &cobra.Command{
		Use: "run", Short: "Configure, start and supervise the daemon", Args: cobra.NoArgs,
		RunE: values.withAPIServer(func(ctx context.Context, values *options, server *kubeapi.Client) error {
			logger := slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("component", "agent")
			klog.SetSlogLogger(logger)
			started, err := newAgent(values, server, logger)
			if err != nil {
				return err
			}
			return started.manageNode(ctx)
		}),
	}
	flags := run.Flags()
	flags.StringVar(&values.nodeName, "node", "", "the node's name")
	flags.StringVar(&values.podName, "pod", "", "the pod's name")
	flags.StringVar(&values.revision, "revision", "", "the hash of the pod's template")
	flags.DurationVar(&values.minReadyDuration, "min-ready", 0, "how long a daemon that replaces another must work before the pod is ready")
	flags.TextVar(&values.hostIP, "host-ip", netip.Addr{}, "the node's address")
	flags.StringVar(&values.keySecretName, "key-secret", "ringlet-key", "the Secret that is mounted at --key-file")
	flags.BoolVar(&values.generatesKey, "generate-key", true, "store a random key in --key-secret if it has none and no cluster exists")
	flags.StringVar(&values.recordName, "record", "ringlet-cluster", "the ConfigMap that records the cluster's ID")
	flags.StringVar(&values.peerPort, "peer-port", "6790", "TCP port for peers")
	flags.StringVar(&values.metricsPort, "metrics-port", "6791", "TCP port for metrics")
	flags.StringVar(&values.site, "site", "", "the site of every node (default: from --site-label)")
	flags.StringVar(&values.siteLabel, "site-label", "topology.kubernetes.io/zone", "the node label that names the site")
	flags.StringVar(&values.machineIDSource, "machine-id-source", "machineID", "the Node's field for the fence hook: machineID, systemUUID or providerID")
	flags.StringVar(&values.clusterID, "cluster-id", "", "join this cluster, and never found one")
	flags.StringSliceVar(&values.extraSeeds, "extra-seeds", nil, "seeds outside this Kubernetes cluster, as `HOST:PORT,...`")
	flags.BoolVar(&values.allowsRouted, "allow-routed", false, "found the cluster as ringlet init --allow-routed does")
	flags.BoolVar(&values.needsImport, "import", false, "found the cluster as ringlet init --import does")
	flags.StringVar(&values.poolsConfigMap, "pools-config-map", "", "the ConfigMap that declares the pools, if any")
	flags.StringVar(&values.policyEnforcer, "policy-enforcer", "none", "what enforces NetworkPolicy objects: none, external or kube-router")
	flags.StringVar(&values.dataDirectory, "data-dir", "/var/lib/ringlet", "the daemon's data `directory`")
	flags.StringVar(&values.keyFile, "key-file", "/etc/ringlet/cluster.key", "the key `file`, which is reloaded when it changes")
	flags.StringVar(&values.recordFile, "record-file", "/etc/ringlet-cluster/"+clusterIDField, "the `file` in which the kubelet mounts the ID in --record")
	flags.StringVar(&values.dataParentDirectory, "data-parent-dir", "", "`directory` at which the node's parent of --data-dir is mounted")
	flags.StringToStringVar(&values.nodePaths, "node-path", nil, "a mount to renew if the node's directory is deleted or replaced, as `POD_PATH=NODE_PATH`; repeatable")
	flags.StringVar(&values.readyFile, "ready-file", "/tmp/ready", "`file` that exists while the pod is ready")
	flags.StringVar(&values.pluginDirectory, "plugin-dir", "", "`directory` that receives the CNI plugins")
	flags.StringVar(&values.commandDirectory, "command-dir", "", "`directory` that receives ringlet")
	flags.StringVar(&values.networkConfigFile, "network-config-file", "", "`file` that receives --network-config once the daemon serves")
	flags.StringVar(&values.networkConfig, "network-config", "", "the CNI network configuration, as `JSON`")
	for _, name := range []string{"node", "host-ip"} {
		_ = run.MarkFlagRequired(name) // The flag exists.
	}
	root.AddCommand(run, newOfflineCommand(&values), newBGPCommand(&values), termination.NewCommand(&values.apiServer, &values.namespace))
	root.AddCommand(&cobra.Command{
		Use: "fence-hook", Short: "Act as a fence hook that reports the machines in the ConfigMap ringlet-terminated", Args: cobra.NoArgs,
		RunE: values.withAPIServer(runFenceHook),
	})
	root.AddCommand(&cobra.Command{
		Use: "check-policy-removal", Args: cobra.NoArgs,
		Short: "Succeed only if the DaemonSet ringlet-network-policy is deleted",
		RunE: values.withAPIServer(func(ctx context.Context, _ *options, server *kubeapi.Client) error {
			if !server.IsDaemonSetRemoved(ctx, "ringlet-network-policy") {
				return errors.New("the DaemonSet ringlet-network-policy may still exist, so its rules stay")
			}
			return nil
		}),
	})
	return root
}

// withAPIServer returns the body of a command that completes o and then calls action.
func (o *options) withAPIServer(action func(context.Context, *options, *kubeapi.Client) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		o.executableDirectory = filepath.Dir(executable)
		config, err := kubeapi.LoadPodConfig(o.apiServer)
		if err != nil {
			return err
		}
		server, err := kubeapi.NewClient(config, o.namespace)
		if err != nil {
			return err
		}
		return action(command.Context(), o, server)
	}
}

func newOfflineCommand(values *options) *cobra.Command {
	offline := &cobra.Command{
		Use: "offline COMMAND...", Short: "Stop the daemon, run COMMAND, and start the daemon again",
		Example: "  ringlet-kubernetes offline ringlet reset", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			lock, err := supervisor.OpenLock(values.runtimeDirectory)
			if err != nil {
				return err
			}
			defer lock.Close()
			if err := lock.TakeOver(command.Context(), time.Minute); err != nil {
				return err
			}
			child := exec.CommandContext(command.Context(), arguments[0], arguments[1:]...)
			child.Stdin, child.Stdout, child.Stderr = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
			return child.Run()
		},
	}
	offline.Flags().SetInterspersed(false)
	return offline
}

func newBGPCommand(values *options) *cobra.Command {
	speaker := bgp.Speaker{PrivateDirectory: "/tmp"}
	var encodedValues string
	command := &cobra.Command{
		Use: "bgp", Short: "Configure and supervise BIRD, which announces the node's CIDRs", Args: cobra.NoArgs,
		RunE: values.withAPIServer(func(ctx context.Context, values *options, server *kubeapi.Client) error {
			if err := json.Unmarshal([]byte(encodedValues), &speaker.Values); err != nil {
				return fmt.Errorf("routing.bgp: %w", err)
			}
			speaker.Server, speaker.Logger = server, slog.New(slog.NewJSONHandler(os.Stderr, nil))
			speaker.RuntimeDirectory, speaker.DaemonClient = values.runtimeDirectory, client.New(values.runtimeDirectory)
			return speaker.Run(ctx)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&speaker.NodeName, "node", "", "the node's name")
	flags.StringVar(&speaker.PodName, "pod", "", "the pod's name")
	flags.TextVar(&speaker.HostIP, "host-ip", netip.Addr{}, "the node's address")
	flags.StringVar(&encodedValues, "values", "", "the chart's value routing.bgp, as `JSON`")
	flags.StringVar(&speaker.PasswordFile, "password-file", "", "`file` with the password of every session")
	return command
}
