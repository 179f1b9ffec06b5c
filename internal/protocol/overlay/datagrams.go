package overlay

// HandleDatagram implements env.DatagramHandler.
func (o *Overlay) HandleDatagram(frame []byte) { o.router.HandleDatagram(frame) }
