package rollout

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"ringlet/internal/runtime/kubernetes/cniconfig"
)

const threadNamespacePath = "/proc/thread-self/ns/net"

// attachContainer runs ADD and DEL of call and of its chained calls, as a runtime would, on the dry run's thread.
func (r DryRun) attachContainer(ctx context.Context, call cniconfig.PluginCall, containerPath string) error {
	runPlugin := func(plugin cniconfig.PluginCall, directory, operation string) ([]byte, error) {
		var errorOutput bytes.Buffer
		command := plugin.NewCommand(ctx, directory, operation, plugin.Config)
		command.Env, command.Stderr = append(command.Env, "CNI_NETNS="+containerPath), &errorOutput
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		output, err := command.Output()
		if err != nil {
			err = fmt.Errorf("%s with the network configuration: %s: %w: %s", operation, command, err,
				bytes.TrimSpace(append(output, errorOutput.Bytes()...)))
		}
		return output, err
	}
	result, err := runPlugin(call, r.ExecutableDirectory, "ADD")
	if err != nil {
		return err
	}
	for _, chained := range call.ChainedCalls {
		if chained.Config, err = addPreviousResult(chained.Config, result); err != nil {
			return err
		}
		if err := r.runInDryRunNetwork(func() error {
			_, addErr := runPlugin(chained, r.NodePluginDirectory, "ADD")
			// The DEL removes the file in which tuning saves the previous settings. Only the ADD decides whether pods start.
			_, _ = runPlugin(chained, r.NodePluginDirectory, "DEL")
			return addErr
		}); err != nil {
			return err
		}
	}
	_, err = runPlugin(call, r.ExecutableDirectory, "DEL")
	return err
}

func addPreviousResult(config, result []byte) ([]byte, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(config, &fields); err != nil {
		return nil, err
	}
	fields["prevResult"] = result
	return json.Marshal(fields)
}

// runInDryRunNetwork makes call in the node's mount namespace, and in the calling thread's network namespace.
func (r DryRun) runInDryRunNetwork(call func() error) error {
	dryRunNamespace, err := os.Open(threadNamespacePath)
	if err != nil {
		return err
	}
	defer dryRunNamespace.Close()
	return r.RunOnNode(func() error {
		original, err := os.Open(threadNamespacePath)
		if err != nil {
			return err
		}
		defer original.Close()
		if err := unix.Setns(int(dryRunNamespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		err = call()
		return errors.Join(err, unix.Setns(int(original.Fd()), unix.CLONE_NEWNET))
	})
}
