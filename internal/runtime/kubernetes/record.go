package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
)

// These are the fields of the record and of its backup.
const (
	clusterIDField = "clusterID"
	// unconfirmedIDField names a cluster whose state a node has, but which nothing has confirmed.
	unconfirmedIDField  = "unconfirmedClusterID"
	installationIDField = "installationID"
	secretUIDField      = "secretUID"
)

// clusterRecord relates the node's cluster to the record, which is the cluster's ID in a ConfigMap. A daemon runs with
// that ID as its --cluster-id, so one that has another cluster's state refuses to start.
//
// Helm can empty the record. So the agents copy it to a backup, a ConfigMap that Helm does not manage. The backup
// lasts as long as the key's Secret, so one key founds one cluster.
type clusterRecord struct {
	*environment
	// recordedID is the last known ID in the ConfigMap. joinedID is the cluster in which the node may have served.
	recordedID, joinedID string
	// backedUpID is the ID that this agent last wrote to the backup.
	backedUpID string
	// installationID is the UID of the ServiceAccount, which lasts from `helm install` to `helm uninstall`.
	// confirmedInstallationID is the last one under which the node served joinedID as the recorded cluster, or "".
	installationID, confirmedInstallationID string
	// isFounding means that the daemon's cluster, if any, was founded by agents, and is not known to be recorded.
	isFounding bool
}

// restoreFrom starts from the node's copy of the settings.
func (r *clusterRecord) restoreFrom(saved settings) {
	r.installationID, r.confirmedInstallationID = r.server.ReadServiceAccountUID(), saved.InstallationID
	r.joinedID, r.isFounding = saved.ClusterID, saved.IsFounding
	r.recordedID = cmp.Or(r.readMountedID(), saved.ConflictingID)
}

// saveTo returns the node's copy of values. It omits a cluster that the daemon has not joined, which may be wrong.
func (r *clusterRecord) saveTo(values settings) settings {
	if r.recordedID == r.joinedID {
		r.confirmedInstallationID = cmp.Or(r.installationID, r.confirmedInstallationID)
	}
	values.InstallationID, values.ConflictingID = r.confirmedInstallationID, r.getConflictingID()
	values.ClusterID, values.IsFounding = r.joinedID, r.isFounding
	return values
}

// readMountedID returns the kubelet's copy of the record, which may be a minute old.
func (r *clusterRecord) readMountedID() string {
	contents, _ := os.ReadFile(r.options.recordFile) // An empty record has no file.
	return strings.TrimSpace(string(contents))
}

// observeDaemon takes the cluster of a daemon that was started with expectedID, and reports whether it may serve.
func (r *clusterRecord) observeDaemon(clusterID, expectedID string) (isMember bool) {
	isMember = clusterID != "" && clusterID == expectedID && !r.contradictsID(clusterID)
	if isMember {
		r.joinedID, r.isFounding = clusterID, false
	} else if clusterID == "" {
		r.isFounding = expectedID == ""
	}
	return isMember
}

// isConfirmed reports whether the node is known to have served joinedID during this installation.
func (r *clusterRecord) isConfirmed() bool {
	return r.installationID != "" && r.installationID == r.confirmedInstallationID
}

// contradictsID reports whether id, unless it is empty, is another cluster than the recorded one.
func (r *clusterRecord) contradictsID(id string) bool {
	return id != "" && r.recordedID != "" && id != r.recordedID
}

func (r *clusterRecord) isNodeForeign() bool { return r.contradictsID(r.joinedID) }

// getConflictingID returns the recorded ID if the node belongs to another cluster, or "".
func (r *clusterRecord) getConflictingID() string {
	if r.isNodeForeign() {
		return r.recordedID
	}
	return ""
}

// isForeignCluster reports whether cluster id must neither serve nor be recorded. While the record is empty,
// options.clusterID replaces it, unless the node is a confirmed member, for which that value may be wrong.
func (r *clusterRecord) isForeignCluster(id string) bool {
	if r.recordedID != "" || r.isConfirmed() {
		return r.contradictsID(id)
	}
	return id != "" && r.options.clusterID != "" && id != r.options.clusterID
}

// selectClusterID returns the --cluster-id of the next daemon, which is previousID unless anything else names one.
func (r *clusterRecord) selectClusterID(previousID string) string {
	return cmp.Or(r.getConflictingID(), r.options.clusterID, r.recordedID, previousID)
}

// synchronizeID updates recordedID. It first stores candidate, or the backup, if no ID is recorded.
// A node that the record has contradicted stores nothing, and ignores an empty record.
func (r *clusterRecord) synchronizeID(ctx context.Context, candidate string) error {
	resource := "configmaps/" + r.options.recordName
	object, err := r.server.GetDataObject(ctx, resource)
	recorded := strings.TrimSpace(object.Data[clusterIDField])
	if err == nil && recorded == "" && candidate != "" && !r.isNodeForeign() && !r.isForeignCluster(candidate) {
		if candidate, err = r.selectIDToStore(ctx, candidate, object.Data[unconfirmedIDField]); err == nil {
			r.backedUpID = "" // The backup may be gone too.
			recorded, err = r.server.InitializeField(ctx, resource, clusterIDField, candidate)
		}
	}
	if err != nil {
		return fmt.Errorf("read or record the cluster's ID: %w", err)
	}
	r.recordedID = cmp.Or(recorded, r.getConflictingID())
	r.LogWarning(r.writeBackup(ctx, recorded))
	return nil
}

// selectIDToStore returns the ID with which to fill an empty record, which has unconfirmedID. The backup overrides
// candidate, unless this node has served that cluster during this installation.
func (r *clusterRecord) selectIDToStore(ctx context.Context, candidate, unconfirmedID string) (string, error) {
	if candidate == r.joinedID && r.isConfirmed() {
		return candidate, nil
	}
	backedUpID, err := r.readBackup(ctx)
	if backedUpID != "" && backedUpID != candidate {
		r.Logger.Warn("this key has founded a cluster before, so the nodes wait for that one; if it is gone for good, "+
			"uninstall completely, and delete the backup", "cluster", backedUpID, "backup", r.options.recordName+"-backup")
	}
	if err != nil || backedUpID != "" || candidate == r.options.clusterID || (r.isFounding && unconfirmedID == "") {
		return cmp.Or(backedUpID, candidate), err
	}
	// Pods may still have that cluster's addresses, so neither it nor a new cluster may serve without the operator.
	resource := "configmaps/" + r.options.recordName
	unconfirmedID, err = r.server.InitializeField(ctx, resource, unconfirmedIDField, candidate)
	return "", errors.Join(err, fmt.Errorf("a node has the state of cluster %s, which no ConfigMap records; "+
		"to continue that cluster, set the value clusterID; to found another, uninstall completely", unconfirmedID))
}

// writeBackup copies recordedID, which was just read from the record, unless it is empty.
func (r *clusterRecord) writeBackup(ctx context.Context, recordedID string) error {
	if recordedID != "" && recordedID != r.backedUpID {
		secret, err := r.server.GetDataObject(ctx, "secrets/"+r.options.keySecretName)
		if uid := string(secret.Metadata.UID); err == nil {
			data := map[string]string{
				clusterIDField: recordedID, installationIDField: r.installationID, secretUIDField: uid,
			}
			err = r.server.ApplyConfigMap(ctx, r.options.recordName+"-backup", data, secret)
		}
		if err != nil {
			return fmt.Errorf("back up the cluster's ID: %w", err)
		}
	}
	r.backedUpID = recordedID
	return nil
}

// readBackup returns the ID in the backup, or "" unless that belongs to this installation or to this pod's Secret.
func (r *clusterRecord) readBackup(ctx context.Context) (string, error) {
	backup, err := r.server.GetDataObject(ctx, "configmaps/"+r.options.recordName+"-backup")
	if apierrors.IsNotFound(err) {
		return "", nil
	}
	if err != nil || backup.Data[installationIDField] == r.installationID {
		return backup.Data[clusterIDField], err
	}
	secret, err := r.server.GetDataObject(ctx, "secrets/"+r.options.keySecretName)
	if err != nil || backup.Data[secretUIDField] != string(secret.Metadata.UID) {
		return "", err
	}
	return backup.Data[clusterIDField], nil
}

// requireNoServingPod returns an error if a Ringlet pod shows that a cluster exists.
func (e *environment) requireNoServingPod(ctx context.Context) error {
	pods, err := e.server.ListAllPods(ctx)
	for _, other := range pods {
		// On a node that is cut off, Kubernetes clears only the condition Ready.
		if other.HasCondition("ContainersReady") {
			return fmt.Errorf("the pod %s on the node %s was last reported as ready, so a cluster exists; "+
				"waiting for it to restore the ConfigMap %s and the Secret %s; "+
				"if its machine is gone for good, delete the Node",
				other.Name, other.NodeName, e.options.recordName, e.options.keySecretName)
		}
	}
	return err
}
