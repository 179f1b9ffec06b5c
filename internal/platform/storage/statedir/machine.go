package statedir

import (
	"fmt"
	"os"
	"strings"
)

// MachineIdentity identifies a machine and its current boot.
type MachineIdentity struct {
	// HardwareUUID is the DMI product UUID, or empty if it is unavailable.
	HardwareUUID string
	// MachineID is the content of /etc/machine-id, or empty if it is unavailable.
	MachineID string
	// DiskSerial identifies the disk of the data directory, or is empty.
	// A cloud volume that is restored from a snapshot gets a new one.
	// If it is empty, the store reads it from the disk that holds the data directory at each use.
	DiskSerial string
	// BootID changes at every boot.
	BootID string
}

// ReadMachineIdentity returns the identity of this machine.
func ReadMachineIdentity() (MachineIdentity, error) {
	bootID, err := readIdentifier("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return MachineIdentity{}, fmt.Errorf("read the boot ID: %w", err)
	}
	// Both are optional: only root can read the UUID, many virtual machines have
	// none, and containers often have no machine ID.
	hardwareUUID, _ := readIdentifier("/sys/class/dmi/id/product_uuid")
	machineID, _ := readIdentifier("/etc/machine-id")
	return MachineIdentity{HardwareUUID: hardwareUUID, MachineID: machineID, BootID: bootID}, nil
}

func readIdentifier(path string) (string, error) {
	data, err := os.ReadFile(path)
	return strings.ToLower(strings.TrimSpace(string(data))), err
}
