package gc

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// StopSandbox stops the pod sandbox id in the CRI runtime that lists it, among those with a socket in runDirectory.
// The collector never calls it. It is for the Kubernetes agent.
func StopSandbox(ctx context.Context, runDirectory, id string) (wasListed bool, err error) {
	for _, path := range criSocketPaths {
		socket := runtimeSocket(filepath.Join(runDirectory, path))
		ids, listErr := listSandboxIDs(ctx, socket)
		if slices.Contains(ids, id) {
			// StopPodSandboxRequest.pod_sandbox_id has the number of idField.
			message := protowire.AppendString(protowire.AppendTag(nil, idField, protowire.BytesType), id)
			_, err = callRuntimeService(ctx, socket, "StopPodSandbox", message)
			return true, err
		}
		if !errors.Is(listErr, fs.ErrNotExist) && !errors.Is(listErr, errDockerStopped) {
			err = errors.Join(err, listErr)
		}
	}
	return false, err
}
