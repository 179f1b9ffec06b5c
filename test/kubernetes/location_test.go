package kubernetes

import (
	"errors"
	"strings"
)

// checkBootWithoutLinkedDisk needs the data directory of a-1 to be a symbolic link into the disk at /opt/disk.
// A new runtime directory and a new pod stand for the reboot.
func (c *cluster) checkBootWithoutLinkedDisk() {
	node := c.nodes["a-1"]
	node.runCommand("sh", "-ec", `ringlet allocate before-boot; test -s /var/lib/ringlet-location/ringlet-location-*.json
		mkdir /opt/unmounted; mount --bind /opt/disk /opt/unmounted; umount -l /opt/disk; mkdir -p /opt/disk/data`)
	c.runKubectl("--namespace", "kube-system", "delete", "pods", "--field-selector", "spec.nodeName=a-1", "--now")
	waitForLog := func(text string) {
		waitUntil(c.t, func() error {
			if !strings.Contains(node.readRingletLog(), text) {
				return errors.New("the pod has not logged: " + text)
			}
			return nil
		})
	}
	node.runCommand("mv", "/run/ringlet", "/run/previous-boot")
	// The replacement pod may already have mounted the previous runtime directory, which no pod has after a boot.
	c.runKubectl("--namespace", "kube-system", "delete", "pods", "--field-selector", "spec.nodeName=a-1", "--now")
	waitForLog("The location record is /var/lib/ringlet-location/")
	node.runCommand("test", "!", "-e", "/opt/disk/data/state.log")
	node.runCommand("mount", "--bind", "/opt/unmounted", "/opt/disk")
	node.waitForOutput("before-boot", "ringlet", "allocations")
	c.waitForReadyNodes()
}
