package request

import "time"

// Delays divides the time of an allocation. The rest of Total is spent waiting for a processor.
type Delays struct {
	Total time.Duration
	// Disk is the wait for the log's sync, and Gate that for scans of the network namespaces.
	Disk, Gate time.Duration
	// Peers is the wait for verification, admission or a grant.
	Peers time.Duration
}

// AddGateWait adds a wait for the clean-up after the address's previous holder.
func (d *Delays) AddGateWait(duration time.Duration) {
	d.Total, d.Gate = d.Total+duration, d.Gate+duration
}

// callDelays measures the Delays of one call.
type callDelays struct {
	delays Delays
	// waitPart is the field of delays for the wait that began at waitStart, or nil.
	waitPart  *time.Duration
	waitStart time.Duration
}

// beginWait counts the time until the next endWait as part, which is a field of c.delays.
func (c *allocationCall) beginWait(part *time.Duration) {
	c.endWait()
	c.waitPart, c.waitStart = part, c.path.driver.Now()
}

func (c *allocationCall) endWait() {
	if c.waitPart != nil {
		*c.waitPart += c.path.driver.Now() - c.waitStart
		c.waitPart = nil
	}
}
