package api

// DrainRequest is the body of DrainPath. Repeating a request changes nothing.
type DrainRequest struct {
	// Cancels makes the host keep free space again.
	Cancels bool `json:"cancel,omitempty"`
}

// DrainResult is the reply of DrainPath.
type DrainResult struct {
	// RemainingCount is the number of free addresses that the host has yet to give away.
	RemainingCount int `json:"remaining_count"`
}
