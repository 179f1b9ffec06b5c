package kubernetes

import (
	"context"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// runFenceHook runs `ringlet fence-hook` on the machine IDs in the ConfigMap
// ringlet-terminated. Only the few hosts that call the hook read that ConfigMap.
// If it were mounted, each report would send all of it to every kubelet.
func runFenceHook(ctx context.Context, server *apiServer) error {
	reports, err := server.getDataObject(ctx, "configmaps/ringlet-terminated")
	if err != nil {
		return err
	}
	list, err := createMemoryFile()
	if err != nil {
		return err
	}
	defer list.Close()
	if err := list.setContents([]byte(strings.Join(slices.Collect(maps.Keys(reports.Data)), "\n"))); err != nil {
		return err
	}
	hook := exec.CommandContext(ctx, filepath.Join(server.options.executableDirectory, "ringlet"), "fence-hook", list.getPath())
	hook.Stdin, hook.Stdout, hook.Stderr = os.Stdin, os.Stdout, os.Stderr
	return hook.Run()
}
