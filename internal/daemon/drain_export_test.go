package daemon

// RestartInstance is what Wait does after a change of the host's address. Wait must not be running.
func (d *Daemon) RestartInstance() error { return d.restartInstance() }
