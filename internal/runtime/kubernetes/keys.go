package kubernetes

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"ringlet/internal/platform/clusterkey"
)

const keyField = "cluster.key"

// prepareKeys fills a.keys, which is the daemon's key file. The first agent of a new
// cluster generates the key, so that it never passes through Helm. The agents then
// read the Secret itself, because the kubelet may take a minute to update its mount.
func (a *agent) prepareKeys(ctx context.Context) error {
	if a.copyMountedKeys() {
		return nil
	}
	keys, err := a.server.initializeSecret(ctx, nil)
	if err == nil && len(keys) == 0 && cmp.Or(a.settings.ClusterID, a.recordedID) == "" && len(a.options.extraSeeds) == 0 && a.options.generatesKey {
		if err = a.requireNoServingPod(ctx); err == nil {
			key := clusterkey.GenerateKey()
			keys, err = a.server.initializeSecret(ctx, fmt.Appendf(nil, "%x\n", key[:]))
		}
	}
	if err != nil {
		return fmt.Errorf("read or generate the cluster's key: %w", err)
	}
	if len(keys) == 0 {
		return fmt.Errorf("the Secret %s has no %q; store the key file of the cluster there", a.options.keySecretName, keyField)
	}
	return a.setKeys(keys)
}

// initializeSecret returns the key file in the Secret. It first stores candidate if there is none.
func (s *apiServer) initializeSecret(ctx context.Context, candidate []byte) ([]byte, error) {
	encoded, err := s.initializeField(ctx, "secrets/"+s.options.keySecretName, keyField, base64.StdEncoding.EncodeToString(candidate))
	if err != nil {
		return nil, err
	}
	return base64.StdEncoding.DecodeString(encoded)
}

// lacksMountedKeys reports whether the mount of a Secret that the agents may write is empty.
func (o *options) lacksMountedKeys() bool {
	mounted, _ := os.ReadFile(o.keyFile) // An empty Secret has no file.
	return o.generatesKey && len(mounted) == 0
}

func (a *agent) restoreKeys(ctx context.Context) error {
	if !a.options.lacksMountedKeys() {
		return nil
	}
	_, err := a.server.initializeSecret(ctx, a.keys.contents)
	return err
}

// followSecret updates a.secretKeys until ctx ends, because the kubelet does not update the mounts of a deleted pod.
func (a *agent) followSecret(ctx context.Context, server apiServer) {
	hasWarned := false
	for sleepFor(ctx, max(maxDiscoveryInterval, time.Until(server.retryTime))) {
		if keys, err := server.initializeSecret(ctx, nil); err == nil {
			a.secretKeys.Store(&keys)
		} else if errors.Is(err, errNotPermitted) && !hasWarned {
			hasWarned = true
			a.logger.Warn("this deleted pod cannot read its Secret, so it would miss a key rotation; finish or roll back the rollout first", "error", err)
		}
	}
}

// copyMountedKeys reports whether it has changed a.keys. A deleted or malformed Secret changes nothing.
func (a *agent) copyMountedKeys() bool {
	mounted, err := os.ReadFile(a.options.keyFile)
	if current := a.secretKeys.Load(); current != nil {
		mounted, err = *current, nil
	}
	if err != nil || len(mounted) == 0 || bytes.Equal(mounted, a.keys.contents) {
		return false
	}
	if err = a.setKeys(mounted); err != nil {
		a.logWarning(fmt.Errorf("cannot reload the keys: %w", err))
	}
	return err == nil
}

func (a *agent) reloadKeys(daemon *process) {
	if a.copyMountedKeys() {
		a.logWarning(daemon.Signal(syscall.SIGHUP))
	}
}

func (a *agent) setKeys(contents []byte) error {
	if _, err := clusterkey.ParseFile(contents, "in the Secret "+a.options.keySecretName); err != nil {
		return err
	}
	return a.keys.setContents(contents)
}
