package api

// DrainRequest is the body of DrainPath. Repeating a request changes nothing.
type DrainRequest struct {
	// Cancels makes the host keep free space and vote again.
	Cancels bool `json:"cancel,omitempty"`
	// IsFromAutoscaler marks a request that neither cancels nor replaces a drain without this mark.
	IsFromAutoscaler bool `json:"autoscaler,omitempty"`
}

// DrainResult is the reply of DrainPath.
type DrainResult struct {
	// RemainingCount is the number of free addresses that the host has yet to give away.
	RemainingCount int `json:"remaining_count"`
	// RemainingVote says why a site may still need the host as a voter. It is empty once none does.
	RemainingVote string `json:"remaining_vote,omitempty"`
}
