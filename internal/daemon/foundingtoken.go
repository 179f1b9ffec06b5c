package daemon

import "ringlet/internal/platform/clusterkey"

// foundingToken implements bootstrap.Token with the files of package clusterkey.
type foundingToken struct{ *instance }

func (t foundingToken) IsPresent() bool { return len(clusterkey.FindTokens(t.config.KeyFile)) > 0 }

func (t foundingToken) IsValid() bool {
	return clusterkey.HasValidToken(t.config.KeyFile, t.config.Storage.LocationDirectory)
}

func (t foundingToken) RecordUse() {
	if directory := t.config.Storage.LocationDirectory; directory != "" {
		if err := clusterkey.RecordUsedKeys(t.config.KeyFile, directory); err != nil {
			t.logger.Warn("a founding token that keygen has left on this machine would stay valid", "error", err)
		}
	}
}

// Delete first syncs the genesis, so that a crash leaves the host its cluster or its token.
func (t foundingToken) Delete() {
	err := t.store.SyncPromise(t.environment.Log.Barrier())
	if err == nil {
		err = clusterkey.DeleteTokens(t.config.KeyFile)
	}
	if err != nil {
		t.logger.Error("the founding token remains and permits a second cluster; delete it", "error", err)
	}
}
