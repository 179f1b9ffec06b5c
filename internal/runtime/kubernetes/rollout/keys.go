package rollout

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/platform/clusterkey"
	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/nodefs"
)

// savedKeys describes the keys of the last pod that was ready on the node.
type savedKeys struct {
	SecretName string `json:"secret_name"`
	// Fingerprints are those of the keys in SecretName when the daemon last had a neighbor.
	Fingerprints []string `json:"fingerprints,omitempty"`
	// ReplacedSecretName is the Secret that SecretName has replaced without CheckKeys, as after a reboot.
	ReplacedSecretName string `json:"replaced_secret_name,omitempty"`
}

func listFingerprints(keys []clusterkey.Key) (fingerprints []string) {
	for _, key := range keys {
		fingerprints = append(fingerprints, key.Fingerprint())
	}
	return fingerprints
}

// describeKeys returns the savedKeys of this pod, whose daemon has keys and status.
func (p *Pod) describeKeys(keys []clusterkey.Key, status api.Status) savedKeys {
	saved := p.LoadRevision().Keys
	if saved.SecretName != p.SecretName {
		replacedName := cmp.Or(saved.ReplacedSecretName, saved.SecretName)
		saved = savedKeys{SecretName: p.SecretName}
		if !p.hasMatchingKeys && replacedName != p.SecretName {
			saved.ReplacedSecretName = replacedName
		}
	}
	if status.NeighborCount > 0 {
		saved.Fingerprints = listFingerprints(keys)
	} else if status.MemberCount == 1 {
		saved.Fingerprints = nil
	}
	return saved
}

// RunningDaemon is the daemon that a pod is about to replace.
type RunningDaemon struct {
	// Status is zero if no daemon answers.
	Status api.Status
	Client *client.Client
	// IsOwnFallback means that the pod runs the daemon itself, and so with its own keys.
	IsOwnFallback bool
}

// listExpectedFingerprints returns the fingerprints that this pod's keys must match, or nil if any key may be correct.
func (p *Pod) listExpectedFingerprints(ctx context.Context, running RunningDaemon) ([]string, error) {
	switch saved := p.LoadRevision().Keys; {
	case saved.ReplacedSecretName == p.SecretName:
		return nil, nil
	// Another pod's fallback has that pod's keys, which nothing has checked.
	case saved.SecretName == p.SecretName && nodefs.HasMarker(p.getFallbackMarkerPath()):
		return nil, nil
	case running.Status.NeighborCount > 0 && !running.IsOwnFallback:
		ctx, cancel := context.WithTimeout(ctx, kubeapi.Timeout)
		defer cancel()
		list, err := client.Post[api.KeyList](ctx, running.Client, api.KeysReloadPath, nil)
		if err != nil {
			return nil, fmt.Errorf("read the keys of the running daemon: %w", err)
		}
		return list.Fingerprints, nil
	case saved.SecretName != p.SecretName:
		return saved.Fingerprints, nil
	}
	return nil, nil
}

// CheckKeys returns an error unless a daemon with keys could link to the previous one. Reaching
// a peer proves less, since another new pod has the same keys.
func (p *Pod) CheckKeys(ctx context.Context, keys []clusterkey.Key, running RunningDaemon) error {
	if running.Status.State == "" && p.RetryDelay == 0 {
		return nil // A node without a daemon loses nothing.
	}
	expected, err := p.listExpectedFingerprints(ctx, running)
	if len(expected) == 0 {
		return err
	}
	own := listFingerprints(keys)
	isMatching := slices.Contains(expected, own[0]) && slices.Contains(own, expected[0])
	p.hasMatchingKeys = isMatching && !nodefs.HasMarker(p.getFallbackMarkerPath())
	// A node that was cut off may have missed a rotation in the new Secret.
	if isMatching || (running.Status.NeighborCount == 0 && p.hasSecretOfMostNodes(ctx)) {
		return nil
	}
	return fmt.Errorf("the keys in the Secret %s do not match those of the running daemon, %s; check keySecret",
		p.SecretName, expected)
}

// hasSecretOfMostNodes reports whether more than half of the other nodes have a ready pod with this pod's Secret.
func (p *Pod) hasSecretOfMostNodes(ctx context.Context) bool {
	pods, err := p.Server.ListAllPods(ctx)
	nodes, adoptingNodes := map[string]bool{}, map[string]bool{}
	for _, other := range pods {
		if name := other.NodeName; name != "" && name != p.NodeName {
			nodes[name] = true
			if other.HasCondition("Ready") && slices.Contains(other.Arguments, "--key-secret="+p.SecretName) {
				adoptingNodes[name] = true
			}
		}
	}
	return err == nil && 2*len(adoptingNodes) > len(nodes)
}
