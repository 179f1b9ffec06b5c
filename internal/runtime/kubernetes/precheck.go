package kubernetes

import (
	"cmp"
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
	if running.State != "" || a.upgradeRetryDelay > 0 {
		if err := a.checkKeys(ctx, running); err != nil {
			return err
		}
	}
	if err := a.options.checkRuntimeSupport(a.settings.Runtime); err != nil {
		return err
	}
	if err := a.checkPluginVersions(ctx); err != nil {
		return err
	}
	return a.performDryRun(ctx, running)
}

// savedKeys describes the keys of the last pod that was ready on the node.
type savedKeys struct {
	SecretName string `json:"secret_name"`
	// Fingerprints are those of the keys in SecretName when the daemon last had a neighbor.
	Fingerprints []string `json:"fingerprints,omitempty"`
	// ReplacedSecretName is the Secret that SecretName has replaced without checkKeys, as after a reboot.
	ReplacedSecretName string `json:"replaced_secret_name,omitempty"`
}

// describeKeys returns the savedKeys of this pod, whose daemon has status.
func (a *agent) describeKeys(status api.Status) savedKeys {
	saved := a.options.loadRevision().Keys
	if name := a.options.keySecretName; saved.SecretName != name {
		replacedName := cmp.Or(saved.ReplacedSecretName, saved.SecretName)
		if saved = (savedKeys{SecretName: name}); !a.hasMatchingKeys && replacedName != name {
			saved.ReplacedSecretName = replacedName
		}
	}
	if status.NeighborCount > 0 {
		keys, _ := clusterkey.ParseFile(a.keys.contents, "") // setKeys has validated them.
		saved.Fingerprints = nil
		for _, key := range keys {
			saved.Fingerprints = append(saved.Fingerprints, key.Fingerprint())
		}
	} else if status.MemberCount == 1 {
		saved.Fingerprints = nil
	}
	return saved
}

// listExpectedFingerprints returns the fingerprints that this pod's keys must match, or nil if any key may be correct.
func (a *agent) listExpectedFingerprints(ctx context.Context, running api.Status) ([]string, error) {
	switch saved := a.options.loadRevision().Keys; {
	case saved.ReplacedSecretName == a.options.keySecretName:
		return nil, nil
	// Another pod's fallback has that pod's keys, which nothing has checked.
	case saved.SecretName == a.options.keySecretName && a.options.hasFallbackMarker():
		return nil, nil
	// The fallback has this pod's keys.
	case running.NeighborCount > 0 && a.fallback == nil:
		ctx, cancel := context.WithTimeout(ctx, apiTimeout)
		defer cancel()
		list, err := client.Post[api.KeyList](ctx, a.client, api.KeysReloadPath, nil)
		if err != nil {
			return nil, fmt.Errorf("read the keys of the running daemon: %w", err)
		}
		return list.Fingerprints, nil
	case saved.SecretName != a.options.keySecretName:
		return saved.Fingerprints, nil
	}
	return nil, nil
}

// checkKeys returns an error unless this pod's daemon could link to the previous one. Reaching
// a peer proves less, since another new pod has the same keys.
func (a *agent) checkKeys(ctx context.Context, running api.Status) error {
	expected, err := a.listExpectedFingerprints(ctx, running)
	if len(expected) == 0 {
		return err
	}
	a.copyMountedKeys()
	keys, err := clusterkey.ReadFile(a.keys.getPath())
	if err != nil {
		return err
	}
	isPresented := func(key clusterkey.Key) bool { return key.Fingerprint() == expected[0] }
	isMatching := slices.Contains(expected, keys[0].Fingerprint()) && slices.ContainsFunc(keys, isPresented)
	if a.hasMatchingKeys = isMatching && !a.options.hasFallbackMarker(); !isMatching {
		// A node that was cut off has missed a rotation in the new Secret.
		if running.NeighborCount == 0 && a.isSecretOfMostNodes(ctx) {
			return nil
		}
		return fmt.Errorf("the keys in the Secret %s do not match those of the running daemon, %s; check keySecret", a.options.keySecretName, expected)
	}
	return nil
}
