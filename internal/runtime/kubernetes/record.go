package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"ringlet/internal/api"
)

// The record is the cluster's ID in the ConfigMap. A daemon runs with that ID as its
// --cluster-id, so one that has another cluster's state refuses to start.

// recordRestoreTimeout exceeds the time that a member needs to notice an emptied record.
const recordRestoreTimeout = 2 * time.Minute

// readMountedRecord returns the kubelet's copy of the record, which may be a minute old.
func (o *options) readMountedRecord() string {
	contents, _ := os.ReadFile(o.recordFile) // An empty record has no file.
	return strings.TrimSpace(string(contents))
}

// initializeRecord updates a.recordedID. It first stores candidate, or the backup, if no ID is recorded.
// A node that the record has contradicted stores nothing, and ignores an empty record.
func (a *agent) initializeRecord(ctx context.Context, candidate string) error {
	if a.contradictsRecord(a.joinedID) || a.isForeignCluster(candidate) {
		candidate = ""
	}
	resource := "configmaps/" + a.options.recordName
	record, err := a.server.getDataObject(ctx, resource)
	recorded := strings.TrimSpace(record.Data[clusterIDField])
	if err == nil && recorded == "" && candidate != "" {
		if candidate, err = a.selectIDToRecord(ctx, candidate, record.Data[unconfirmedIDField]); err == nil {
			a.backedUpID = "" // The backup may be gone too.
			recorded, err = a.server.initializeField(ctx, resource, clusterIDField, candidate)
		}
	}
	if err != nil {
		return fmt.Errorf("read or record the cluster's ID: %w", err)
	}
	a.recordedID = cmp.Or(recorded, a.getConflictingID())
	a.logWarning(a.backUpRecord(ctx, recorded))
	return nil
}

// getConflictingID returns the recorded ID if the node belongs to another cluster, or "".
func (a *agent) getConflictingID() string {
	if a.contradictsRecord(a.joinedID) {
		return a.recordedID
	}
	return ""
}

// waitForRecord delays the first daemon while the record is empty, since the node's state may be an earlier cluster's.
// For a confirmed member it has a timeout, because the ready pods may need this node to restore the record.
func (a *agent) waitForRecord(ctx context.Context) {
	if a.joinedID == "" || a.recordedID != "" || a.options.clusterID != "" {
		return
	}
	defer func() { a.settings.ClusterID = a.selectClusterID() }()
	if !a.isMembershipConfirmed() {
		a.logger.Warn("the node's state predates this installation, so the daemon waits until the ConfigMap exists and has a cluster's ID", "name", a.options.recordName)
		a.retryUntilSuccess(ctx, a.requireRecord)
	}
	ctx, cancel := context.WithTimeout(ctx, recordRestoreTimeout)
	defer cancel()
	if a.recordedID == "" && a.initializeRecord(ctx, "") == nil {
		a.retryUntilSuccess(ctx, a.requireRecord)
	}
}

// requireRecord returns an error while the record is empty. It records a.joinedID if no other pod serves.
func (a *agent) requireRecord(ctx context.Context) error {
	if _, err := a.discoverSettings(ctx, ""); a.recordedID == "" {
		return errors.Join(fmt.Errorf("waiting for a ready pod to restore the ConfigMap %s; if none does, store the cluster's ID in its field %s",
			a.options.recordName, clusterIDField), err)
	}
	return nil
}

// contradictsRecord reports whether id, unless it is empty, is another cluster than the recorded one.
func (a *agent) contradictsRecord(id string) bool {
	return id != "" && a.recordedID != "" && id != a.recordedID
}

// isForeignCluster reports whether cluster id must neither serve nor be recorded. While the record is empty,
// options.clusterID replaces it, unless the node is a confirmed member, for which that value may be wrong.
func (a *agent) isForeignCluster(id string) bool {
	if a.recordedID != "" || a.isMembershipConfirmed() {
		return a.contradictsRecord(id)
	}
	return id != "" && a.options.clusterID != "" && id != a.options.clusterID
}

// selectClusterID returns the daemon's --cluster-id.
func (a *agent) selectClusterID() string {
	if a.contradictsRecord(a.joinedID) {
		return a.recordedID
	}
	return cmp.Or(a.options.clusterID, a.recordedID, a.settings.ClusterID)
}

// withdrawForeignNode makes a node unready if it belongs to another cluster than the recorded one.
func (a *agent) withdrawForeignNode() {
	if a.contradictsRecord(a.joinedID) {
		// No daemon has accepted a.settings.
		saved := a.options.loadSettings()
		saved.ConflictingID = a.recordedID
		a.logWarning(errors.Join(fmt.Errorf("this node belongs to cluster %s, but the ConfigMap %s records %s, so it serves no pod; correct the ConfigMap, "+
			"or drain the node and run `ringlet-kubernetes offline ringlet reset` in this pod", a.joinedID, a.options.recordName, a.recordedID),
			a.withdrawNode(), a.options.saveSettings(saved)))
	}
}

// hasOutdatedObjects reports whether the mounts call for restoreObjects.
func (a *agent) hasOutdatedObjects() bool {
	return a.options.readMountedRecord() != a.joinedID || a.backedUpID != a.joinedID || a.options.lacksMountedKeys()
}

// restoreObjects runs on a member. It fills an emptied ConfigMap or Secret again, and
// returns errRestart if another cluster is recorded.
func (a *agent) restoreObjects(ctx context.Context, status api.Status) error {
	// A host that reaches none of its peers may be all that remains of an earlier cluster.
	candidate := ""
	if status.NeighborCount > 0 || status.MemberCount == 1 {
		candidate = a.joinedID
	}
	err := a.initializeRecord(ctx, candidate)
	if a.contradictsRecord(a.joinedID) {
		a.settings.ClusterID = a.selectClusterID()
		return errRestart
	}
	if err == nil && candidate != "" {
		err = a.restoreKeys(ctx)
	}
	a.logWarning(err)
	return nil
}

// requireNoServingPod returns an error if a Ringlet pod shows that a cluster exists.
func (a *agent) requireNoServingPod(ctx context.Context) error {
	pods, err := a.server.listPods(ctx, "")
	for _, other := range pods {
		// On a node that is cut off, Kubernetes clears only the condition Ready.
		if other.hasCondition("ContainersReady") {
			return fmt.Errorf("the pod %s on the node %s was last reported as ready, so a cluster exists; waiting for it to restore the ConfigMap %s and the Secret %s; "+
				"if its machine is gone for good, delete the Node", other.Metadata.Name, other.Spec.NodeName, a.options.recordName, a.options.keySecretName)
		}
	}
	return err
}
