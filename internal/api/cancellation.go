package api

// Caller is the sender of a request.
type Caller interface{ IsDisconnected() bool }

// Cancelable is a request with a Cancellation.
type Cancelable interface{ SetCaller(Caller) }

// Cancellation is a part of each request whose command waits for a guard before it changes the cluster.
type Cancellation struct {
	caller Caller
}

// SetCaller makes CheckCanceled follow the connection of caller.
func (c *Cancellation) SetCaller(caller Caller) { c.caller = caller }

// CheckCanceled returns an error if the caller has disconnected, as when an operator interrupts the command.
func (c Cancellation) CheckCanceled() error {
	if c.caller != nil && c.caller.IsDisconnected() {
		return NewError(NotReady, "nothing was changed, because the caller has disconnected")
	}
	return nil
}
