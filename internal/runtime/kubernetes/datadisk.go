package kubernetes

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// dataDiskFileName names the file in the runtime directory that holds a dataDisk.
const dataDiskFileName = "data-disk.json"

// dataDisk is where the node had a linked data directory at the daemon's last start during this boot.
type dataDisk struct {
	TargetPath string `json:"target_path"`
	MountPoint string `json:"mount_point"`
}

// checkDataDisk precedes each start of the daemon, and fails while the disk of a linked data directory is
// unmounted. A new container then has the directory under the mount point, which the daemon cannot see from the pod.
func (a *agent) checkDataDisk() error {
	mount, path := a.directories.findMount(a.options.dataDirectory), filepath.Join(a.options.runtimeDirectory, dataDiskFileName)
	if mount == nil {
		return nil
	}
	var previous dataDisk
	if encoded, err := os.ReadFile(path); err == nil && json.Unmarshal(encoded, &previous) == nil &&
		previous.TargetPath == mount.targetPath && len(mount.DiskPath) < len(previous.MountPoint) {
		return fmt.Errorf("the data directory's disk is not mounted; mount a working disk at %s on the node, "+
			"or, if no boot will mount one there again, delete %s", previous.MountPoint, path)
	}
	encoded, err := json.Marshal(dataDisk{mount.targetPath, mount.DiskPath})
	if err == nil {
		err = renameio.WriteFile(path, encoded, 0o600)
	}
	a.logWarning(err) // A full runtime directory must not prevent the start.
	return nil
}

// listGuardVariables returns the variables that keep the daemon from acknowledging a
// change between a replacement of a linked data directory and renewMounts.
func (a *agent) listGuardVariables() []string {
	if mount := a.directories.findMount(a.options.dataDirectory); mount != nil && mount.isVisibleToDaemon {
		return []string{mount.FormatVariable()}
	}
	return nil
}
