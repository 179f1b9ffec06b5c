package daemon

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"ringlet/internal/platform/storage/filesystem"
)

// FoundingRecordSuffix follows the key file's path in that of the foundingRecord, which thus outlasts the data directory.
const FoundingRecordSuffix = ".cluster"

// foundingRecord is the result of the last init that has succeeded with a key file.
type foundingRecord struct {
	ClusterID string `json:"cluster_id"`
	// Two daemons of one machine that share a key file differ in both directories.
	DataDirectory    string `json:"data_directory"`
	RuntimeDirectory string `json:"runtime_directory"`
	CIDR             string `json:"cidr"`
}

func (c *Config) getFoundingRecordPath() string { return c.KeyFile + FoundingRecordSuffix }

func (c *Config) buildFoundingRecord(clusterID string) foundingRecord {
	return foundingRecord{clusterID, resolveDirectory(c.Storage.DataDirectory), resolveDirectory(c.Storage.RuntimeDirectory), c.Block.Prefix.String()}
}

// resolveDirectory returns path itself if it cannot be resolved.
func resolveDirectory(path string) string {
	resolvedPath, _ := filesystem.OS{}.ResolvePath(path)
	return cmp.Or(resolvedPath, path)
}

// explainEarlierCluster is empty unless an earlier init has found or founded a cluster with this daemon and block.
func (c *Config) explainEarlierCluster() string {
	var record foundingRecord
	path := c.getFoundingRecordPath()
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &record)
	}
	switch current := c.buildFoundingRecord(""); {
	case errors.Is(err, fs.ErrNotExist) || c.ClusterID != 0: // A host with cluster-id founds nothing.
		return ""
	case err != nil:
		return fmt.Sprintf("%s may show an earlier cluster of this host, but is unreadable (%v)", path, err)
	case record.CIDR == current.CIDR && (record.DataDirectory == current.DataDirectory || record.RuntimeDirectory == current.RuntimeDirectory):
		return fmt.Sprintf("%s shows that this host belonged to cluster %s on %s", path, record.ClusterID, record.CIDR)
	default:
		return ""
	}
}

func (c *Config) saveFoundingRecord(clusterID string) error {
	encoded, err := json.Marshal(c.buildFoundingRecord(clusterID))
	if err != nil {
		return err
	}
	return renameio.WriteFile(c.getFoundingRecordPath(), append(encoded, '\n'), 0o600, renameio.WithTempDir(filepath.Dir(c.KeyFile)))
}
