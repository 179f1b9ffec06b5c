package daemon

// BlockLoop occupies the event loop until the returned function is called.
func (d *Daemon) BlockLoop() (unblock func()) {
	blocked, unblocked := make(chan struct{}), make(chan struct{})
	d.current.Load().loop.Post(func() {
		close(blocked)
		<-unblocked
	})
	<-blocked
	return func() { close(unblocked) }
}

// SaveSnapshot replaces the log with a snapshot.
func (d *Daemon) SaveSnapshot() error { return d.current.Load().saveSnapshot() }

// AllocateWithoutSync only appends an allocation to the log.
func (d *Daemon) AllocateWithoutSync(id string) error {
	_, err := d.current.Load().node.Allocator.Allocate(id)
	return err
}
