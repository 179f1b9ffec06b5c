package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"ringlet/internal/api"
)

// maxNamedHostCount limits the hosts that an error message names.
const maxNamedHostCount = 50

// getImportMarkerPath names an empty file that exists once this host has imported.
// It is not synced, because its loss only makes `import --finish` refuse. Its
// name includes the node, because a state that replaces this one has no allocations.
func (i *instance) getImportMarkerPath() string {
	return filepath.Join(i.config.Storage.DataDirectory, "imported-"+i.node.Peer().Node.String())
}

func (i *instance) loadImportState() {
	_, err := os.Stat(i.getImportMarkerPath())
	i.hasImported.Store(err == nil)
}

func (i *instance) setImportState(state api.ImportState) (api.Empty, error) {
	i.hasImported.Store(false)
	if !state.IsComplete {
		return api.Empty{}, convertStorageError(os.RemoveAll(i.getImportMarkerPath()))
	}
	if err := i.claimConfigured(); err != nil {
		return api.Empty{}, fmt.Errorf("this host's import is incomplete: %w", err)
	}
	err := os.WriteFile(i.getImportMarkerPath(), nil, 0o600)
	i.hasImported.Store(err == nil)
	return api.Empty{}, convertStorageError(err)
}

func (i *instance) finishImport(request api.ImportFinishRequest) (api.Empty, error) {
	isImporting, err := queryLoop(i, i.node.Replica.IsImporting)
	if err == nil && isImporting && !request.IsForced {
		err = i.requireFleetImported()
	}
	if err != nil {
		return api.Empty{}, err
	}
	return runOperation(i, func(done func(api.Empty, error)) { done(api.Empty{}, i.node.FinishImport()) })
}

func (i *instance) requireFleetImported() error {
	status, err := awaitLoop(i, operationTimeout, i.auditor.GetImportStatus)
	if err != nil || len(status.NotImported)+len(status.Unreached) == 0 {
		return err
	}
	return fmt.Errorf("the import is incomplete: not imported: %s; unreachable: %s; run `ringlet import` on each, with --empty if it has no containers. "+
		"--force skips this check, and lets their containers' addresses be handed out again", formatHostNames(status.NotImported), formatHostNames(status.Unreached))
}

func formatHostNames(hosts []api.Host) string {
	if len(hosts) == 0 {
		return "none"
	}
	var names []string
	for _, host := range hosts[:min(len(hosts), maxNamedHostCount)] {
		names = append(names, fmt.Sprintf("%q", host))
	}
	if len(hosts) > maxNamedHostCount {
		names = append(names, fmt.Sprintf("and %d more", len(hosts)-maxNamedHostCount))
	}
	return strings.Join(names, ", ")
}
