package pools

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/api/poolagent"
	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

// policyTimeout limits the requests for one pod. The plugin waits almost 2 s for the agent.
const policyTimeout = 1500 * time.Millisecond

var errUnresponsive = errors.New("the API server does not answer")

// resolvePolicy answers from the API server. Without that, it repeats its answer for a pod that it has served, and
// answers for a new pod only in a cluster without pools.
func (s *Service) resolvePolicy(
	ctx context.Context, served *servedPods, pod poolagent.PolicyRequest,
) (policy poolagent.Policy, err error) {
	var requiresServer, isWatchOpen bool
	s.view.inspect(func(state *viewState) {
		requiresServer, isWatchOpen = state.hasPool() || state.annotatedNames[pod.Namespace], state.isWatchOpen
	})
	switch {
	case !requiresServer && isWatchOpen && pod.Pool == "":
		return policy, nil
	case !requiresServer && s.isUnresponsive.Load():
		err = errUnresponsive
	default:
		if policy, err = s.readPolicy(ctx, pod); err == nil {
			served.recordPolicy(pod, policy)
			return policy, nil
		}
	}
	if previous, isServed := served.findPolicy(pod); isServed {
		return previous, nil
	}
	if !requiresServer {
		// The plan comes from the peers, so it shows a pool that was declared while this node lacked the API server.
		if hasPool, planErr := s.checkPlannedPool(ctx); planErr != nil || !hasPool {
			return poolagent.Policy{}, planErr
		}
	}
	return poolagent.Policy{}, api.NewError(api.NotReady,
		"the pool of a new pod of the namespace %q is unknown until this node reaches the API server: %v", pod.Namespace, err)
}

// checkPlannedPool returns an error unless the daemon serves, since its plan may be outdated until then.
func (s *Service) checkPlannedPool(ctx context.Context) (hasPool bool, _ error) {
	status, err := supervisor.GetStatus(ctx, s.Daemon)
	switch {
	case err != nil:
		return false, api.NewRefusal(api.NotReady, advice.CauseVerificationPending, "%v", err)
	case status.State == "verifying":
		return false, api.NewRefusal(api.NotReady, advice.CauseVerificationPending, "%s", status.Explanation)
	case status.State != "serving":
		return false, api.NewError(api.NotReady, "%s", status.Explanation)
	}
	return len(status.Pools) > 0, nil
}

// readPolicy reads the declarations only if an annotation selects a pool.
func (s *Service) readPolicy(ctx context.Context, pod poolagent.PolicyRequest) (policy poolagent.Policy, _ error) {
	ctx, cancel := context.WithTimeout(ctx, policyTimeout)
	defer cancel()
	getDeclarations := sync.OnceValues(func() ([]declaration, error) { return s.readDeclarations(ctx) })
	s.view.inspect(func(state *viewState) {
		if pod.Pool != "" || state.annotatedNames[pod.Namespace] {
			go func() { _, _ = getDeclarations() }() // The two requests overlap.
		}
	})
	namespace, err := s.Server.GetNamespace(ctx, pod.Namespace)
	s.isUnresponsive.Store(errors.Is(err, context.DeadlineExceeded))
	// A static pod needs no namespace, and Podman passes the container's name as one.
	if err != nil && !kubeapi.IsAbsent(err) {
		return policy, err
	}
	if policy.Pool = getAnnotation(&namespace); policy.Pool == "" && pod.Pool == "" {
		return policy, nil
	}
	declarations, err := getDeclarations()
	policy.Permitted = listPermitted(declarations, pod.Namespace)
	return policy, err
}

func (s *Service) readDeclarations(ctx context.Context) ([]declaration, error) {
	object, err := s.Server.GetDataObject(ctx, "configmaps/"+s.ConfigMapName)
	if err != nil {
		return nil, fmt.Errorf("read the chart's pools: %w", err)
	}
	return parseDeclarations(object.Data[declarationsKey])
}

func (s *Service) listDeclaredNames(ctx context.Context) (names []string, _ error) {
	declarations, err := s.readDeclarations(ctx)
	for _, declared := range declarations {
		names = append(names, declared.Name)
	}
	return names, err
}

// CheckAccess returns an error if a daemon with status has pools, and this pod cannot read a policy.
func (s *Service) CheckAccess(ctx context.Context, status api.Status) error {
	if s == nil || len(status.Pools) == 0 {
		return nil
	}
	_, err := s.Server.GetNamespace(ctx, "default")
	if err == nil {
		_, err = s.readDeclarations(ctx)
	}
	if err != nil {
		return fmt.Errorf("a cluster with pools needs `get` on namespaces and on the ConfigMap %s: %w", s.ConfigMapName, err)
	}
	return nil
}

// probeServer updates s.isUnresponsive during an outage, so that no start in a cluster without pools waits for a
// timeout, and none skips an API server that is back.
func (s *Service) probeServer(ctx context.Context) {
	backoff := kubeapi.Backoff{Client: s.Server}
	for supervisor.SleepFor(ctx, backoff.DrawDelay()) {
		var needsProbe bool
		s.view.inspect(func(state *viewState) {
			needsProbe = !state.hasPool() && (!state.isWatchOpen || s.isUnresponsive.Load())
		})
		if needsProbe {
			_, _ = s.readPolicy(ctx, poolagent.PolicyRequest{Namespace: "default"}) // It stores the result.
		} else {
			backoff.ResetInterval()
		}
	}
}
