package kubernetes

import (
	"context"
	"fmt"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/platform/clusterkey"
)

// checkUpgrade finds the bad values and releases that it can without stopping the running daemon.
func (a *agent) checkUpgrade(ctx context.Context) error {
	running, err := a.getStatus(ctx)
	if err == nil {
		// The saved settings would hide a wrong apiServer until a new node has to join.
		found, err := a.discoverSettings(ctx, "")
		if err != nil {
			return fmt.Errorf("an upgrade needs the API server; check apiServer: %w", err)
		}
		a.setSettings(found.settings)
	}
	if running.NeighborCount > 0 {
		if err := a.checkKeys(ctx); err != nil {
			return err
		}
	}
	if err := a.options.checkRuntimeSupport(a.settings.Runtime); err != nil {
		return err
	}
	return a.performDryRun(ctx, running)
}

// checkKeys returns an error unless this pod's daemon could link to the running one. Reaching
// a peer proves less, since another new pod has the same keys.
func (a *agent) checkKeys(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, apiTimeout)
	defer cancel()
	running, err := client.Post[api.KeyList](ctx, a.client, api.KeysReloadPath, nil)
	if err != nil {
		return fmt.Errorf("read the keys of the running daemon: %w", err)
	}
	a.copyMountedKeys()
	keys, err := clusterkey.ReadFile(a.keys.getPath())
	if err != nil {
		return err
	}
	isPresented := func(key clusterkey.Key) bool { return key.Fingerprint() == running.Fingerprints[0] }
	if !slices.Contains(running.Fingerprints, keys[0].Fingerprint()) || !slices.ContainsFunc(keys, isPresented) {
		return fmt.Errorf("the keys in the Secret %s do not match those of the running daemon, %s; check keySecret", a.options.keySecretName, running.Fingerprints)
	}
	return nil
}
