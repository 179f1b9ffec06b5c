package nodefs

import "fmt"

// dataDisk is where the node had a linked data directory at the daemon's last start during this boot.
type dataDisk struct {
	TargetPath string `json:"target_path"`
	MountPoint string `json:"mount_point"`
}

// CheckDataDisk fails while the disk that RecordDataDisk has saved at recordPath is unmounted. A new container
// then has the directory under the mount point, which the daemon cannot tell from inside the pod.
func (m *Mounts) CheckDataDisk(recordPath string) error {
	mount, previous := m.findMount(m.layout.DataDirectory), LoadJSON[dataDisk](recordPath)
	if mount != nil && previous.TargetPath == mount.targetPath && len(mount.DiskPath) < len(previous.MountPoint) {
		return fmt.Errorf("the data directory's disk is not mounted; mount a working disk at %s on the node, "+
			"or, if no boot will mount one there again, delete %s", previous.MountPoint, recordPath)
	}
	return nil
}

// RecordDataDisk saves the disk of a linked data directory at recordPath.
func (m *Mounts) RecordDataDisk(recordPath string) error {
	if mount := m.findMount(m.layout.DataDirectory); mount != nil {
		return SaveJSON(recordPath, dataDisk{mount.targetPath, mount.DiskPath})
	}
	return nil
}

// ListGuardVariables returns the variables that keep the daemon from acknowledging a
// change between a replacement of a linked data directory and ReplaceStaleMounts.
func (m *Mounts) ListGuardVariables() []string {
	if mount := m.findMount(m.layout.DataDirectory); mount != nil && mount.isVisibleToDaemon {
		return []string{mount.FormatVariable()}
	}
	return nil
}
