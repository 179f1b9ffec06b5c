package messaging

// Boot decides which of two running processes with one Node keeps the identity: a
// verified one, and of two verified ones the earlier.
type Boot struct {
	// UnixMilliseconds is when the daemon first started on this boot of its machine.
	// It exceeds that of the previous boot of the same disk, whatever the clock says.
	UnixMilliseconds int64 `cbor:"1,keyasint,omitempty"`
	// IsUnverified means that the process has not yet allocated since that boot.
	IsUnverified bool `cbor:"2,keyasint,omitempty"`
	// IsProvisional means that it allocates, although no peer has confirmed its state since that boot.
	IsProvisional bool `cbor:"3,keyasint,omitempty"`
}

// IsConfirmed reports whether the process's state is known to be no old copy.
func (b Boot) IsConfirmed() bool { return !b.IsUnverified && !b.IsProvisional }
