package pools

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/api/poolagent"
	"ringlet/internal/runtime/kubernetes/kubeapi"
)

// Config holds the sources of a Service.
type Config struct {
	Server *kubeapi.Client
	// ConfigMapName has the declarations.
	ConfigMapName string
	Daemon        *client.Client
	// DataDirectory keeps the servedPods, and RuntimeDirectory has the files of package poolagent.
	DataDirectory, RuntimeDirectory string
	// ResultDirectory is the container runtime's cache of CNI results.
	ResultDirectory string
	Logger          *slog.Logger
}

// Service answers the requests of package poolagent, and adds the declared pools. A nil Service does nothing.
type Service struct {
	Config
	view view
	// status is the daemon's last one, or nil.
	status atomic.Pointer[api.Status]
	// isUnresponsive means that the last request to the API server has timed out.
	isUnresponsive atomic.Bool
	// additionNotice, if not nil, has a line for each declared CIDR that the plan lacks.
	additionNotice atomic.Pointer[string]
}

// StartService returns a Service that follows the API server until ctx ends.
func StartService(ctx context.Context, config Config) *Service {
	s := &Service{Config: config}
	go s.watchDeclarations(ctx)
	go s.watchNamespaces(ctx)
	go s.probeServer(ctx)
	return s
}

// ObserveStatus takes an answer of the pod's daemon.
func (s *Service) ObserveStatus(status api.Status) {
	if s != nil {
		s.status.Store(&status)
		s.view.update(func(state *viewState) { state.hasPlannedPool = len(status.Pools) > 0 })
	}
}

// GetNotice returns a line for `ringlet status` about each declared CIDR that this node fails to add.
func (s *Service) GetNotice() string {
	if s == nil {
		return ""
	}
	if notice := s.additionNotice.Load(); notice != nil {
		return *notice + "\n"
	}
	return ""
}

// Serve precedes the start of a daemon, and stop follows its exit. The caller holds the daemon's lock.
func (s *Service) Serve(ctx context.Context) (stop func(), _ error) {
	if s == nil {
		return func() {}, nil
	}
	socketPath := filepath.Join(s.RuntimeDirectory, poolagent.SocketName)
	_ = os.Remove(socketPath) // Listen reports a socket that remains.
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		return func() {}, fmt.Errorf("serve the chart's pools: %w", err)
	}
	served := loadServedPods(s.DataDirectory)
	routes := http.NewServeMux()
	routes.Handle("POST "+poolagent.PolicyPath, replyWithJSON(func(request *http.Request) (any, error) {
		var pod poolagent.PolicyRequest
		if err := json.NewDecoder(request.Body).Decode(&pod); err != nil {
			return nil, err
		}
		return s.resolvePolicy(request.Context(), served, pod)
	}))
	routes.Handle("GET "+poolagent.DeclaredPath, replyWithJSON(func(request *http.Request) (any, error) {
		return s.listDeclaredNames(request.Context())
	}))
	server := &http.Server{Handler: routes}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { _ = server.Serve(listener) }) // It returns after Close.
	group.Go(func() { s.reconcilePlan(ctx) })
	group.Go(func() { s.maintainServedPods(ctx, served) })
	stop = func() {
		s.view.closeLock()
		cancel()
		_ = server.Close()
		group.Wait()
		s.status.Store(nil)
	}
	// Without the lock, the plugin asks for each pod.
	lockErr := s.view.openLock(filepath.Join(s.RuntimeDirectory, poolagent.UnusedLockName))
	return stop, errors.Join(os.Chmod(socketPath, 0o600), lockErr)
}

func replyWithJSON(buildReply func(*http.Request) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		reply, err := buildReply(request)
		if err != nil {
			writer.WriteHeader(http.StatusServiceUnavailable)
			reply = api.ConvertError(err)
		}
		_ = json.NewEncoder(writer).Encode(reply) // The caller reports a missing reply.
	}
}
