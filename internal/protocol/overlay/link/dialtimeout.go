package link

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/overlay/expiring"
)

// A short timeout finds a cut soon, but a path with a long round trip looks like one.
// So some of the redials of a silent endpoint wait longer.
const (
	// longDialTimeout exceeds any round trip with which a handshake ends within HandshakeTimeout.
	longDialTimeout = 2500 * time.Millisecond
	// minSlowDialDuration is below env.DialTimeout, because the transport times a dial with its own timer.
	minSlowDialDuration = env.DialTimeout * 3 / 4
	// longDialPeriod is the number of timeouts in a row after which a long one recurs.
	longDialPeriod = 4
	// dialTimeoutLifetime is how long a dial affects the next one to its endpoint.
	dialTimeoutLifetime = time.Minute
)

// dialTimeouts is the part of the Table that selects the timeout of each dial.
type dialTimeouts struct {
	// timeoutCounts holds the number of dials in a row to an endpoint that have timed out.
	timeoutCounts expiring.Cache[string, int]
}

func newDialTimeouts(clock env.Loop) dialTimeouts {
	return dialTimeouts{expiring.NewCache[string, int](clock, dialTimeoutLifetime)}
}

// selectDialTimeout makes every redial a long one if isUnverified, because the host then concludes from silence that it is cut off.
func (d *dialTimeouts) selectDialTimeout(endpoint string, isUnverified bool) time.Duration {
	if count, _ := d.timeoutCounts.GetEntry(endpoint); count%longDialPeriod == 1 || (count > 0 && isUnverified) {
		return longDialTimeout
	}
	return env.DialTimeout
}

// recordDialTimeout runs when a dial has ended in any way.
func (d *dialTimeouts) recordDialTimeout(dial *Link) {
	if !dial.IsAccepted && d.timeoutCounts.Clock.Now()-dial.OpenedAt >= minSlowDialDuration {
		count, _ := d.timeoutCounts.GetEntry(dial.endpoint)
		d.timeoutCounts.PutEntry(dial.endpoint, count+1)
	}
}

// recordRoundTrip gives the next dial the long timeout if the accepted dial needed it, or nearly.
func (d *dialTimeouts) recordRoundTrip(dial *Link) {
	if dial.AcceptedAt-dial.OpenedAt >= minSlowDialDuration {
		d.timeoutCounts.PutEntry(dial.endpoint, 1)
	} else {
		d.timeoutCounts.RemoveKey(dial.endpoint)
	}
}
