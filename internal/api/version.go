package api

// ClusterVersionRequest is the body of ClusterVersionPath.
type ClusterVersionRequest struct {
	Cancellation
	// ShouldRaise raises the cluster version to the highest that the local daemon supports.
	ShouldRaise bool `json:"raise,omitempty"`
	// IsForced raises it although some hosts answer with an older daemon, or most hosts of a site do not answer.
	IsForced bool `json:"force,omitempty"`
}

// ClusterVersion is the reply of ClusterVersionPath.
type ClusterVersion struct {
	Version    int `json:"version"`
	MaxVersion int `json:"max_version"`
	// Outdated hosts run a daemon that does not support MaxVersion.
	Outdated  []Host `json:"outdated"`
	Unreached []Host `json:"unreached"`
}
