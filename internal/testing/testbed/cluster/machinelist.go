package cluster

import (
	"errors"
	"os"
	"path/filepath"

	"ringlet/internal/testing/testbed/fence"
	"ringlet/internal/testing/testbed/trace"
)

// inventoryScript prints the names whose last line in the list of changes begins with "+".
const inventoryScript = `#!/bin/sh
exec awk '{ sign[substr($0, 2)] = substr($0, 1, 1) }
	END { for (name in sign) if (sign[name] == "+") print name }' "$0.txt"
`

func (c *Cluster) createInventoryCommand() error {
	path := filepath.Join(c.config.WorkDirectory, trace.InventoryCommand)
	var changes []byte
	for _, host := range c.topology.Hosts() {
		changes = append(changes, "+"+host.Name+"\n"...)
	}
	return errors.Join(os.WriteFile(path, []byte(inventoryScript), 0o700), os.WriteFile(path+".txt", changes, 0o600))
}

// appendMachineChange takes "+" or "-", followed by the name of a host.
func (c *Cluster) appendMachineChange(change string) error {
	path := filepath.Join(c.config.WorkDirectory, trace.InventoryCommand+".txt")
	return fence.AppendToFile(path, []byte(change+"\n"))
}

// MarkDeparted removes the host called name, which may belong to any machine,
// from later seed lists and from the output of trace.InventoryCommand.
func (c *Cluster) MarkDeparted(name string) error {
	c.topology.MarkDeparted(name)
	return c.appendMachineChange("-" + name)
}
