package kubernetes

import (
	"context"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/supervisor"
	"ringlet/internal/runtime/kubernetes/termination"
)

// runFenceHook runs `ringlet fence-hook` on the machine IDs in the ConfigMap
// ringlet-terminated. Only the few hosts that call the hook read that ConfigMap.
// If it were mounted, each report would send all of it to every kubelet.
func runFenceHook(ctx context.Context, values *options, server *kubeapi.Client) error {
	reports, err := server.GetDataObject(ctx, termination.ReportsResource)
	if err != nil {
		return err
	}
	list, err := supervisor.CreateMemoryFile()
	if err != nil {
		return err
	}
	defer list.Close()
	if err := list.SetContents([]byte(strings.Join(slices.Collect(maps.Keys(reports.Data)), "\n"))); err != nil {
		return err
	}
	hook := exec.CommandContext(ctx, filepath.Join(values.executableDirectory, "ringlet"), "fence-hook", list.GetPath())
	hook.Stdin, hook.Stdout, hook.Stderr = os.Stdin, os.Stdout, os.Stderr
	return hook.Run()
}
