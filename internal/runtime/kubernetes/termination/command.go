package termination

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/tools/clientcmd"
	"k8s.io/klog/v2"

	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

// NewCommand returns the command that runs a Reporter. The root command's flags set serverURL and namespace.
func NewCommand(serverURL, namespace *string) *cobra.Command {
	var options Options
	var resourceName, kubeconfigPath string
	var isUninstalling bool
	command := &cobra.Command{
		Use: "report-terminations", Short: "Report the machines whose termination Karpenter or Cluster API has confirmed",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			resource, _ := schema.ParseResourceArg(resourceName)
			if resource == nil {
				return fmt.Errorf("--resource is %q, expected RESOURCE.VERSION.GROUP", resourceName)
			}
			options.Resource = *resource
			logger := slog.New(slog.NewJSONHandler(os.Stderr, nil))
			klog.SetSlogLogger(logger)
			createReporter := func() (*Reporter, error) {
				objects, workload, err := createClients(*serverURL, *namespace, kubeconfigPath)
				if err != nil {
					return nil, err
				}
				return NewReporter(options, objects, workload, logger), nil
			}
			if !isUninstalling {
				return runReporters(command.Context(), kubeconfigPath, createReporter)
			}
			reporter, err := createReporter()
			if err != nil {
				return err
			}
			return reporter.Uninstall(command.Context())
		},
	}
	flags := command.Flags()
	flags.StringVar(&resourceName, "resource", "", "the machine objects, as `RESOURCE.VERSION.GROUP`")
	flags.StringVar(&options.Finalizer, "finalizer", "", "the finalizer that their controller removes after a termination")
	flags.StringVar(&options.PolicyName, "policy", "", "the admission policy that guards --finalizer, and its binding")
	flags.StringVar(&options.ClusterNamespace, "cluster-namespace", "", "the namespace of Cluster API's Cluster")
	flags.StringVar(&options.ClusterName, "cluster-name", "", "the name of Cluster API's Cluster")
	flags.StringVar(&options.MachineIDSource, "machine-id-source", "machineID", "the Node's field for the fence hook")
	flags.StringVar(&kubeconfigPath, "workload-kubeconfig", "", "`file` for the cluster of the Nodes, if it is another")
	flags.BoolVar(&isUninstalling, "uninstall", false, "delete the policy's binding, remove Ringlet's finalizers and exit")
	return command
}

// runReporters runs a result of createReporter until ctx ends, and replaces it whenever the file at kubeconfigPath
// changes: Cluster API rotates the credentials in that file, and a client reads them only once. kubeconfigPath may be "".
func runReporters(ctx context.Context, kubeconfigPath string, createReporter func() (*Reporter, error)) error {
	var previous *Reporter
	for ctx.Err() == nil {
		loaded, _ := os.ReadFile(kubeconfigPath) // createReporter reports an unreadable file.
		reporter, err := createReporter()
		if err != nil {
			return err
		}
		lifetime, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			for supervisor.SleepFor(lifetime, passInterval) {
				if current, err := os.ReadFile(kubeconfigPath); err == nil && !bytes.Equal(current, loaded) {
					reporter.Logger.Info("reloading the changed kubeconfig", "path", kubeconfigPath)
					return
				}
			}
		}()
		if previous != nil {
			reporter.failureTime = previous.failureTime
		}
		reporter.Run(lifetime)
		previous = reporter
	}
	return nil
}

// createClients returns the clients of the pod's cluster, and of the workload cluster.
func createClients(serverURL, namespace, kubeconfigPath string) (dynamic.Interface, *kubeapi.Client, error) {
	config, err := kubeapi.LoadPodConfig(serverURL)
	if err != nil {
		return nil, nil, err
	}
	objects, err := dynamic.NewForConfig(config)
	if err == nil && kubeconfigPath != "" {
		config, err = clientcmd.BuildConfigFromFlags("", kubeconfigPath)
	}
	if err != nil {
		return nil, nil, err
	}
	workload, err := kubeapi.NewClient(config, namespace)
	return objects, workload, err
}
