package cluster

import (
	"os"
	"path/filepath"
	"strings"

	"ringlet/internal/testing/testbed/trace"
)

func (c *Cluster) createInventoryCommand() error {
	const script = "#!/bin/sh\nexec cat \"$0.txt\"\n"
	if err := os.WriteFile(filepath.Join(c.config.WorkDirectory, trace.InventoryCommand), []byte(script), 0o700); err != nil {
		return err
	}
	return c.saveMachineList()
}

func (c *Cluster) saveMachineList() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	path := filepath.Join(c.config.WorkDirectory, trace.InventoryCommand+".txt")
	if err := os.WriteFile(path+".new", []byte(strings.Join(c.topology.ListRemainingNames(), "\n")+"\n"), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// MarkDeparted removes the host called name, which may belong to any machine,
// from later seed lists and from the output of trace.InventoryCommand.
func (c *Cluster) MarkDeparted(name string) error {
	c.topology.MarkDeparted(name)
	return c.saveMachineList()
}
