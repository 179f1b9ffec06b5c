package kubernetes

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"

	"ringlet/internal/platform/clusterkey"
	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

const keyField = "cluster.key"

// keyStore keeps the daemon's key file, which is in memory, equal to the last valid contents of the Secret.
type keyStore struct {
	*environment
	file *supervisor.MemoryFile
	// keys are those in file, or nil before prepareKeys has succeeded.
	keys []clusterkey.Key
	// secretContents replaces the mounted Secret once followSecret has set it, concurrently.
	secretContents atomic.Pointer[[]byte]
}

func (s *keyStore) formatVariable() string { return "RINGLET_KEY_FILE=" + s.file.GetPath() }

// prepareKeys fills the key file. The first agent of a new cluster generates the key, so that it never passes through
// Helm. The agents then read the Secret itself, because the kubelet may take a minute to update its mount.
func (s *keyStore) prepareKeys(ctx context.Context, hasCluster bool) error {
	if isCopied := s.copyMountedKeys(); isCopied {
		return nil
	}
	contents, err := s.initializeSecret(ctx, nil)
	if err == nil && len(contents) == 0 && !hasCluster && s.options.generatesKey {
		if err = s.requireNoServingPod(ctx); err == nil {
			key := clusterkey.GenerateKey()
			contents, err = s.initializeSecret(ctx, fmt.Appendf(nil, "%x\n", key[:]))
		}
	}
	if err != nil {
		return fmt.Errorf("read or generate the cluster's key: %w", err)
	}
	if len(contents) == 0 {
		return fmt.Errorf("the Secret %s has no %q; store the key file of the cluster there",
			s.options.keySecretName, keyField)
	}
	return s.setContents(contents)
}

// initializeSecret returns the key file in the Secret. It first stores candidate if there is none.
func (s *keyStore) initializeSecret(ctx context.Context, candidate []byte) ([]byte, error) {
	resource := "secrets/" + s.options.keySecretName
	encoded, err := s.server.InitializeField(ctx, resource, keyField, base64.StdEncoding.EncodeToString(candidate))
	if err != nil {
		return nil, err
	}
	return base64.StdEncoding.DecodeString(encoded)
}

// isSecretEmptied reports whether the mount of a Secret that the agents may write is empty.
func (s *keyStore) isSecretEmptied() bool {
	mounted, _ := os.ReadFile(s.options.keyFile) // An empty Secret has no file.
	return s.options.generatesKey && len(mounted) == 0
}

// followSecret updates secretContents until ctx ends, because the kubelet does not update the mounts of a deleted pod.
func (s *keyStore) followSecret(ctx context.Context) {
	hasWarned := false
	for supervisor.SleepFor(ctx, max(kubeapi.MaxInterval, s.server.GetRetryDelay())) {
		if contents, err := s.initializeSecret(ctx, nil); err == nil {
			s.secretContents.Store(&contents)
		} else if kubeapi.IsNotPermitted(err) && !hasWarned {
			hasWarned = true
			s.Logger.Warn("this deleted pod cannot read its Secret, so it would miss a key rotation; "+
				"finish or roll back the rollout first", "error", err)
		}
	}
}

// copyMountedKeys reports whether it has changed the key file. A deleted or malformed Secret changes nothing.
func (s *keyStore) copyMountedKeys() bool {
	mounted, err := os.ReadFile(s.options.keyFile)
	if current := s.secretContents.Load(); current != nil {
		mounted, err = *current, nil
	}
	if err != nil || len(mounted) == 0 || bytes.Equal(mounted, s.file.Contents) {
		return false
	}
	if err = s.setContents(mounted); err != nil {
		s.LogWarning(fmt.Errorf("cannot reload the keys: %w", err))
	}
	return err == nil
}

func (s *keyStore) reloadKeys(daemon *supervisor.Process) {
	if isChanged := s.copyMountedKeys(); isChanged {
		s.LogWarning(daemon.Signal(syscall.SIGHUP))
	}
}

func (s *keyStore) setContents(contents []byte) error {
	keys, err := clusterkey.ParseFile(contents, "in the Secret "+s.options.keySecretName)
	if err == nil {
		err = s.file.SetContents(contents)
	}
	if err == nil {
		s.keys = keys
	}
	return err
}
