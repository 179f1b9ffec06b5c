// Package bgp runs BIRD in the chart's pod ringlet-bgp, with a configuration that it generates from the chart's values
// and the node's labels, gateways and blocks. BIRD announces the CIDRs that the daemon keeps in a kernel table.
package bgp

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"

	"ringlet/internal/api/client"
	"ringlet/internal/platform/bird"
	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/nodefs"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

const (
	daemonSetName = "ringlet-bgp"
	// labelInterval separates the requests for the Node.
	labelInterval = time.Minute
	// gatewayInterval is long, because the kernel lists default routes only with its whole table.
	gatewayInterval = 15 * time.Second
)

// Speaker configures and supervises one BIRD.
type Speaker struct {
	Values Values
	// PodName may be "".
	NodeName, PodName string
	HostIP            netip.Addr
	// PasswordFile is the mounted Secret, or "".
	PasswordFile string
	// RuntimeDirectory is the daemon's. PrivateDirectory holds the configuration and the readiness marker.
	RuntimeDirectory, PrivateDirectory string
	Server                             *kubeapi.Client
	DaemonClient                       *client.Client
	supervisor.WarningLog

	facts                  nodeFacts
	labelTime, gatewayTime time.Time
	// dependencyTime is when the daemon last answered that it needs BGP. Any other answer makes it zero.
	dependencyTime time.Time
	// appliedConfig is the configuration with which BIRD runs.
	appliedConfig string
}

func (s *Speaker) getSocketPath() string { return filepath.Join(s.RuntimeDirectory, "bird.ctl") }

// getFactsPath names the node's copy of the facts. It exists if BIRD has run since the node's boot.
func (s *Speaker) getFactsPath() string { return filepath.Join(s.RuntimeDirectory, "bgp.json") }

func (s *Speaker) getConfigPath() string { return filepath.Join(s.PrivateDirectory, "bird.conf") }

// Run returns nil after ctx has ended. After an error the kubelet restarts the container, and the routes stay.
func (s *Speaker) Run(ctx context.Context) error {
	nodefs.RecordFirstMountTime(s.RuntimeDirectory) // The agent needs it.
	lock, err := s.takeOverLock(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	arguments := []string{"-f", "-c", s.getConfigPath(), "-s", s.getSocketPath()}
	if nodefs.HasMarker(s.getFactsPath()) {
		arguments = append(arguments, "-R") // BIRD recovers from a graceful restart.
	}
	s.facts = nodefs.LoadJSON[nodeFacts](s.getFactsPath())
	config, err := s.writeConfig(ctx)
	if err != nil {
		return err
	}
	s.appliedConfig = config
	process, err := supervisor.StartProcess(exec.Command("bird", arguments...))
	if err != nil {
		return err
	}
	// BIRD withdraws its routes at SIGTERM. After SIGKILL, the routers and the kernel keep them for a graceful restart.
	defer func() {
		_ = process.Kill()
		<-process.Exited
	}()
	for {
		select {
		case <-process.Exited:
			return errors.Join(errors.New("BIRD has exited"), process.Err)
		case <-ctx.Done():
			return s.withdrawUnlessReplaced(context.WithoutCancel(ctx), process, lock)
		case <-time.After(supervisor.CheckInterval):
		}
		sessions, err := bird.ListSessions(s.getSocketPath())
		if err != nil {
			return fmt.Errorf("BIRD does not answer: %w", err)
		}
		problem := checkSessions(sessions, s.facts.Blocks)
		err = nodefs.SetMarker(filepath.Join(s.PrivateDirectory, "ready"), problem == nil)
		s.LogWarning(errors.Join(problem, err, s.reconfigure(ctx)))
	}
}

// checkSessions returns an error unless each family of the cluster has an established session. One dead uplink must not
// halt a rollout, but values that leave a family without routes must. Every cluster has IPv4, even if blocks is unknown.
func checkSessions(sessions []bird.Session, blocks []netip.Prefix) error {
	families := []string{"ipv4"}
	if slices.ContainsFunc(blocks, func(block netip.Prefix) bool { return block.Addr().Is6() }) {
		families = append(families, "ipv6")
	}
	for _, family := range families {
		if !slices.ContainsFunc(sessions, func(session bird.Session) bool {
			_, hasFamily := session.ImportedCounts[family]
			return session.IsEstablished && hasFamily
		}) {
			return fmt.Errorf("this pod is not ready, because no %s session is established; check the address, asn and "+
				"nodeSelector of each entry of routing.bgp.peers, and the node's default routes", family)
		}
	}
	return nil
}

// takeOverLock ends the BIRD of a pod that has outlived its DaemonSet.
func (s *Speaker) takeOverLock(ctx context.Context) (*supervisor.Lock, error) {
	directory := filepath.Join(s.RuntimeDirectory, "bgp")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := supervisor.OpenLock(directory)
	if err != nil {
		return nil, err
	}
	return lock, lock.TakeOver(ctx, supervisor.LivenessTimeout)
}

// withdrawUnlessReplaced removes BIRD's routes if no pod will follow this one. They would otherwise stay in the kernel,
// and in the routers even after the node's addresses have moved.
func (s *Speaker) withdrawUnlessReplaced(ctx context.Context, process *supervisor.Process, lock *supervisor.Lock) error {
	if s.Server.IsNodeStopping(ctx, s.NodeName, s.PodName) {
		return s.withdrawRoutes(process)
	}
	s.waitForMatchingSelector(ctx, process, lock)
	if !s.Server.IsDaemonSetRemoved(ctx, daemonSetName) {
		return nil
	}
	// Kubernetes deletes the pods of all nodes at once, while their daemons may still need the routes.
	for time.Since(s.dependencyTime) < supervisor.LivenessTimeout {
		if lock.IsRequested() || process.HasExited() {
			return nil
		}
		s.LogWarning(errors.New("this pod is deleted, but runs BIRD while the node's routing.mode is bgp"))
		supervisor.SleepFor(ctx, time.Second)
		s.queryDaemon(ctx)
	}
	return s.withdrawRoutes(process)
}

// waitForMatchingSelector keeps BIRD running while a wrong nodeSelector has deleted the pods of all nodes.
func (s *Speaker) waitForMatchingSelector(ctx context.Context, process *supervisor.Process, lock *supervisor.Lock) {
	self, err := s.Server.GetPod(ctx, s.PodName)
	if err != nil {
		return
	}
	backoff := kubeapi.Backoff{Client: s.Server}
	for wasUnmatched := false; !lock.IsRequested() && !process.HasExited(); wasUnmatched = true {
		isUnmatched, err := s.Server.HasUnmatchedSelector(ctx, daemonSetName, self.Spec.NodeSelector)
		if !isUnmatched && (err == nil || !wasUnmatched) {
			return
		}
		s.LogWarning(errors.New("this pod is deleted, but runs BIRD while the chart's nodeSelector matches no node"))
		supervisor.SleepFor(ctx, backoff.DrawDelay())
	}
}

func (s *Speaker) withdrawRoutes(process *supervisor.Process) error {
	s.Logger.Info("withdrawing the node's routes")
	process.Stop()
	return os.RemoveAll(s.getFactsPath())
}

func (s *Speaker) reconfigure(ctx context.Context) error {
	config, err := s.writeConfig(ctx)
	if err != nil || config == s.appliedConfig {
		return err
	}
	if _, err := bird.RunCommand(s.getSocketPath(), "configure"); err != nil {
		return fmt.Errorf("reconfigure BIRD: %w", err)
	}
	s.appliedConfig = config
	return nil
}

// writeConfig returns the configuration that it has written for the current facts.
func (s *Speaker) writeConfig(ctx context.Context) (string, error) {
	err := s.updateFacts(ctx)
	if err != nil && s.facts.Labels == nil {
		return "", fmt.Errorf("read the labels of the node: %w", err)
	}
	s.LogWarning(errors.Join(err, nodefs.SaveJSON(s.getFactsPath(), s.facts)))
	var password []byte
	if s.PasswordFile != "" {
		if password, err = os.ReadFile(s.PasswordFile); err != nil {
			return "", fmt.Errorf("read routing.bgp.passwordSecret: %w", err)
		}
	}
	config, err := s.Values.formatConfig(s.facts, s.HostIP, string(password))
	if err != nil {
		return "", err
	}
	return config, nodefs.UpdateFile(s.getConfigPath(), []byte(config), 0o600)
}

// updateFacts keeps each fact whose source does not answer, so that BGP needs neither the API server nor the daemon.
func (s *Speaker) updateFacts(ctx context.Context) (err error) {
	s.queryDaemon(ctx)
	if time.Since(s.labelTime) > labelInterval && s.Server.GetRetryDelay() == 0 {
		var self corev1.Node
		s.labelTime = time.Now()
		if self, err = s.Server.GetNode(ctx, s.NodeName); err == nil {
			s.facts.Labels = self.Labels
		}
	}
	if time.Since(s.gatewayTime) > gatewayInterval && slices.ContainsFunc(s.Values.Peers, Peer.isGateway) {
		current, listErr := listGateways()
		s.facts.Gateways, s.gatewayTime = mergeGateways(s.facts.Gateways, current), time.Now()
		err = errors.Join(err, listErr)
	}
	return err
}

func (s *Speaker) queryDaemon(ctx context.Context) {
	status, _ := supervisor.GetStatus(ctx, s.DaemonClient) // It is zero if no daemon answers.
	if status.ClusterID != "" {
		s.facts.Blocks = append([]netip.Prefix{status.CIDR}, status.AddedCIDRs...)
	}
	if status.NeedsBGP {
		s.dependencyTime = time.Now()
	} else if status.State != "" {
		s.dependencyTime = time.Time{}
	}
}
