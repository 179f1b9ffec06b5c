package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
)

// Helm can empty the record, and then nothing else may show that this installation has a cluster. So the agents
// copy it to a ConfigMap that Helm does not manage. That backup is valid only for the installation that wrote it.

const installationIDField = "installationID"

func (o *options) getBackupName() string { return o.recordName + "-backup" }

// backUpRecord copies recordedID, which was just read from the record, unless it is empty.
func (a *agent) backUpRecord(ctx context.Context, recordedID string) error {
	if recordedID != "" && recordedID != a.backedUpID && a.installationID != "" {
		// Kubernetes deletes the backup with its owner.
		owner := map[string]string{"apiVersion": "v1", "kind": "ServiceAccount", "name": "ringlet", "uid": a.installationID}
		err := a.server.applyObject(ctx, "configmaps/"+a.options.getBackupName(), manifest{
			"apiVersion": "v1", "kind": "ConfigMap",
			"metadata": map[string]any{"name": a.options.getBackupName(), "ownerReferences": []any{owner}},
			"data":     map[string]string{clusterIDField: recordedID, installationIDField: a.installationID},
		})
		if err != nil {
			return fmt.Errorf("back up the cluster's ID: %w", err)
		}
	}
	a.backedUpID = recordedID
	return nil
}

// selectIDToRecord returns the ID with which to fill an empty record. The backup
// overrides candidate, unless this node has served that cluster during this installation.
func (a *agent) selectIDToRecord(ctx context.Context, candidate string) (string, error) {
	if candidate == a.joinedID && a.isMembershipConfirmed() {
		return candidate, nil
	}
	backup, err := a.server.getDataObject(ctx, "configmaps/"+a.options.getBackupName())
	if err != nil && !errors.Is(err, errNotFound) {
		return "", err
	}
	if backup.Data[installationIDField] != a.installationID {
		return candidate, nil
	}
	return cmp.Or(backup.Data[clusterIDField], candidate), nil
}
