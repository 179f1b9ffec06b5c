package daemon

import (
	"ringlet/internal/api"
	"ringlet/internal/runtime/importer"
)

// newImportHost requires the node.
func (i *instance) newImportHost(dataDirectory string) *importer.Host {
	return &importer.Host{
		Node: i.node, DataDirectory: dataDirectory,
		RecordNamespaces: func() error {
			_, err := i.runtimes.gcStore.ListCandidates(i.lifetime)
			return err
		},
		AwaitLoop: func(start func(done func(error))) error {
			_, err := awaitLoop(i, api.OperationTimeout, func(done func(api.Empty, error)) {
				start(func(err error) { done(api.Empty{}, err) })
			})
			return err
		},
	}
}

func (i *instance) scanForImport(api.Empty) (api.ImportScan, error) {
	return i.importHost.ScanNamespaces()
}

func (i *instance) setImportState(state api.ImportState) (api.Empty, error) {
	return api.Empty{}, i.importHost.SetState(state)
}
