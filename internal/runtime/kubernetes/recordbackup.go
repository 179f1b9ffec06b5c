package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
)

// Helm can empty the record, and then nothing else may show that a cluster exists. So the agents copy it to a
// ConfigMap that Helm does not manage. That backup lasts as long as the key's Secret, so one key founds one cluster.

const (
	installationIDField = "installationID"
	secretUIDField      = "secretUID"
	// unconfirmedIDField of the record names a cluster whose state a node has, but which nothing has confirmed.
	unconfirmedIDField = "unconfirmedClusterID"
)

func (o *options) getBackupName() string { return o.recordName + "-backup" }

// backUpRecord copies recordedID, which was just read from the record, unless it is empty.
func (a *agent) backUpRecord(ctx context.Context, recordedID string) error {
	if recordedID != "" && recordedID != a.backedUpID {
		secret, err := a.server.getDataObject(ctx, "secrets/"+a.options.keySecretName)
		if err == nil {
			// Kubernetes deletes the backup with its owner.
			owner := map[string]string{"apiVersion": "v1", "kind": "Secret", "name": a.options.keySecretName, "uid": secret.Metadata.UID}
			err = a.server.applyObject(ctx, "configmaps/"+a.options.getBackupName(), manifest{
				"apiVersion": "v1", "kind": "ConfigMap",
				"metadata": map[string]any{"name": a.options.getBackupName(), "ownerReferences": []any{owner}},
				"data":     map[string]string{clusterIDField: recordedID, installationIDField: a.installationID, secretUIDField: secret.Metadata.UID},
			})
		}
		if err != nil {
			return fmt.Errorf("back up the cluster's ID: %w", err)
		}
	}
	a.backedUpID = recordedID
	return nil
}

// readBackup returns the ID in the backup, or "" unless that belongs to this installation or to this pod's Secret.
func (a *agent) readBackup(ctx context.Context) (string, error) {
	backup, err := a.server.getDataObject(ctx, "configmaps/"+a.options.getBackupName())
	if errors.Is(err, errNotFound) {
		return "", nil
	}
	if err != nil || backup.Data[installationIDField] == a.installationID {
		return backup.Data[clusterIDField], err
	}
	secret, err := a.server.getDataObject(ctx, "secrets/"+a.options.keySecretName)
	if err != nil || backup.Data[secretUIDField] != secret.Metadata.UID {
		return "", err
	}
	return backup.Data[clusterIDField], nil
}

// selectIDToRecord returns the ID with which to fill an empty record, which has unconfirmedID. The backup overrides
// candidate, unless this node has served that cluster during this installation.
func (a *agent) selectIDToRecord(ctx context.Context, candidate, unconfirmedID string) (string, error) {
	if candidate == a.joinedID && a.isMembershipConfirmed() {
		return candidate, nil
	}
	backedUpID, err := a.readBackup(ctx)
	if err != nil || backedUpID != "" || candidate == a.options.clusterID || (a.hasSeenNoCluster && unconfirmedID == "") {
		return cmp.Or(backedUpID, candidate), err
	}
	// Pods may still have that cluster's addresses, so neither it nor a new cluster may serve without the operator.
	unconfirmedID, err = a.server.initializeField(ctx, "configmaps/"+a.options.recordName, unconfirmedIDField, candidate)
	return "", errors.Join(err, fmt.Errorf("a node has the state of cluster %s, which no ConfigMap records; to continue that cluster, "+
		"set the value clusterID; to found another, uninstall completely, as the manual describes", unconfirmedID))
}
