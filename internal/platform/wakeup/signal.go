package wakeup

// SendSignal sends to a channel of capacity 1 without blocking. Signals that the receiver has not taken merge into one.
func SendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// IsClosed reports, without blocking, whether a channel to which nothing is sent has been closed.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
