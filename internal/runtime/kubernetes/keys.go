package kubernetes

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"os"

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
	candidate := ""
	if a.settings.ClusterID == "" && len(a.options.extraSeeds) == 0 && a.options.generatesKey {
		key := clusterkey.GenerateKey()
		candidate = base64.StdEncoding.EncodeToString(fmt.Appendf(nil, "%x\n", key[:]))
	}
	encoded, err := a.server.initializeField(ctx, "secrets/"+a.options.keySecretName, keyField, candidate)
	if err != nil {
		return fmt.Errorf("read or generate the cluster's key: %w", err)
	}
	keys, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(keys) == 0 {
		return fmt.Errorf("the Secret %s has no %q; store the key file of the cluster there", a.options.keySecretName, keyField)
	}
	return a.keys.setContents(keys)
}

// copyMountedKeys reports whether it has changed a.keys. A deleted Secret changes nothing.
func (a *agent) copyMountedKeys() bool {
	mounted, err := os.ReadFile(a.options.keyFile)
	if err != nil || len(mounted) == 0 || bytes.Equal(mounted, a.keys.contents) {
		return false
	}
	err = a.keys.setContents(mounted)
	a.logWarning(err)
	return err == nil
}
