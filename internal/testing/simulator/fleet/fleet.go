// Package fleet runs simulations of thousands of hosts in three unequal sites on
// one /12, with 50 departures and 50 joins an hour.
package fleet

import "time"

const (
	cidr = "10.32.0.0/12"
	// churnInterval is the mean time between two departures, and between two joins.
	churnInterval = time.Hour / 50
)

var sites = []struct {
	name        string
	hostPercent int
}{{"a", 45}, {"b", 33}, {"c", 22}}

// selectSite spreads consecutive indexes over the sites, in proportion to their sizes.
func selectSite(hostIndex int) string {
	// 41 is coprime to 100, so any 100 consecutive indexes cover every percentile once.
	percentile := hostIndex * 41 % 100
	index := 0
	for ; percentile >= sites[index].hostPercent; index++ {
		percentile -= sites[index].hostPercent
	}
	return sites[index].name
}
