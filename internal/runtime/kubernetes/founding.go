package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/api/client"
)

// initTimeout exceeds the daemon's own limit on init.
const initTimeout = 40 * time.Second

// findCluster takes the next step for a daemon that is not in the recorded
// cluster: it founds one, records one, or returns errRestart or errReset.
//
// The ConfigMap decides. Only the recorded cluster gets a network configuration,
// so a cluster that loses the race for the record has served no pod.
func (a *agent) findCluster(ctx context.Context, status api.Status) error {
	found, err := a.discoverSettings(ctx, status.ClusterID)
	if a.label.isOutdated(status) {
		return errRestart
	}
	if err != nil {
		a.LogWarning(err)
		return nil
	}
	if a.record.contradictsID(status.ClusterID) {
		found.ClusterID = a.record.recordedID
		if a.record.isFounding && status.AllocationCount == 0 {
			a.settings = found.settings
			return errReset
		}
		a.record.joinedID, a.record.isFounding = status.ClusterID, false
		a.LogWarning(a.saveSettings())
	}
	isFounder := false
	if found.ClusterID == "" {
		isFounder, err = a.selectFounder(ctx, &found)
		a.LogWarning(err)
	}
	if !found.isEqual(a.settings) {
		a.settings = found.settings
		return errRestart
	}
	if isFounder {
		if err := a.requireUnusedBlock(ctx, status.CIDR); err != nil {
			a.LogWarning(err)
			return nil
		}
		a.foundCluster(ctx)
	}
	return nil
}

// requireUnusedBlock holds even if every record of an earlier cluster is deleted, and its nodes are out of reach.
func (a *agent) requireUnusedBlock(ctx context.Context, block netip.Prefix) error {
	if a.options.needsImport {
		return nil // The cluster allocates nothing until the operator has imported the pods.
	}
	pod, err := a.server.FindPodInBlock(ctx, block)
	if pod == nil {
		return err
	}
	return fmt.Errorf("the pod %s/%s on the node %s has an address of %s, so a new cluster would give duplicates; "+
		"to continue that pod's cluster, set the value clusterID; to keep the pods of another allocator, set the value "+
		"import; otherwise delete such pods", pod.Namespace, pod.Name, pod.Spec.NodeName, block)
}

// selectFounder reports whether this node is to run init, or else says what it waits for.
// The founder is the reachable peer with the lowest address. Its found.Seeds become
// reachable peers only, because init needs the vote of every seed.
func (a *agent) selectFounder(ctx context.Context, found *discovery) (isFounder bool, _ error) {
	if slices.ContainsFunc(found.peers, func(other peer) bool { return other.isReady }) {
		return false, fmt.Errorf("a pod is ready, so a cluster exists; "+
			"waiting for its ID in the ConfigMap %s, which that pod restores", a.options.recordName)
	}
	candidates := found.peers[:min(len(found.peers), sampleSize)]
	if !slices.Contains(candidates, peer{address: a.options.hostIP}) {
		return false, errors.New("waiting for one of the first endpoints of the Service ringlet-peers " +
			"to found the cluster")
	}
	nodeCount, err := a.server.CountSelectedNodes(ctx, "ringlet")
	if err != nil || nodeCount == 0 {
		return false, err
	}
	// Waiting for most nodes lets those that hold the state of an unrecorded cluster record it.
	reachable := a.filterReachable(ctx, candidates)
	requiredCount := min(max(nodeCount, len(candidates)), sampleSize)/2 + 1
	if len(reachable) < requiredCount {
		return false, fmt.Errorf("founding the cluster needs %d daemons, but this node reaches %d on TCP port %s; "+
			"check the pods and the firewall, and delete the Nodes of dead machines",
			requiredCount, len(reachable), a.options.peerPort)
	}
	if founder := reachable[0].address; founder != a.options.hostIP {
		return false, fmt.Errorf("waiting for the node %s to found the cluster", founder)
	}
	if err := a.requireNoServingPod(ctx); err != nil {
		return false, err
	}
	found.Seeds = a.selectSeeds(reachable)
	return true, nil
}

func (a *agent) foundCluster(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, initTimeout)
	defer cancel()
	// The record, instead of a token, prevents a second founding.
	result, err := client.Post[api.InitResult](ctx, a.client, api.InitPath, api.InitRequest{
		NeedsImport: a.options.needsImport, AllowsRouted: a.options.allowsRouted,
		IsStandalone: true, WithoutToken: true,
	})
	if err != nil && api.ConvertError(err).Cause == advice.CauseRouteOverlap {
		err = fmt.Errorf("%w; choose another cidr, or set the value allowRouted "+
			"if that route is meant for the pods", err)
	}
	a.LogWarning(err)
	if result.IsNew {
		a.backoff.ResetInterval()
		a.Logger.Info("founded the cluster", "cluster", result.ClusterID, "member_count", result.MemberCount)
	}
}
