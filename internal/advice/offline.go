package advice

// The commands that decide about the saved state of a stopped daemon, quoted for a message.
const (
	AdoptStateCommand    = "`ringlet adopt-state`"
	ResetCommand         = "`ringlet reset`"
	ResetLostDiskCommand = "`ringlet reset --disk-lost`"
)
