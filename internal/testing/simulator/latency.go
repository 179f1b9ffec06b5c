package simulator

import "time"

// The limits that the manual supports.
const (
	MaxRoundTrip   = 2 * time.Second
	MaxSyncLatency = 2500 * time.Millisecond
)

// SetRoundTrip makes the round trips between site and each of others last from 10/11 of roundTrip to roundTrip.
func (c *Cluster) SetRoundTrip(site string, roundTrip time.Duration, others ...string) {
	for _, other := range others {
		for _, ends := range [][2]string{{site, other}, {other, site}} {
			path := c.Network.Path(ends[0], ends[1])
			path.Delay, path.Jitter = roundTrip*10/22, roundTrip/22
		}
	}
}
